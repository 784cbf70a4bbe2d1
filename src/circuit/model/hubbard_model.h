#pragma once

#include <array>
#include <vector>

#include "circuit/model/coefficient.h"
#include "circuit/model/model.h"
#include "circuit/model/trotter_step.h"

namespace paulimesh {

// The coefficients of the Fermi-Hubbard model of docs/job-format.md.
struct HubbardHamiltonian {
  struct Hopping {
    Matching bonds;
    Coefficient amplitude;
  };

  std::vector<Hopping> hoppings;
  Coefficient interaction;
  std::vector<Coefficient> potentials;  // One for each site.
  // These two have no parameters.
  Coefficient flux;
  std::array<Coefficient, 3> vector_potential;
  // U n_up n_down = U Z_up Z_down / 4 + U (n_up + n_down) / 2 - U / 4. Summed over the sites, the second term is the
  // particle number. It has no effect on a state that commutes with it, and is omitted unless this is set.
  bool evolves_particle_number = false;

  [[nodiscard]] std::vector<TermLayer> make_layers(const Model& model, size_t step) const;
  // Sets the model's Hamiltonian, hopping bonds and energy unit, for the first step.
  void complete_model(Model& model) const;
};

}  // namespace paulimesh
