#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/symmetry/symbolic_sum.h"

namespace paulimesh {

struct SumSymmetries {
  std::vector<ModePermutation> generators;
  std::vector<bool> are_parts_exchanged;  // For each sum, whether a generator exchanges its two parts.
  bool is_complete = false;               // See Automorphisms.
};

// Returns generators of the maps that send sums[0], the observable, to +- itself, and each part of each other sum to a
// part of that sum. They generate at most `max_order` permutations. Maps that would slow the engine down are
// left out, and modes that the sums do not connect to the observable are not moved. The work is bounded, and a search
// that reaches the bound returns a subgroup.
SumSymmetries find_sum_symmetries(Algebra algebra, uint32_t mode_count, std::span<const SymbolicSum> sums,
                                  uint32_t max_order);

}  // namespace paulimesh
