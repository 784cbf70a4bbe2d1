#include "protocol/control_messages.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace paulimesh {
namespace {

bool is_finite(const nlohmann::json& json) {
  if (json.is_number_float()) return std::isfinite(json.get<double>());
  return !json.is_structured() || std::all_of(json.begin(), json.end(), is_finite);
}

void replace_invalid_report(nlohmann::json& report) {
  if (is_finite(report)) return;
  AttemptReport failure;
  failure.attempt_id = report["attempt_id"];
  failure.epoch = report["epoch"];
  failure.phase = AttemptPhase::kFailed;
  failure.message = "the attempt's report has a number that is not finite";
  report = failure;
}

}  // namespace

nlohmann::json encode_heartbeat(const Heartbeat& heartbeat) {
  nlohmann::json json = heartbeat;
  for (nlohmann::json& report : json["report"]["attempts"]) replace_invalid_report(report);
  if (heartbeat.registration) {
    for (nlohmann::json& ended : json["registration"]["ended_attempts"]) replace_invalid_report(ended["report"]);
  }
  return json;
}

std::string dump_heartbeat(Heartbeat& heartbeat) {
  if (!heartbeat.registration) return dump_json(encode_heartbeat(heartbeat));
  const std::vector<EndedAttempt> ended_attempts = std::exchange(heartbeat.registration->ended_attempts, {});
  const std::string envelope = dump_json(encode_heartbeat(heartbeat));
  // Within a JSON string, the quotes of this key would be escaped.
  constexpr std::string_view kArrayStart = R"("ended_attempts":[)";
  const size_t array_offset = envelope.find(kArrayStart) + kArrayStart.size();
  std::string text = envelope.substr(0, array_offset);
  for (const EndedAttempt& ended : ended_attempts) {
    nlohmann::json json = ended;
    replace_invalid_report(json["report"]);
    if (text.size() > array_offset) text += ',';
    text += dump_json(json);
  }
  text.append(envelope, array_offset);
  return text;
}

}  // namespace paulimesh
