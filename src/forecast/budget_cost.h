#pragma once

#include <cstdint>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// The time and memory of a program under a term budget, from its schedule alone. Times are in the unit of
// RunForecast::thread_seconds. journal/budget-jobs-on-clusters.md has the measurements behind the constants.
class BudgetCostModel {
 public:
  explicit BudgetCostModel(const Program& program);

  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }
  // Whether every window has the same gates.
  [[nodiscard]] bool is_periodic() const { return is_periodic_; }
  // Whether the first selection takes `term_count` terms, unless no selection can.
  [[nodiscard]] bool fills_first_selection(double term_count) const;
  // The steps after which the selections repeat.
  [[nodiscard]] uint64_t get_cycle_step_count() const { return prefix_seconds_.size() - 1; }
  // Returns the part of `term_budget` for which the register has strings.
  [[nodiscard]] double count_terms(uint64_t term_budget) const;

  // The parts that workers divide among them. The first covers the steps in [begin_step, end_step).
  [[nodiscard]] double predict_step_seconds(double term_count, uint64_t begin_step, uint64_t end_step) const;
  [[nodiscard]] double predict_operator_bytes(double term_count) const;
  // The parts that each worker has whole. The first precedes the first step of each attempt and budget.
  [[nodiscard]] double predict_reference_seconds(uint64_t term_budget) const;
  [[nodiscard]] double predict_table_bytes(uint64_t term_budget) const;

 private:
  [[nodiscard]] double sum_term_seconds(uint64_t step_count) const;

  uint64_t step_count_;
  double string_count_;
  bool is_periodic_ = false;
  double reference_count_ = 0;
  std::vector<double> prefix_seconds_;  // For one term, of the first steps of a cycle, starting with none.
};

// The bytes that each worker of a run holds whole.
double predict_budget_table_bytes(double reference_count, uint64_t term_budget);

}  // namespace paulimesh
