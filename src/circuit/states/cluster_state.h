#pragma once

#include <memory>
#include <span>

#include "circuit/states/state_preparation.h"

namespace paulimesh {

// Returns the product state after `rotations`, as a table of all expectation values for each set of qubits that the
// rotations connect. Returns null if the tables or `operation_count` would exceed their limits.
std::shared_ptr<const PreparedState> make_cluster_state(std::span<const BlochVector> bloch_vectors,
                                                        std::span<const Rotation> rotations, double& operation_count);

}  // namespace paulimesh
