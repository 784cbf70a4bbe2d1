#pragma once

#include <cstddef>
#include <optional>

#include "circuit/states/state_preparation.h"

// These functions use only correctly rounded operations, so every machine computes the same state.
namespace paulimesh {

// Returns <c+_row c_column> for the Slater determinant of `orbitals`, each of which has `mode_count` amplitudes. They
// need not be orthonormal. Returns nothing if they are linearly dependent.
std::optional<ComplexMatrix> compute_slater_correlations(ComplexMatrix orbitals, size_t mode_count);

struct FermiSea {
  ComplexMatrix correlations;
  std::optional<OpenShell> open_shell;  // A degenerate level that is partly filled.
};

// Returns the equal mixture of the ground states of `particle_count` fermions under
// sum(hamiltonian[row][column] c+_row c_column), which is the limit of temperature 0 at that number.
FermiSea compute_fermi_sea(ComplexMatrix hamiltonian, size_t particle_count);

}  // namespace paulimesh
