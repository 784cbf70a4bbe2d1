#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/model/lattice.h"
#include "circuit/model/linear_expression.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {

enum class Spin : uint8_t { kUp, kDown };

inline constexpr std::array kSpins = {Spin::kUp, Spin::kDown};

// The Fermi-Hubbard model of docs/job-format.md.
struct HubbardModel {
  struct HoppingTerm {
    Matching bonds;
    LinearExpression amplitude;
  };

  Lattice lattice;
  std::vector<HoppingTerm> hopping_terms;
  LinearExpression interaction;
  std::vector<double> potentials;  // One for each site.

  [[nodiscard]] uint32_t get_qubit(uint32_t site, Spin spin) const {
    return spin == Spin::kUp ? site : lattice.get_site_count() + site;
  }
  [[nodiscard]] bool has_parameters() const;
  [[nodiscard]] bool has_spin() const { return true; }
  // The magnitude of the hopping amplitude, or of the first other coefficient that is not 0.
  [[nodiscard]] double get_energy_unit() const {
    if (!hopping_terms.empty()) return std::abs(hopping_terms[0].amplitude.constant);
    return interaction.constant != 0 ? std::abs(interaction.constant) : 1;
  }
  [[nodiscard]] std::string make_neel_state() const;
  // Returns one Trotter step of order 1 or 2.
  [[nodiscard]] std::vector<std::vector<Gate>> make_trotter_step(double time_step, uint32_t order) const;

  [[nodiscard]] PauliSum make_density(uint32_t site, std::span<const Spin> spins = kSpins) const;
  [[nodiscard]] PauliSum make_double_occupancy(uint32_t site) const;
  [[nodiscard]] PauliSum make_spin(uint32_t site, Pauli axis) const;
  // These two require a model without parameters. The current is empty if the sites have no bond.
  [[nodiscard]] PauliSum make_current(uint32_t source, uint32_t target, std::span<const Spin> spins) const;
  [[nodiscard]] PauliSum make_energy() const;
};

using Model = HubbardModel;

}  // namespace paulimesh
