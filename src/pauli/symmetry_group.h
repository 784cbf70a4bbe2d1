#pragma once

#include <cstdint>
#include <vector>

#include "pauli/basis.h"

namespace paulimesh {

// The Clifford map that sends mode m to mode images[m], negated if is_negated[m] is 1. It preserves the algebra.
struct ModePermutation {
  std::vector<Mode> images;
  std::vector<uint8_t> is_negated;
  bool negates_observable = false;  // The map sends the observable to its negative, and otherwise to itself.
  bool operator==(const ModePermutation&) const = default;
};

// Exact symmetries of a propagation. The `images` of the elements are distinct and closed under composition, and the
// first element is the identity. Maps that only change signs leave every key in place, so they are not listed.
// A propagation without a symmetry has no elements.
struct SymmetryGroup {
  std::vector<ModePermutation> elements;

  [[nodiscard]] uint32_t get_order() const { return elements.empty() ? 1 : static_cast<uint32_t>(elements.size()); }
};

}  // namespace paulimesh
