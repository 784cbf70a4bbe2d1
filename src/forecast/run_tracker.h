#pragma once

#include <deque>
#include <optional>

#include "forecast/budget_tracker.h"
#include "forecast/cycle_timing.h"
#include "forecast/forecast_tracker.h"

namespace paulimesh {

// Predicts the rest of a run on one member, whether its steps have a cutoff or a term budget. A run with `accuracy`
// has both kinds, in any order.
class RunTracker {
 public:
  // `propagation` runs `program`, and both outlive this object. Here and in record_step, `budget` has to hold a copy of
  // the program for a moment, or HeapLimitExceeded is thrown.
  RunTracker(const Program& program, const Propagator& propagation, MemoryBudget& budget);

  // A forecast may arrive at any step boundary.
  void set_forecast(const std::optional<RunForecast>& forecast);
  // Follows each step. `peak_bytes` and `share` are as in BudgetTracker::record_step.
  void record_step(double seconds, uint64_t peak_bytes, double share);
  // After a change of the members, their shares or their threads.
  void discard_recent_steps() { recent_steps_.clear(); }

  [[nodiscard]] RemainingCost predict_remaining_cost() const;
  // Of the run's time. Returns nothing if the steps are the only measure.
  [[nodiscard]] std::optional<double> get_completed_fraction() const;
  // These two return nothing if the next step has a cutoff. The shares are as in BudgetTracker::estimate_memory.
  [[nodiscard]] std::optional<BudgetProgress> get_budget_progress() const;
  [[nodiscard]] std::optional<MemoryEstimate> estimate_budget_memory(double share, double final_share) const;
  // Returns nothing unless the last step had a budget.
  [[nodiscard]] const std::optional<CycleTiming>& get_cycle_timing() const { return cycle_timing_; }

 private:
  void record_budget_step(double seconds, uint64_t peak_bytes, double share);
  void update_budget_position();
  [[nodiscard]] double get_seconds_per_work() const { return forecast_ ? forecast_->seconds_per_work : 1; }
  [[nodiscard]] double sum_spent_seconds() const { return get_seconds_per_work() * cutoff_work_ + budget_seconds_; }

  const Program& program_;
  const Propagator& propagation_;
  MemoryBudget& budget_;
  std::optional<RunForecast> forecast_;
  ForecastTracker cutoff_tracker_;
  std::optional<BudgetTracker> budget_tracker_;  // From the first step under a budget on.
  bool has_next_budget_step_ = false;
  std::optional<CycleTiming> cycle_timing_;
  double last_budget_step_seconds_ = 0;  // With its reference.
  std::deque<StepTimes> recent_steps_;
  double cutoff_work_;  // With all work before this attempt.
  double budget_seconds_ = 0;
};

}  // namespace paulimesh
