#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "pauli/basis.h"

// Plain products of modes in ascending order, without the phase that makes a string Hermitian. Reordering such a
// product multiplies it by -1 for each exchange of two anticommuting modes.
namespace paulimesh {

template <typename Visitor>
void visit_anticommuting_modes(const ModeList& generator, Algebra algebra, uint32_t mode_count, const Visitor& visit) {
  if (algebra == Algebra::kPauli) {
    for (const Mode mode : generator) visit(mode ^ 1);
  } else if (generator.size() % 2 == 0) {
    for (const Mode mode : generator) visit(mode);
  } else {
    for (uint32_t mode = 0; mode < mode_count; ++mode) {
      if (!std::binary_search(generator.begin(), generator.end(), mode)) visit(mode);
    }
  }
}

struct MergedModes {
  uint32_t length = 0;
  uint32_t exchange_count = 0;
};

// Writes the product of `left` and `right` to `output`, which has room for both and overlaps neither.
inline MergedModes merge_modes(Algebra algebra, std::span<const Mode> left, std::span<const Mode> right, Mode* output) {
  uint32_t length = 0;
  uint32_t exchange_count = 0;
  size_t position = 0;
  for (const Mode mode : left) {
    while (position < right.size() && right[position] < mode) output[length++] = right[position++];
    if (algebra == Algebra::kMajorana) {
      exchange_count += position;
    } else if (position > 0 && (right[position - 1] ^ mode) == 1) {
      ++exchange_count;
    }
    if (position < right.size() && right[position] == mode) {
      // A later mode of `left` meets this one before it cancels, so it stays counted in `position`.
      ++position;
    } else {
      output[length++] = mode;
    }
  }
  while (position < right.size()) output[length++] = right[position++];
  return {length, exchange_count};
}

// Returns e in [0, 3] such that `left` times `right` is i^e times `product`, all as Hermitian strings. It is odd if the
// factors anticommute.
template <typename List>
uint32_t multiply_mode_lists(Algebra algebra, const List& left, const List& right, List& product) {
  const auto view_list = [](const List& modes) { return std::span(modes.data(), modes.size()); };
  const auto get_exponent = [&](const List& modes) { return has_imaginary_phase(algebra, view_list(modes)) ? 1U : 0U; };
  product.resize(left.size() + right.size());
  const auto [length, exchange_count] = merge_modes(algebra, view_list(left), view_list(right), product.data());
  product.resize(length);
  return (get_exponent(left) + get_exponent(right) - get_exponent(product) + 2 * exchange_count) & 3;
}

// Replaces `modes` by their `images` in ascending order, and returns the exchange count.
inline uint32_t replace_by_images(Algebra algebra, std::span<const Mode> images, std::span<Mode> modes) {
  uint32_t exchange_count = 0;
  for (size_t index = 0; index < modes.size(); ++index) {
    const Mode image = images[modes[index]];
    size_t position = index;
    for (; position > 0 && modes[position - 1] > image; --position) {
      modes[position] = modes[position - 1];
      exchange_count += algebra == Algebra::kMajorana || (modes[position] ^ image) == 1 ? 1 : 0;
    }
    modes[position] = image;
  }
  return exchange_count;
}

}  // namespace paulimesh
