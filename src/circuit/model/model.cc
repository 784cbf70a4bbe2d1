#include "circuit/model/model.h"

#include <algorithm>
#include <cmath>

#include "circuit/model/portable_math.h"

namespace paulimesh {

std::array<double, 2> resolve_phase(double phase) {
  if (phase == 0) return {1, 0};
  constexpr double kRelativeRoundingError = 1e-15;
  std::array parts = {portable_math::compute_cos(phase), portable_math::compute_sin(phase)};
  for (double& part : parts) {
    if (std::abs(part) < kRelativeRoundingError * std::min(std::abs(phase), 1e4)) part = 0;
  }
  return parts;
}

PauliSum Model::make_density(uint32_t site, std::span<const Spin> spins) const {
  if (!has_spin()) return make_number_operator(site);
  PauliSum sum;
  for (const Spin spin : spins) add_scaled(make_number_operator(get_qubit(site, spin)), 1, sum);
  return sum;
}

PauliSum Model::make_spin(uint32_t site, Pauli axis) const {
  if (!has_spin()) return {{{{site, axis}}, 0.5}};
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

PauliSum Model::make_spin_dot_product(uint32_t first_site, uint32_t second_site) const {
  PauliSum sum;
  for (const Pauli axis : {Pauli::kX, Pauli::kY, Pauli::kZ})
    add_scaled(multiply_commuting(make_spin(first_site, axis), make_spin(second_site, axis)), 1, sum);
  return sum;
}

PauliSum Model::make_hole_density(uint32_t site) const {
  PauliSum sum = {{{}, 1}};
  add_scaled(make_density(site), -1, sum);
  add_scaled(make_double_occupancy(site), 1, sum);
  return sum;
}

PauliSum Model::make_double_occupancy(uint32_t site) const {
  return multiply_commuting(make_number_operator(get_qubit(site, Spin::kUp)),
                            make_number_operator(get_qubit(site, Spin::kDown)));
}

PauliSum Model::make_current(uint32_t source, uint32_t target, std::span<const Spin> spins) const {
  PauliSum sum;
  for (const Bond& bond : hopping_bonds) {
    if (bond.first_site != std::min(source, target) || bond.second_site != std::max(source, target)) continue;
    const auto [cosine, sine] = resolve_phase(source < target ? bond.phase : -bond.phase);
    for (const Spin spin : spins) {
      const uint32_t source_mode = get_qubit(source, spin);
      const uint32_t target_mode = get_qubit(target, spin);
      add_scaled(make_current_operator(source_mode, target_mode), bond.weight * cosine, sum);
      add_scaled(make_hopping_operator(source_mode, target_mode), -bond.weight * sine, sum);
    }
  }
  return sum;
}

PauliSum Model::make_total_current(size_t axis, std::span<const Spin> spins) const {
  PauliSum sum;
  for (const Bond& bond : hopping_bonds) {
    if (bond.displacement[axis] != 0)
      add_scaled(make_current(bond.first_site, bond.second_site, spins), bond.displacement[axis], sum);
  }
  return sum;
}

}  // namespace paulimesh
