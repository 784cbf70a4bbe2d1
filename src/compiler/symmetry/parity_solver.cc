#include "compiler/symmetry/parity_solver.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {

void ParitySolver::add_equation(std::vector<uint32_t> variables, WorkBudget& budget) {
  const uint32_t equation = equation_count_++;
  added_pivots_.clear();
  while (!variables.empty() && !budget.is_exhausted()) {
    uint32_t& pivot = pivot_of_variable_[variables.back()];
    if (pivot == kNoPivot) {
      pivot = static_cast<uint32_t>(pivots_.size());
      pivots_.push_back({equation, added_pivots_, std::move(variables)});
      return;
    }
    added_pivots_.push_back(pivot);
    add_pivot_row(pivot, variables, budget);
  }
}

void ParitySolver::add_pivot_row(uint32_t pivot, std::vector<uint32_t>& variables, WorkBudget& budget) {
  row_sum_.clear();
  std::ranges::set_symmetric_difference(variables, pivots_[pivot].variables, std::back_inserter(row_sum_));
  budget.charge_operations(1 + (variables.size() + row_sum_.size()) / 8);
  variables.swap(row_sum_);
}

std::vector<uint32_t> ParitySolver::compute_remainder(std::vector<uint32_t> variables, WorkBudget& budget) {
  std::vector<uint32_t> remainder;
  while (!variables.empty() && !budget.is_exhausted()) {
    if (const uint32_t pivot = pivot_of_variable_[variables.back()]; pivot != kNoPivot) {
      add_pivot_row(pivot, variables, budget);
    } else {
      remainder.push_back(variables.back());
      variables.pop_back();
    }
  }
  return remainder;
}

std::vector<uint8_t> ParitySolver::solve_system(std::span<const uint8_t> right_sides, WorkBudget& budget) const {
  std::vector<uint8_t> pivot_sums(pivots_.size());
  for (size_t pivot = 0; pivot < pivots_.size(); ++pivot) {
    pivot_sums[pivot] = right_sides[pivots_[pivot].equation];
    for (const uint32_t added : pivots_[pivot].added_pivots) pivot_sums[pivot] ^= pivot_sums[added];
    budget.charge_operations(1 + (pivots_[pivot].added_pivots.size() + pivots_[pivot].variables.size()) / 8);
  }
  std::vector<uint8_t> values(pivot_of_variable_.size());
  for (size_t variable = 0; variable < values.size(); ++variable) {
    const uint32_t pivot = pivot_of_variable_[variable];
    if (pivot == kNoPivot) continue;
    uint8_t value = pivot_sums[pivot];
    for (const uint32_t other : pivots_[pivot].variables) value ^= values[other];
    values[variable] = value;
  }
  return values;
}

}  // namespace paulimesh
