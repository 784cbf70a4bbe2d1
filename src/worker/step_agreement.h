#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "engine/peers/communicator.h"
#include "net/transit_meter.h"

namespace paulimesh {

// What one member knows at a step boundary. Orders reach the members at different times, so they act only on a
// decision.
struct MemberStatus {
  uint64_t ordered_epoch = 0;
  uint64_t required_memory_bytes = 0;   // For the next step.
  uint64_t available_memory_bytes = 0;  // What the attempt could hold at most on this worker.
  uint64_t index_ceiling = UINT32_MAX;
  TransitSummary transit;      // Of the last step.
  double paused_fraction = 0;  // See PauseMeter.
  uint8_t is_suspend_ordered = 0;
  uint8_t is_save_due = 0;
  uint8_t can_save = 0;
  uint8_t lacks_memory = 0;
  uint32_t rank = 0;  // Set by agree_on_step.
};

enum class StepAction : uint8_t { kAdvance, kWait, kSave, kRebalance, kResize, kSuspend };

struct StepDecision {
  StepAction action = StepAction::kAdvance;
  std::vector<double> shares{};  // For kRebalance.
};

// Returns kAdvance, kWait, kSave, kResize or kSuspend for members that are in `epoch`.
StepAction choose_step_action(const std::vector<MemberStatus>& statuses, uint64_t epoch);

// Collective. Rank 0 gathers the statuses and calls `decide`; all ranks return its decision. `communicator` is null
// for a single member.
StepDecision agree_on_step(Communicator* communicator, MemberStatus status,
                           const std::function<StepDecision(const std::vector<MemberStatus>&)>& decide);

}  // namespace paulimesh
