#include "circuit/model/hubbard_model.h"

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

}  // namespace

std::vector<TermLayer> HubbardHamiltonian::make_layers(const Model& model, size_t step) const {
  std::vector<TermLayer> layers = make_hopping_layers(*this, model, step);
  TermLayer& on_site_layer = layers.emplace_back();
  for (uint32_t site = 0; site < model.lattice.get_site_count(); ++site) {
    const PauliFactor up{model.get_qubit(site, Spin::kUp), Pauli::kZ};
    const PauliFactor down{model.get_qubit(site, Spin::kDown), Pauli::kZ};
    on_site_layer.push_back({{up, down}, interaction.get_value(step), 0.25});
    LinearExpression potential = potentials[site].get_value(step);
    if (evolves_particle_number) potential = potential + interaction.get_value(step) * 0.5;
    for (const PauliFactor& factor : {up, down}) on_site_layer.push_back({{factor}, potential, -0.5});
  }
  return layers;
}

void HubbardHamiltonian::complete_model(Model& model) const {
  model.hamiltonian = sum_layers(make_hopping_layers(*this, model, 0));
  for (uint32_t site = 0; site < model.lattice.get_site_count(); ++site) {
    add_scaled(model.make_double_occupancy(site), interaction.values[0].constant, model.hamiltonian);
    add_scaled(model.make_density(site), potentials[site].values[0].constant, model.hamiltonian);
    model.potentials.push_back(potentials[site].values[0].constant);
    model.has_constant_potentials &= potentials[site].values[0].terms.empty();
  }
  for (const Hopping& hopping : hoppings) {
    model.has_constant_hopping &= hopping.amplitude.values[0].terms.empty();
    for (Bond bond : hopping.bonds) {
      bond.phase = get_phase(*this, bond, 0);
      bond.weight *= hopping.amplitude.values[0].constant;
      model.hopping_bonds.push_back(bond);
    }
  }
  const double unit = (hoppings.empty() ? interaction : hoppings[0].amplitude).values[0].constant;
  if (unit != 0) model.energy_unit = std::abs(unit);
}

}  // namespace paulimesh
