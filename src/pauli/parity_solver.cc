#include "pauli/parity_solver.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {

void ParitySolver::charge_row_operation(size_t element_count) const {
  if (budget_ != nullptr) budget_->charge_operations(1 + element_count / 8);
}

bool ParitySolver::reduce_row() {
  while (!row_.variables.empty() && (budget_ == nullptr || !budget_->is_exhausted())) {
    const uint32_t pivot = pivot_of_variable_[row_.variables.back()];
    if (pivot == kNoPivot) return true;
    row_.added_pivots.push_back(pivot);
    const ModeList& added = pivots_[pivot].variables;
    // Most rows link two variables, and reducing them follows a long chain.
    if (ModeList& row = row_.variables; row.size() == 2 && added.size() == 2 && row[0] != added[0]) {
      row[1] = std::max(row[0], added[0]);
      row[0] = std::min(row[0], added[0]);
      charge_row_operation(4);
      continue;
    }
    row_sum_.clear();
    std::ranges::set_symmetric_difference(row_.variables, added, std::back_inserter(row_sum_));
    charge_row_operation(row_.variables.size() + row_sum_.size());
    row_.variables.swap(row_sum_);
  }
  return false;
}

bool ParitySolver::add_equation(std::span<const Mode> variables) {
  row_.equation = equation_count_++;
  row_.added_pivots.clear();
  row_.variables.assign(variables.begin(), variables.end());
  if (!reduce_row()) return false;
  pivot_of_variable_[row_.variables.back()] = static_cast<uint32_t>(pivots_.size());
  pivots_.push_back(row_);
  return true;
}

ModeList ParitySolver::compute_remainder(std::span<const Mode> variables) {
  row_.added_pivots.clear();
  row_.variables.assign(variables.begin(), variables.end());
  ModeList remainder;
  for (; reduce_row(); row_.variables.pop_back()) remainder.push_back(row_.variables.back());
  return remainder;
}

template <typename Value>
void ParitySolver::substitute_values(std::vector<Value>& values) const {
  for (size_t variable = 0; variable < values.size(); ++variable) {
    if (is_free_variable(variable)) continue;
    Value sum = 0;
    for (const Mode other : pivots_[pivot_of_variable_[variable]].variables) sum ^= values[other];
    values[variable] = sum;
  }
}

std::vector<uint8_t> ParitySolver::solve_system(std::span<const uint8_t> right_sides) const {
  std::vector<uint8_t> values(pivot_of_variable_.size());
  for (const PivotRow& row : pivots_) {
    uint8_t sum = right_sides[row.equation];
    for (const uint32_t added : row.added_pivots) sum ^= values[pivots_[added].variables.back()];
    values[row.variables.back()] = sum;
    charge_row_operation(row.added_pivots.size() + row.variables.size());
  }
  substitute_values(values);
  return values;
}

std::vector<uint64_t> ParitySolver::solve_homogeneous_system(
    const std::function<uint64_t(uint64_t variable)>& get_free_value) const {
  std::vector<uint64_t> values(pivot_of_variable_.size());
  for (size_t variable = 0; variable < values.size(); ++variable) {
    if (is_free_variable(variable)) values[variable] = get_free_value(variable);
  }
  substitute_values(values);
  return values;
}

}  // namespace paulimesh
