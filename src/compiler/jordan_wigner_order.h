#pragma once

#include <optional>
#include <span>

#include "pauli/tableau.h"

namespace paulimesh {

// Finds the Jordan-Wigner order under which the hopping terms among the images of `generators` under `letters` are
// products of two Majorana modes. A hopping term has X or Y on exactly two qubits.
// Returns the map from that order to qubit order, or nothing if the two agree.
std::optional<Tableau> infer_jordan_wigner_order(const Tableau& letters, std::span<const BlockString> generators);

}  // namespace paulimesh
