#pragma once

#include <array>
#include <vector>

#include "circuit/model/coefficient.h"
#include "circuit/model/model.h"
#include "circuit/model/trotter_step.h"

namespace paulimesh {

struct SiteCoefficients {
  std::vector<Coefficient> coefficients = std::vector<Coefficient>(1);  // One for each site, or one for all.

  [[nodiscard]] const LinearExpression& get_value(uint32_t site, size_t step) const {
    return coefficients[coefficients.size() == 1 ? 0 : site].get_value(step);
  }
};

// The coefficients of the Fermi-Hubbard model of docs/job-format.md.
struct HubbardHamiltonian {
  struct Hopping {
    Matching bonds;
    Coefficient amplitude;
  };

  std::vector<Hopping> hoppings;
  SiteCoefficients interactions;
  Coefficient neighbor_interaction;
  std::vector<Bond> interacting_bonds;         // Those of `neighbor_interaction`; empty if that is 0.
  std::array<SiteCoefficients, 2> potentials;  // For spin up and spin down.
  SiteCoefficients zeeman_fields;
  std::vector<LinearExpression> random_potentials;  // One for each site.
  // These two have no parameters.
  Coefficient flux;
  std::array<Coefficient, 3> vector_potential;
  // U n_up n_down = U Z_up Z_down / 4 + U (n_up + n_down) / 2 - U / 4, and V n_i n_j likewise adds V (n_i + n_j). The
  // part of these potentials that all sites share is the particle number. It has no effect on a state that commutes
  // with it, and is omitted unless this is set.
  bool evolves_particle_number = false;

  // Includes the Zeeman field and the random potential.
  [[nodiscard]] LinearExpression get_potential(uint32_t site, Spin spin, size_t step) const;
  [[nodiscard]] std::vector<TermLayer> make_layers(const Model& model, size_t step) const;
  [[nodiscard]] PauliSum make_energy(const Model& model, const CoefficientPoint& point) const;
  [[nodiscard]] std::vector<Bond> list_hopping_bonds(const CoefficientPoint& point) const;
  // Sets the model's Hamiltonian, hopping bonds and potentials for the first step, and its energy unit.
  void complete_model(Model& model) const;
};

}  // namespace paulimesh
