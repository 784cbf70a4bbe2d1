#include "protocol/control_messages.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

bool is_finite(const nlohmann::json& json) {
  if (json.is_number_float()) return std::isfinite(json.get<double>());
  return !json.is_structured() || std::all_of(json.begin(), json.end(), is_finite);
}

}  // namespace

nlohmann::json encode_heartbeat(const Heartbeat& heartbeat) {
  nlohmann::json json = heartbeat;
  for (nlohmann::json& attempt : json["report"]["attempts"]) {
    if (is_finite(attempt)) continue;
    AttemptReport failure;
    failure.attempt_id = attempt["attempt_id"];
    failure.epoch = attempt["epoch"];
    failure.phase = AttemptPhase::kFailed;
    failure.message = "the attempt's report has a number that is not finite";
    attempt = failure;
  }
  return json;
}

}  // namespace paulimesh
