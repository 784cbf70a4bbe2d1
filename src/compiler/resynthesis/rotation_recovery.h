#pragma once

#include <optional>
#include <vector>

#include "compiler/resynthesis/block_circuit.h"

namespace paulimesh {

// Appends the quarter turns of `angle`, and then its residual unless that is within kSynthesisTolerance of 0.
void append_split_rotation(const SparsePauli& generator, double angle, std::vector<Rotation>& rotations);

// Returns rotations whose product is `circuit`, of which few are not Clifford gates. A single-qubit gate is carried
// forward until a block's interaction would otherwise not be a set of Pauli rotations, so the arbitrary gates that a
// synthesis puts on both sides of a block cancel. Constant angles are split as above.
// Returns nothing if a numerical check fails.
std::optional<std::vector<Rotation>> recover_rotations(const BlockCircuit& circuit);

}  // namespace paulimesh
