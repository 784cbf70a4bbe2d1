#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "compiler/symmetry/symbolic_sum.h"

namespace paulimesh {

// How the two parts of a SymbolicSum relate.
struct LayerCommutation {
  // The commutator of the two parts is 0 for all values of the symbols, so the two layers commute exactly.
  bool do_layers_commute = false;
  // If they do, the gate count of the largest block that anticommutation connects; 1 if all gates commute.
  size_t max_block_size = 0;
  std::vector<uint32_t> block_of_term{};  // If they do, the index of one term of the same block.
};

// The time is linear in the size of `sum`: parts with many overlapping strings count as not commuting.
LayerCommutation analyze_commutation(Algebra algebra, size_t mode_count, const SymbolicSum& sum);

}  // namespace paulimesh
