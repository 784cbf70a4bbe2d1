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

// Keeps the latest diagonalization, which both spins and all fillings of a uniform lattice share.
class FermiSeaSolver {
 public:
  struct Spectrum {
    ComplexMatrix orbitals;
    std::vector<double> energies;
  };

  // Returns the equal mixture of the ground states of `particle_count` fermions under
  // sum(hamiltonian[row][column] c+_row c_column), which is the limit of temperature 0 at that number.
  FermiSea compute_fermi_sea(ComplexMatrix hamiltonian, size_t particle_count);
  // These two return <c+_row c_column> in the grand-canonical ensemble at a `temperature` above 0.
  ComplexMatrix compute_thermal_state(ComplexMatrix hamiltonian, double temperature, double mean_particle_count);
  ComplexMatrix compute_grand_canonical_state(ComplexMatrix hamiltonian, double temperature, double chemical_potential);

 private:
  struct EnergyScale {
    double unit = 1;                    // Of the energies in `spectrum_`.
    std::vector<double> hopping_norms;  // By site, in that unit.
  };

  // Sets `spectrum_` to that of `hamiltonian` minus `reference_energy`.
  EnergyScale update_spectrum(ComplexMatrix hamiltonian, double reference_energy);
  // The arguments are in the unit of `spectrum_`, and relative to its reference energy.
  [[nodiscard]] ComplexMatrix fill_orbitals(double temperature, double chemical_potential) const;

  ComplexMatrix scaled_hamiltonian_;
  Spectrum spectrum_;
};

}  // namespace paulimesh
