#pragma once

#include "engine/propagation.h"
#include "forecast/forecast_tracker.h"
#include "worker/attempt_memory.h"
#include "worker/attempt_state.h"
#include "worker/membership.h"
#include "worker/memory_estimator.h"

namespace paulimesh {

// Keeps the progress and the corrected forecast in one member's report.
class ProgressReporter {
 public:
  ProgressReporter(WorkerContext& context, AttemptState& state, const Membership& membership, const Program& program,
                   const Propagation& propagation, AttemptMemory& memory);

  // These two enclose Propagation::advance_step.
  void begin_step();
  void end_step(double seconds);

  // Updates the report, and requests a heartbeat if the leader may have to act on it.
  void publish_progress(AttemptPhase phase);
  [[nodiscard]] RemainingCost predict_remaining_cost(const AttemptOrder& order) const {
    return tracker_.predict_remaining_cost(order.forecast);
  }
  [[nodiscard]] MemoryEstimate estimate_memory(const AttemptOrder& order) const;

 private:
  WorkerContext& context_;
  AttemptState& state_;
  const Membership& membership_;
  const Propagation& propagation_;
  AttemptMemory& memory_;
  ForecastTracker tracker_;
  uint64_t initial_bytes_ = 0;  // Required before the last step.
  uint64_t transient_bytes_ = 0;
  double step_seconds_ = 0;
  uint64_t announced_term_count_ = 0;
};

}  // namespace paulimesh
