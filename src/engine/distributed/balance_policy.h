#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "compiler/program.h"
#include "engine/state/engine_options.h"
#include "engine/state/progress.h"

namespace paulimesh {

// What rank 0 tells the others about a plan.
struct PlanSummary {
  uint64_t term_count = 0;
  uint64_t covers_later_sizes = 0;   // Nonzero if the map is meant for an operator of any later size.
  uint64_t first_large_step = 0;     // Before this step, the operator is too small to decide the peak memory.
  uint64_t has_streamed_rounds = 0;  // If nonzero, a move converts all terms of all workers.
  double peak_imbalance = 1;         // As in MapCost, with its sampling error.
  double seconds = 0;                // Without the pilot run.
};

// Decides when a map is planned again. All workers have equal inputs, so they agree without a message.
// See journal/rebalancing.md.
class BalancePolicy {
 public:
  // `earlier_lost_seconds` is get_lost_seconds of the previous plan's policy.
  BalancePolicy(const PlanSummary& plan, std::span<const double> shares, uint64_t large_worker_term_count,
                double earlier_lost_seconds);

  // Returns whether a plan is due before the next step.
  bool record_step(const Progress& progress);

  // Whether a map that was planned without a pilot became uneven in its first step, as the next one would too.
  [[nodiscard]] bool is_unpredictable() const { return is_unpredictable_; }
  // Each worker's typical busy time over the mean. Empty if the steps were too small to show the workers' speeds.
  [[nodiscard]] const std::vector<double>& get_relative_times() const { return relative_times_; }
  // The avoidable time that the mean worker has waited for the slowest one, since the plan.
  [[nodiscard]] double get_lost_seconds() const { return lost_seconds_; }

 private:
  void record_times(std::span<const double> busy_seconds);

  PlanSummary plan_;
  std::vector<double> fractions_;
  uint64_t large_term_count_;
  double tolerated_lost_seconds_;
  uint64_t peak_term_count_;
  std::optional<double> previous_imbalance_;
  std::vector<std::vector<double>> recent_times_;  // By rank and step, over the step's mean.
  std::vector<double> relative_times_;
  double lost_seconds_ = 0;
  bool is_unpredictable_ = false;
};

}  // namespace paulimesh
