#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/symmetry/work_budget.h"

namespace paulimesh {

// Solves linear systems over GF(2) that share one matrix, by Gaussian elimination on sparse rows.
class ParitySolver {
 public:
  explicit ParitySolver(size_t variable_count) : pivot_of_variable_(variable_count, kNoPivot) {}

  // Appends an equation for the sum of `variables`, which are in ascending order.
  void add_equation(std::vector<uint32_t> variables, WorkBudget& budget);
  // Returns the solution if one exists for `right_sides`, which has one bit for each equation. The caller checks that:
  // equations that depend on earlier ones are ignored. Free variables are 0.
  [[nodiscard]] std::vector<uint8_t> solve_system(std::span<const uint8_t> right_sides, WorkBudget& budget) const;
  // Returns a list that is equal for two sums of `variables` exactly if they differ by a sum of equations.
  [[nodiscard]] std::vector<uint32_t> compute_remainder(std::vector<uint32_t> variables, WorkBudget& budget);

 private:
  static constexpr uint32_t kNoPivot = UINT32_MAX;

  // The sum of one equation and of earlier pivot rows. No other pivot row has the same last variable.
  struct PivotRow {
    uint32_t equation = 0;
    std::vector<uint32_t> added_pivots;
    std::vector<uint32_t> variables;
  };

  void add_pivot_row(uint32_t pivot, std::vector<uint32_t>& variables, WorkBudget& budget);

  std::vector<PivotRow> pivots_;
  std::vector<uint32_t> pivot_of_variable_;
  uint32_t equation_count_ = 0;
  std::vector<uint32_t> added_pivots_;  // Scratch memory of add_equation.
  std::vector<uint32_t> row_sum_;       // Likewise.
};

}  // namespace paulimesh
