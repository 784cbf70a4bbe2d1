#include "circuit/model/spin_model.h"

#include <algorithm>

namespace paulimesh {

// The three terms of a bond share a layer, which then has every symmetry of the exchange. If only Z Z is coupled, all
// bonds commute, and share the last layer with the field along Z.
std::vector<TermLayer> SpinHamiltonian::make_layers(size_t step) const {
  constexpr std::array kAxes = {Pauli::kX, Pauli::kY, Pauli::kZ};
  const bool is_diagonal = std::ranges::all_of(exchanges, [](const Exchange& exchange) {
    return exchange.couplings[0].is_zero() && exchange.couplings[1].is_zero();
  });
  std::vector<TermLayer> layers;
  TermLayer diagonal_layer;
  for (const Exchange& exchange : exchanges) {
    TermLayer& layer = is_diagonal ? diagonal_layer : layers.emplace_back();
    for (const Bond& bond : exchange.bonds) {
      for (size_t axis = 0; axis < kAxes.size(); ++axis) {
        layer.push_back({{{bond.first_site, kAxes[axis]}, {bond.second_site, kAxes[axis]}},
                         exchange.couplings[axis].get_value(step),
                         coupling_factor * bond.weight});
      }
    }
  }
  for (size_t axis = 0; axis < kAxes.size(); ++axis) {
    TermLayer& layer = kAxes[axis] == Pauli::kZ ? diagonal_layer : layers.emplace_back();
    for (uint32_t site = 0; site < site_count; ++site) {
      const LinearExpression& field = fields[axis].get_value(step);
      layer.push_back(
          {{{site, kAxes[axis]}}, kAxes[axis] == Pauli::kZ ? field + random_fields[site] : field, field_factor});
    }
  }
  layers.push_back(std::move(diagonal_layer));
  for (TermLayer& layer : layers)
    std::erase_if(layer, [](const HamiltonianTerm& term) { return term.coefficient.is_zero(); });
  std::erase_if(layers, [](const TermLayer& layer) { return layer.empty(); });
  if (layers.empty()) layers.emplace_back();
  return layers;
}

}  // namespace paulimesh
