#include "circuit/model/pauli_sum.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace paulimesh {
namespace {

// Returns the given operators on the lower and the upper of two modes, with Z on the qubits between them.
SparsePauli make_jordan_wigner_string(uint32_t first, uint32_t second, Pauli lower_pauli, Pauli upper_pauli) {
  SparsePauli factors;
  const auto [lower, upper] = std::minmax(first, second);
  for (uint32_t qubit = lower; qubit <= upper; ++qubit) factors.push_back({qubit, Pauli::kZ});
  factors.front().pauli = lower_pauli;
  factors.back().pauli = upper_pauli;
  return factors;
}

// Returns the first four factors as a number whose order is that of the strings.
uint64_t pack_prefix(const SparsePauli& pauli) {
  static_assert(kMaxQubitCount <= 1 << 14);
  uint64_t prefix = 0;
  for (size_t index = 0; index < std::min<size_t>(pauli.size(), 4); ++index)
    prefix |= (uint64_t{pauli[index].qubit} << 2 | static_cast<uint64_t>(pauli[index].pauli)) << (48 - 16 * index);
  return prefix;
}

}  // namespace

PauliSum merge_terms(PauliSum sum) {
  // Most comparisons read only the prefixes. The index adds the coefficients of a repeated string in file order.
  std::vector<std::pair<uint64_t, size_t>> order(sum.size());
  for (size_t index = 0; index < sum.size(); ++index) order[index] = {pack_prefix(sum[index].pauli), index};
  std::ranges::sort(order, [&](const auto& left, const auto& right) {
    return std::tie(left.first, sum[left.second].pauli, left.second) <
           std::tie(right.first, sum[right.second].pauli, right.second);
  });
  PauliSum merged;
  merged.reserve(sum.size());
  for (const auto& [prefix, index] : order) {
    ObservableTerm& term = sum[index];
    if (!merged.empty() && merged.back().pauli == term.pauli) {
      merged.back().coefficient += term.coefficient;
    } else {
      merged.push_back(std::move(term));
    }
  }
  std::erase_if(merged, [](const ObservableTerm& term) { return term.coefficient == 0; });
  if (merged.empty()) merged.emplace_back();
  return merged;
}

void add_scaled(PauliSum addend, double factor, PauliSum& sum) {
  for (ObservableTerm& term : addend) sum.push_back({std::move(term.pauli), factor * term.coefficient});
}

PauliSum multiply_commuting(const PauliSum& left, const PauliSum& right) {
  PauliSum product;
  for (const ObservableTerm& left_term : left) {
    for (const ObservableTerm& right_term : right) {
      PauliString string(kMaxQubitCount, left_term.pauli);
      string *= PauliString(kMaxQubitCount, right_term.pauli);
      const double sign = string.phase == 0 ? 1 : -1;
      product.push_back({string.list_factors(), sign * left_term.coefficient * right_term.coefficient});
    }
  }
  return product;
}

// The commutator with Z replaces X by Y, and Y by -X.
bool conserves_particle_number(const PauliSum& sum) {
  constexpr double kRelativeTolerance = 1e-12;
  PauliSum commutator;
  double scale = 0;
  for (const auto& [pauli, coefficient] : sum) {
    for (size_t index = 0; index < pauli.size(); ++index) {
      if (pauli[index].pauli == Pauli::kZ) continue;
      const bool is_x = pauli[index].pauli == Pauli::kX;
      commutator.push_back({pauli, is_x ? coefficient : -coefficient});
      commutator.back().pauli[index].pauli = is_x ? Pauli::kY : Pauli::kX;
      scale = std::max(scale, std::abs(coefficient));
    }
  }
  return std::ranges::all_of(merge_terms(std::move(commutator)), [&](const ObservableTerm& term) {
    return std::abs(term.coefficient) <= kRelativeTolerance * scale;
  });
}

PauliSum make_number_operator(uint32_t mode) { return {{{}, 0.5}, {{{mode, Pauli::kZ}}, -0.5}}; }

PauliSum make_hopping_operator(uint32_t first, uint32_t second) {
  return {{make_jordan_wigner_string(first, second, Pauli::kX, Pauli::kX), 0.5},
          {make_jordan_wigner_string(first, second, Pauli::kY, Pauli::kY), 0.5}};
}

PauliSum make_current_operator(uint32_t source, uint32_t target) {
  const double coefficient = source < target ? 0.5 : -0.5;
  return {{make_jordan_wigner_string(source, target, Pauli::kX, Pauli::kY), coefficient},
          {make_jordan_wigner_string(source, target, Pauli::kY, Pauli::kX), -coefficient}};
}

}  // namespace paulimesh
