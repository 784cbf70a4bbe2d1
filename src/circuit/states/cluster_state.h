#pragma once

#include <memory>
#include <span>

#include "circuit/states/state_preparation.h"

namespace paulimesh {

// Returns the product state after `rotations`, as a table of all expectation values or a state vector for each set of
// qubits that the rotations connect. Returns null if those or `operation_count` would exceed their limits.
std::shared_ptr<const PreparedState> make_cluster_state(std::span<const BlochVector> bloch_vectors,
                                                        std::span<const Rotation> rotations, double& operation_count,
                                                        StateForm form = StateForm::kTables);

}  // namespace paulimesh
