#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>

#include "pauli/mode_products.h"
#include "pauli/symmetry_group.h"

namespace paulimesh {

// A ModeList that stores a typical generator without an allocation.
using ShortModeList = boost::container::small_vector<Mode, 8>;

inline std::span<const Mode> view_modes(const ShortModeList& modes) { return {modes.data(), modes.size()}; }

// Returns true if `permutation` maps `modes` to the negative of `image`, and false if it maps them to `image`.
bool permute_mode_list(Algebra algebra, const ModePermutation& permutation, std::span<const Mode> modes,
                       ShortModeList& image);

ModePermutation make_identity_permutation(size_t mode_count);

// Returns the map that applies `first` and then `second`.
ModePermutation compose_permutations(const ModePermutation& first, const ModePermutation& second);

// Returns a product of `generators`, of which there is at least one, for each distinct list of images, sorted by it.
std::vector<ModePermutation> list_group_elements(std::span<const ModePermutation> generators);

}  // namespace paulimesh
