#include "protocol/control_messages.h"

#include <algorithm>
#include <cmath>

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

}  // namespace paulimesh
