#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

// Divides distinct strings into few layers of commuting strings, and returns their indices.
//
// Strings with X or Y on the same qubits and the same parity of Y factors stay in one layer. A fermionic term and its
// adjoint consist of two such sets, each of which conserves what the term conserves, such as the particle number.
std::vector<std::vector<size_t>> form_commuting_layers(std::span<const SparsePauli> strings);

}  // namespace paulimesh
