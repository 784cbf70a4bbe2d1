#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/couplings.h"
#include "accuracy/cumulants/fermions/initial_cumulants.h"
#include "compiler/program.h"

namespace paulimesh::cumulants::fermions {

// The cost of a block's key is proportional to the order of the group.
inline constexpr size_t kMaxTableGroupOrder = 16;
inline constexpr size_t kModeClassCount = 4;

// The symmetries that a circuit and an initial state share.
struct StateSymmetry {
  StateSymmetry(const Program& program, const Couplings& couplings, InitialCumulants& state,
                std::span<const Cumulant> cumulants);

  // A group of at most kMaxTableGroupOrder maps that leave all cumulants unchanged. The first is the identity.
  std::vector<ModePermutation> table_group;
  // One element of Program::symmetry for each coset of the subgroup that fixes the state. The first is the identity.
  std::vector<ModePermutation> coset_representatives;
  // Conserved parities: a moment is 0 unless the exclusive or of the charges of its modes' classes is 0.
  std::vector<uint8_t> mode_classes;
  std::array<uint64_t, kModeClassCount> class_charges{};
};

// Returns the image of `block`, and multiplies `sign` by the signs of its modes.
Block map_block(const ModePermutation& element, Block block, float& sign);

}  // namespace paulimesh::cumulants::fermions
