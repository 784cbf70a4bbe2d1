#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "pauli/basis.h"

// Strings of Algebra::kPauli as products of one factor for each qubit. Modes 2q and 2q + 1 are X and Z of qubit q.
namespace paulimesh::cumulants::spins {

// 3 x qubit + letter, where the letters 0, 1 and 2 are X, Z and Y.
using Factor = uint16_t;
using FactorList = std::vector<Factor>;
using QubitPair = std::array<uint32_t, 2>;  // Ascending.

inline constexpr uint32_t kLetterCount = 3;

inline uint32_t get_qubit(Factor factor) { return factor / kLetterCount; }
inline uint32_t get_letter(Factor factor) { return factor % kLetterCount; }
inline Factor make_factor(uint32_t qubit, uint32_t letter) {
  return static_cast<Factor>(kLetterCount * qubit + letter);
}

// The product of two distinct factors of one qubit is i times `factor`, or -i times it.
struct FactorProduct {
  Factor factor = 0;
  bool is_negative = false;
};

inline FactorProduct multiply_factors(Factor left, Factor right) {
  return {make_factor(get_qubit(left), kLetterCount - get_letter(left) - get_letter(right)),
          get_letter(right) == (get_letter(left) + 1) % kLetterCount};
}

// Sets `factors`, in ascending order, and returns the sign of the string `modes` relative to their product.
inline float convert_to_factors(std::span<const Mode> modes, FactorList& factors) {
  factors.clear();
  uint32_t y_count = 0;
  for (const Mode mode : modes) {
    if (!factors.empty() && get_qubit(factors.back()) == mode / 2U) {
      factors.back() = make_factor(mode / 2, 2);
      ++y_count;
    } else {
      factors.push_back(make_factor(mode / 2, mode % 2));
    }
  }
  return (y_count & 2) != 0 ? -1 : 1;
}

// The string of these modes equals `factor`.
inline ModeList list_factor_modes(Factor factor) {
  const auto first_mode = static_cast<Mode>(2 * get_qubit(factor));
  if (get_letter(factor) == 2) return {first_mode, static_cast<Mode>(first_mode + 1)};
  return {static_cast<Mode>(first_mode + get_letter(factor))};
}

}  // namespace paulimesh::cumulants::spins
