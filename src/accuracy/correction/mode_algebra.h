#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "pauli/mode_products.h"

// In this directory a mode list stands for i^p times the product of its modes, where p is count_phase. Unlike the
// convention of Basis, this one is multiplicative: the expectation value of a string in a product of states is the
// product of those of its parts, without a sign.
namespace paulimesh::correction {

// Returns the number of Y factors for the Pauli algebra, and of pairs of modes for the Majorana algebra.
inline uint32_t count_phase(Algebra algebra, std::span<const Mode> modes) {
  if (algebra == Algebra::kMajorana) return modes.size() / 2;
  uint32_t count = 0;
  for (size_t index = 1; index < modes.size(); ++index) count += (modes[index - 1] ^ modes[index]) == 1 ? 1 : 0;
  return count;
}

// left x right = i^phase x the string of the first `length` modes of the output.
struct ModeProduct {
  uint32_t length = 0;
  uint32_t phase = 0;
};

// `output` has room for the product and overlaps neither factor.
inline ModeProduct multiply_modes(Algebra algebra, std::span<const Mode> left, std::span<const Mode> right,
                                  Mode* output) {
  const auto [length, exchange_count] = merge_modes(algebra, left, right, output);
  return {length, count_phase(algebra, left) + count_phase(algebra, right) - count_phase(algebra, {output, length}) +
                      2 * exchange_count};
}

// Returns i^phase for an even `phase`.
inline double convert_phase_to_sign(uint32_t phase) { return 1 - static_cast<double>(phase & 2); }

// Replaces the modes of a string in the convention of Basis by their `images`, in ascending order. Returns the sign
// that relates the result, in the convention of this directory, to the image of the string.
inline double map_modes(Algebra algebra, std::span<const Mode> images, std::span<Mode> modes) {
  const uint32_t exchange_count = replace_by_images(algebra, images, modes);
  return convert_phase_to_sign(count_phase(algebra, modes) + 2 * exchange_count);
}

}  // namespace paulimesh::correction
