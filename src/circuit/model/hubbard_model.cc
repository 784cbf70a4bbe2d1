#include "circuit/model/hubbard_model.h"

#include <algorithm>

namespace paulimesh {
namespace {

// Appends exp(-i phase generator).
void append_evolution(SparsePauli generator, const LinearExpression& phase, std::vector<Gate>& layer) {
  UnitaryGate gate;
  append_rotation(std::move(generator), phase * 2, gate);
  if (!gate.rotations.empty()) layer.emplace_back(std::move(gate));
}

// Returns the hopping operators of both spins on `bonds`. Their strings all commute.
PauliSum make_hopping_sum(const HubbardModel& model, const Matching& bonds) {
  PauliSum sum;
  for (const Spin spin : kSpins) {
    for (const Bond& bond : bonds) {
      add_scaled(make_hopping_operator(model.get_qubit(bond.first_site, spin), model.get_qubit(bond.second_site, spin)),
                 1, sum);
    }
  }
  return sum;
}

// U n_up n_down = U Z_up Z_down / 4 + U (n_up + n_down) / 2 - U / 4. Summed over the sites, the second term is the
// particle number, which is conserved and definite in every initial state. It is a global phase and is omitted.
std::vector<Gate> make_on_site_layer(const HubbardModel& model, double time_step) {
  std::vector<Gate> layer;
  for (uint32_t site = 0; site < model.lattice.get_site_count(); ++site) {
    const PauliFactor up{model.get_qubit(site, Spin::kUp), Pauli::kZ};
    const PauliFactor down{model.get_qubit(site, Spin::kDown), Pauli::kZ};
    append_evolution({up, down}, model.interaction * (time_step / 4), layer);
    for (const PauliFactor& factor : {up, down}) {
      append_evolution({factor}, -model.potentials[site] * time_step / 2, layer);
    }
  }
  return layer;
}

}  // namespace

bool HubbardModel::has_parameters() const {
  return !interaction.terms.empty() ||
         std::ranges::any_of(hopping_terms, [](const HoppingTerm& term) { return !term.amplitude.terms.empty(); });
}

std::string HubbardModel::make_neel_state() const {
  std::string state(size_t{2} * lattice.get_site_count(), '0');
  for (uint32_t site = 0; site < lattice.get_site_count(); ++site) {
    state[get_qubit(site, kSpins[(site / lattice.column_count + site % lattice.column_count) % 2])] = '1';
  }
  return state;
}

std::vector<std::vector<Gate>> HubbardModel::make_trotter_step(double time_step, uint32_t order) const {
  std::vector<std::vector<Gate>> layers;
  for (const HoppingTerm& hopping : hopping_terms) {
    std::vector<Gate>& layer = layers.emplace_back();
    for (ObservableTerm& term : make_hopping_sum(*this, hopping.bonds)) {
      append_evolution(std::move(term.pauli), hopping.amplitude * (-term.coefficient * time_step / order), layer);
    }
  }
  layers.push_back(make_on_site_layer(*this, time_step));
  if (order == 2) {
    for (size_t index = hopping_terms.size(); index-- > 0;) layers.push_back(layers[index]);
  }
  return layers;
}

PauliSum HubbardModel::make_density(uint32_t site, std::span<const Spin> spins) const {
  PauliSum sum;
  for (const Spin spin : spins) add_scaled(make_number_operator(get_qubit(site, spin)), 1, sum);
  return sum;
}

PauliSum HubbardModel::make_double_occupancy(uint32_t site) const {
  return multiply_commuting(make_number_operator(get_qubit(site, Spin::kUp)),
                            make_number_operator(get_qubit(site, Spin::kDown)));
}

PauliSum HubbardModel::make_spin(uint32_t site, Pauli axis) const {
  const uint32_t up = get_qubit(site, Spin::kUp);
  const uint32_t down = get_qubit(site, Spin::kDown);
  PauliSum sum;
  if (axis == Pauli::kZ) {
    add_scaled(make_number_operator(up), 0.5, sum);
    add_scaled(make_number_operator(down), -0.5, sum);
  } else {
    add_scaled(axis == Pauli::kX ? make_hopping_operator(up, down) : make_current_operator(up, down), 0.5, sum);
  }
  return sum;
}

PauliSum HubbardModel::make_current(uint32_t source, uint32_t target, std::span<const Spin> spins) const {
  const Bond bond{std::min(source, target), std::max(source, target)};
  PauliSum sum;
  for (const HoppingTerm& hopping : hopping_terms) {
    if (std::ranges::find(hopping.bonds, bond) == hopping.bonds.end()) continue;
    for (const Spin spin : spins) {
      add_scaled(make_current_operator(get_qubit(source, spin), get_qubit(target, spin)), hopping.amplitude.constant,
                 sum);
    }
  }
  return sum;
}

PauliSum HubbardModel::make_energy() const {
  PauliSum sum;
  for (const HoppingTerm& hopping : hopping_terms) {
    add_scaled(make_hopping_sum(*this, hopping.bonds), -hopping.amplitude.constant, sum);
  }
  for (uint32_t site = 0; site < lattice.get_site_count(); ++site) {
    add_scaled(make_double_occupancy(site), interaction.constant, sum);
    add_scaled(make_density(site), potentials[site], sum);
  }
  return sum;
}

}  // namespace paulimesh
