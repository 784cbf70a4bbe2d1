#include "circuit/model/hubbard_model.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

double get_phase(const HubbardHamiltonian& hamiltonian, const Bond& bond, size_t step) {
  double phase = bond.phase + hamiltonian.flux.get_value(step).constant * bond.phase_per_flux;
  for (size_t axis = 0; axis < bond.displacement.size(); ++axis) {
    phase += hamiltonian.vector_potential[axis].get_value(step).constant * bond.displacement[axis];
  }
  return phase;
}

// The real and the imaginary part of a hopping term do not commute, so each has its own layer.
std::vector<TermLayer> make_hopping_layers(const HubbardHamiltonian& hamiltonian, const Model& model, size_t step) {
  std::vector<TermLayer> layers;
  for (const HubbardHamiltonian::Hopping& hopping : hamiltonian.hoppings) {
    PauliSum real_part;
    PauliSum imaginary_part;
    for (const Spin spin : kSpins) {
      for (const Bond& bond : hopping.bonds) {
        const uint32_t first = model.get_qubit(bond.first_site, spin);
        const uint32_t second = model.get_qubit(bond.second_site, spin);
        const auto [cosine, sine] = resolve_phase(get_phase(hamiltonian, bond, step));
        if (cosine != 0) add_scaled(make_hopping_operator(first, second), -bond.weight * cosine, real_part);
        if (sine != 0) add_scaled(make_current_operator(first, second), -bond.weight * sine, imaginary_part);
      }
    }
    const LinearExpression& amplitude = hopping.amplitude.get_value(step);
    append_terms(std::move(real_part), amplitude, layers.emplace_back());
    if (!imaginary_part.empty()) append_terms(std::move(imaginary_part), amplitude, layers.emplace_back());
  }
  return layers;
}

// Returns the potential of each site that remains when the interactions are written as products of two Z factors.
// Without the particle number, that of the median site is 0, so the sites of a uniform bulk need no rotation.
std::vector<LinearExpression> list_interaction_potentials(const HubbardHamiltonian& hamiltonian, uint32_t site_count,
                                                          size_t step) {
  std::vector<LinearExpression> potentials(site_count);
  for (uint32_t site = 0; site < site_count; ++site)
    potentials[site] = hamiltonian.interactions.get_value(site, step) * 0.5;
  for (const Bond& bond : hamiltonian.interacting_bonds) {
    for (const uint32_t site : {bond.first_site, bond.second_site})
      potentials[site] = potentials[site] + hamiltonian.neighbor_interaction.get_value(step);
  }
  if (hamiltonian.evolves_particle_number) return potentials;
  std::vector<LinearExpression> sorted_potentials = potentials;
  std::ranges::stable_sort(sorted_potentials, {}, &LinearExpression::constant);
  for (LinearExpression& potential : potentials) potential = potential - sorted_potentials[site_count / 2];
  return potentials;
}

}  // namespace

LinearExpression HubbardHamiltonian::get_potential(uint32_t site, Spin spin, size_t step) const {
  return potentials[static_cast<size_t>(spin)].get_value(site, step) + random_potentials[site] +
         zeeman_fields.get_value(site, step) * (spin == Spin::kUp ? -0.5 : 0.5);
}

std::vector<TermLayer> HubbardHamiltonian::make_layers(const Model& model, size_t step) const {
  std::vector<TermLayer> layers = make_hopping_layers(*this, model, step);
  TermLayer& on_site_layer = layers.emplace_back();
  const uint32_t site_count = model.lattice.get_site_count();
  const std::vector<LinearExpression> interaction_potentials = list_interaction_potentials(*this, site_count, step);
  for (uint32_t site = 0; site < site_count; ++site) {
    const PauliFactor up{model.get_qubit(site, Spin::kUp), Pauli::kZ};
    const PauliFactor down{model.get_qubit(site, Spin::kDown), Pauli::kZ};
    on_site_layer.push_back({{up, down}, interactions.get_value(site, step), 0.25});
    for (const Spin spin : kSpins) {
      on_site_layer.push_back(
          {{spin == Spin::kUp ? up : down}, get_potential(site, spin, step) + interaction_potentials[site], -0.5});
    }
  }
  for (const Bond& bond : interacting_bonds) {
    for (const Spin first_spin : kSpins) {
      for (const Spin second_spin : kSpins) {
        const PauliFactor first{model.get_qubit(bond.first_site, first_spin), Pauli::kZ};
        const PauliFactor second{model.get_qubit(bond.second_site, second_spin), Pauli::kZ};
        on_site_layer.push_back(
            {{std::min(first, second), std::max(first, second)}, neighbor_interaction.get_value(step), 0.25});
      }
    }
  }
  return layers;
}

PauliSum HubbardHamiltonian::make_energy(const Model& model, const CoefficientPoint& point) const {
  const auto& [step, values] = point;
  PauliSum energy = sum_layers(make_hopping_layers(*this, model, step), values);
  for (uint32_t site = 0; site < model.lattice.get_site_count(); ++site) {
    add_scaled(model.make_double_occupancy(site), interactions.get_value(site, step).compute_value(values), energy);
    for (const Spin spin : kSpins) {
      const double potential = get_potential(site, spin, step).compute_value(values);
      add_scaled(make_number_operator(model.get_qubit(site, spin)), potential, energy);
    }
  }
  for (const Bond& bond : interacting_bonds) {
    add_scaled(multiply_commuting(model.make_density(bond.first_site), model.make_density(bond.second_site)),
               neighbor_interaction.get_value(step).compute_value(values), energy);
  }
  return energy;
}

std::vector<Bond> HubbardHamiltonian::list_hopping_bonds(const CoefficientPoint& point) const {
  std::vector<Bond> bonds;
  for (const Hopping& hopping : hoppings) {
    const double amplitude = hopping.amplitude.get_value(point.step).compute_value(point.parameter_values);
    for (Bond bond : hopping.bonds) {
      bond.phase = get_phase(*this, bond, point.step);
      bond.weight *= amplitude;
      bonds.push_back(bond);
    }
  }
  return bonds;
}

void HubbardHamiltonian::complete_model(Model& model) const {
  model.hamiltonian = make_energy(model, {});
  model.hopping_bonds = list_hopping_bonds({});
  model.potentials.resize(model.get_qubit_count());
  for (uint32_t site = 0; site < model.lattice.get_site_count(); ++site) {
    for (const Spin spin : kSpins) {
      const LinearExpression potential = get_potential(site, spin, 0);
      model.potentials[model.get_qubit(site, spin)] = potential.constant;
      model.has_constant_potentials &= potential.terms.empty();
    }
  }
  for (const Hopping& hopping : hoppings) model.has_constant_hopping &= hopping.amplitude.values[0].terms.empty();
  const double unit = (hoppings.empty() ? interactions.coefficients[0] : hoppings[0].amplitude).get_magnitude();
  if (unit != 0) model.energy_unit = unit;
}

}  // namespace paulimesh
