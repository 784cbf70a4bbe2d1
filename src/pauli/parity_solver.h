#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "pauli/basis.h"
#include "pauli/work_budget.h"

namespace paulimesh {

// Solves linear systems over GF(2) that share one matrix, by Gaussian elimination on sparse rows. The highest variable
// of each reduced row is its pivot, and all other variables are free.
class ParitySolver {
 public:
  // If `budget` is set, all methods charge it, and their results are meaningless once it is exhausted.
  explicit ParitySolver(size_t variable_count, WorkBudget* budget = nullptr)
      : pivot_of_variable_(variable_count, kNoPivot), budget_(budget) {}

  // Appends an equation for the sum of `variables`, which are in ascending order. Returns false if the sum depends on
  // those of earlier equations.
  bool add_equation(std::span<const Mode> variables);
  [[nodiscard]] bool is_free_variable(size_t variable) const { return pivot_of_variable_[variable] == kNoPivot; }

  // Returns the solution if one exists for `right_sides`, which has one bit for each equation. The caller checks that:
  // equations that depend on earlier ones are ignored. Free variables are 0.
  [[nodiscard]] std::vector<uint8_t> solve_system(std::span<const uint8_t> right_sides) const;
  // Returns a word for each variable whose bits are 64 solutions for right sides of 0. With pseudorandom free values,
  // the XOR of the words over a set of variables is a hash of its coset of the span of the equations.
  [[nodiscard]] std::vector<uint64_t> solve_homogeneous_system(
      const std::function<uint64_t(uint64_t variable)>& get_free_value) const;
  // Returns a list that is equal for two sums of `variables` exactly if they differ by a sum of equations.
  [[nodiscard]] ModeList compute_remainder(std::span<const Mode> variables);

 private:
  static constexpr uint32_t kNoPivot = UINT32_MAX;

  // The sum of one equation and of earlier pivot rows. No other pivot row has the same last variable.
  struct PivotRow {
    uint32_t equation = 0;
    std::vector<uint32_t> added_pivots;
    ModeList variables;
  };

  // Adds pivot rows to row_ until its last variable is free. Returns false if it has none, or budget_ is exhausted.
  bool reduce_row();
  // Adds the `values` of the other variables of each pivot row to that of its pivot.
  template <typename Value>
  void substitute_values(std::vector<Value>& values) const;
  void charge_row_operation(size_t element_count) const;

  std::vector<PivotRow> pivots_;
  std::vector<uint32_t> pivot_of_variable_;
  WorkBudget* budget_;
  uint32_t equation_count_ = 0;
  PivotRow row_;      // The row that is being reduced.
  ModeList row_sum_;  // Scratch memory of reduce_row.
};

}  // namespace paulimesh
