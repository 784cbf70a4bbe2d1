#pragma once

#include <optional>

#include "engine/state/progress.h"
#include "forecast/budget_cost.h"
#include "forecast/forecast_tracker.h"

namespace paulimesh {

// Where a step lies in a propagation under one term budget, which may be a level of a run with `accuracy`.
struct BudgetPosition {
  uint64_t term_budget = 0;
  uint64_t step_index = 0;
  uint64_t final_term_budget = 0;  // The largest one that the run is expected to reach.
};

// Returns the position of the next step, or nothing if that has a cutoff.
std::optional<BudgetPosition> find_budget_position(const Program& program, const Progress& progress);

// Predicts the rest of a propagation under a term budget on one member. Time follows from a BudgetCostModel alone. So
// does memory until the budget has been measured. Term counts say little, since selected terms may have the value 0.
class BudgetTracker {
 public:
  explicit BudgetTracker(const Program& program) : model_(program) {}

  // For an operator that cannot fill its budget.
  void set_max_term_count(double term_count) { max_term_count_ = term_count; }
  // Precedes the predictions at each step boundary.
  void set_position(const BudgetPosition& position);
  // Records the step at the position. `share` is this member's fraction of all terms, here and below.
  void record_step(uint64_t peak_bytes, double share, uint64_t stored_term_count);

  [[nodiscard]] const BudgetCostModel& get_model() const { return model_; }
  [[nodiscard]] const BudgetPosition& get_position() const { return position_; }
  [[nodiscard]] bool has_measured_level() const { return level_.step_count > 0; }
  // Whether the steps so far say how long the later ones take. The early windows of a large budget have fewer terms.
  [[nodiscard]] bool has_typical_steps() const {
    return model_.is_periodic() ? level_.is_filled : has_measured_level();
  }
  // Without the reference, since workers do not divide that.
  [[nodiscard]] double predict_next_step_seconds() const;
  [[nodiscard]] double predict_remaining_seconds() const;
  [[nodiscard]] BudgetProgress get_budget_progress() const;
  // `final_share` applies to the later levels, and `share` to the present one.
  [[nodiscard]] MemoryEstimate estimate_memory(double share, double final_share) const;

 private:
  // What this member has measured under the present budget.
  struct Level {
    uint64_t step_count = 0;
    double table_bytes = 0;
    double operator_bytes = 0;  // At the peak, extrapolated to all members.
    bool is_filled = false;     // No later window has many more terms.
    uint64_t filled_step_count = 0;
    double cycle_term_count = 0;  // At the end of the last cycle.
  };

  [[nodiscard]] double count_terms(uint64_t term_budget) const;
  [[nodiscard]] double predict_bytes(uint64_t term_budget, double share) const;
  [[nodiscard]] double predict_pending_reference_seconds() const;

  BudgetCostModel model_;
  BudgetPosition position_;
  double max_term_count_ = HUGE_VAL;
  Level level_;
};

}  // namespace paulimesh
