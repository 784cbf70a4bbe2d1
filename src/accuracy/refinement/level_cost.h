#pragma once

// Costs are nominal seconds of one core. They follow from counts and correctly rounded arithmetic, so they are equal on
// all machines. Their constants belong to kArithmeticVersion, and journal/level-costs.md has the measurements.

#include <cstdint>
#include <vector>

#include <nlohmann/json.hpp>

#include "accuracy/refinement/level_step.h"

namespace paulimesh {

// The part of a step that depends on neither the terms nor the series.
double compute_fixed_step_cost(const Program& program);
// A step with a cutoff, without its evaluations.
double compute_cutoff_step_cost(const Program& program, double stored_term_count);
double compute_cutoff_evaluation_cost(const LevelStep& step);

// The cost of one budget level, from which that of a larger budget follows.
class BudgetLevelCost {
 public:
  explicit BudgetLevelCost(uint64_t term_budget = 0) : term_budget_(term_budget) {}

  // Returns the cost of `step`.
  double record_step(const Program& program, const LevelStep& step);
  // Returns the cost of `term_budget` up to the end of the window that has `repetition_count`.
  [[nodiscard]] double predict_cost(const Program& program, uint64_t term_budget, uint64_t repetition_count) const;
  // Returns the cost of the evaluations over that of the operator.
  [[nodiscard]] double get_evaluation_ratio() const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(BudgetLevelCost, term_budget_, peak_term_count_, operator_cost_, evaluation_cost_,
                                 window_ends_, window_costs_)

 private:
  uint64_t term_budget_;
  uint64_t peak_term_count_ = 0;
  double operator_cost_ = 0;  // Without the fixed cost of the steps, here and below.
  double evaluation_cost_ = 0;
  // The repetitions and the cost up to the end of each early window, and of the latest one.
  std::vector<uint64_t> window_ends_;
  std::vector<double> window_costs_;
};

}  // namespace paulimesh
