#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/control_messages.h"

namespace paulimesh {

// A worker's final reports. The leader drops an attempt as soon as it has the report, and stores the outcome later, so
// the worker keeps the report for the next leader until that outcome is durable.
class EndedAttempts {
 public:
  // Keeps those of `reports` that end an attempt of `orders` without a fault.
  void add_reports(const std::vector<AttemptOrder>& orders, const std::vector<AttemptReport>& reports);
  // Adds Heartbeat::unsaved_job_ids, and to a registration the attempts that its orders no longer list.
  void fill_heartbeat(Heartbeat& heartbeat) const;
  // Drops the reports whose outcomes are durable according to `reply`, which answers `heartbeat`.
  void remove_saved(const Heartbeat& heartbeat, const HeartbeatReply& reply);

 private:
  std::map<std::string, std::map<uint32_t, EndedAttempt>> attempts_;  // The last one of each job and run.
};

}  // namespace paulimesh
