#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

// Stores the indices of the Majorana operators (make_majorana_operator) whose product in ascending order is i^phase
// times `string`, and returns the phase.
int list_majorana_operators(const PauliString& string, std::vector<uint32_t>& indices);

// `masks` has the parities of each Majorana operator.
uint64_t compute_operator_parities(const PauliString& string, std::span<const uint64_t> masks);

// Returns the value of `string` in a state that commutes with the fermion parity. `compute_moment` is as in
// MajoranaMoments.
template <typename Function>
double evaluate_majorana_product(const PauliString& string, const Function& compute_moment) {
  thread_local std::vector<uint32_t> indices;
  const int phase = list_majorana_operators(string, indices);
  if (indices.size() % 2 != 0) return 0;
  const double value = compute_moment(std::span<const uint32_t>(indices));
  return ((indices.size() / 2 + 4 - static_cast<size_t>(phase)) & 2) == 0 ? value : -value;
}

}  // namespace paulimesh
