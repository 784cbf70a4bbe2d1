#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "coordinator/state/desired_state.h"
#include "protocol/control_messages.h"

namespace paulimesh {

// Makes each member's form of a large plan, outside the state's lock: the members packed once for all of them, and only
// the member's own slices of the checkpoint. Thread-safe.
class PlanPacker {
 public:
  // Completes the orders that build_desired_state has left to it.
  void complete_orders(DesiredState& desired, const LargePlans& plans, const std::string& worker_name);

 private:
  struct PackedPlan {
    std::weak_ptr<const AttemptPlan> source;
    AttemptPlan common_part;
    std::map<std::string, std::vector<FileSlice>> slices;  // By member.
  };

  std::shared_ptr<const PackedPlan> get_packed_plan(const std::shared_ptr<const AttemptPlan>& plan);

  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<const PackedPlan>> packed_plans_;  // By epoch.
};

}  // namespace paulimesh
