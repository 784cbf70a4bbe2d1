#pragma once

#include "engine/propagation.h"
#include "forecast/run_tracker.h"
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

  // Precedes the predictions at each step boundary.
  void apply_forecast(const AttemptOrder& order) { tracker_.set_forecast(order.forecast); }
  // These two enclose Propagation::advance_step.
  void begin_step();
  void end_step(double seconds);
  void discard_recent_steps() { tracker_.discard_recent_steps(); }

  // Updates the report, and requests a heartbeat if the leader may have to act on it.
  void publish_progress(AttemptPhase phase);
  [[nodiscard]] RemainingCost predict_remaining_cost() const { return tracker_.predict_remaining_cost(); }
  [[nodiscard]] const std::optional<CycleTiming>& get_cycle_timing() const { return tracker_.get_cycle_timing(); }
  [[nodiscard]] MemoryEstimate estimate_memory(const AttemptOrder& order) const;

 private:
  // These return this member's fraction of the terms, with a Progress::subgroup_size. An idle member gets its
  // fraction among all members.
  [[nodiscard]] double get_planned_share(uint32_t subgroup_size) const;
  [[nodiscard]] double get_budget_share(uint32_t subgroup_size) const;

  WorkerContext& context_;
  AttemptState& state_;
  const Membership& membership_;
  const Propagation& propagation_;
  AttemptMemory& memory_;
  RunTracker tracker_;
  uint64_t initial_bytes_ = 0;  // Required before the last step.
  uint64_t transient_bytes_ = 0;
  double step_seconds_ = 0;
  uint32_t thread_count_ = 0;  // At the start of the last step.
  uint64_t announced_term_count_ = 0;
};

}  // namespace paulimesh
