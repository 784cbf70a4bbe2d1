#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/lattice.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {

enum class Spin : uint8_t { kUp, kDown };

inline constexpr std::array kSpins = {Spin::kUp, Spin::kDown};

enum class SiteKind : uint8_t {
  kQubit,     // A spin 1/2, where 0 is up, or one fermionic mode, where 1 is occupied.
  kTwoModes,  // Fermions with spin. All modes of spin up precede those of spin down.
};

// A bond, or all terms that act on one pair of sites.
struct SiteCoupling {
  uint32_t first_site = 0;
  uint32_t second_site = 0;  // Above first_site.
  double magnitude = 0;      // The largest of their coefficients.
  bool is_constant = true;   // No coefficient depends on a parameter or on time.
  // The largest coefficient of a term with X or Y factors, or the bond's factor. Empty if all terms are diagonal.
  std::optional<double> off_diagonal_magnitude{};
};

// Selects the values of a model's coefficients.
struct CoefficientPoint {
  size_t step = 0;
  std::span<const double> parameter_values{};  // If empty, all parameters are 0.
};

// The sites and the Hamiltonian of a job's model (docs/job-format.md), from which its observables are formed.
struct Model {
  Lattice lattice;
  SiteKind site_kind = SiteKind::kTwoModes;
  bool is_constant = true;              // No coefficient depends on a parameter or on time.
  bool has_parameter_terms = false;     // A coefficient depends on a parameter.
  bool has_constant_hopping = true;     // The first step's hopping has no parameters.
  bool has_constant_potentials = true;  // The same for its potentials.
  // These three describe the first step, with all parameters at 0.
  PauliSum hamiltonian{};
  std::vector<Bond> hopping_bonds{};  // Each is the term -weight (exp(i phase) c+_second c_first + h.c.).
  std::vector<double> potentials{};   // For each mode of a Hubbard model.
  double energy_unit = 1;
  std::vector<SiteCoupling> term_couplings{};  // Of a model that lists its terms, including those of coefficient 0.
  // These return `hamiltonian` and `hopping_bonds` at any point. Only a Hubbard model has the second.
  std::function<PauliSum(const CoefficientPoint&)> make_point_hamiltonian{};
  std::function<std::vector<Bond>(const CoefficientPoint&)> list_point_bonds{};

  [[nodiscard]] bool has_spin() const { return site_kind == SiteKind::kTwoModes; }
  [[nodiscard]] bool has_parameters() const { return !is_constant; }
  [[nodiscard]] double get_energy_unit() const { return energy_unit; }
  [[nodiscard]] uint32_t get_qubit_count() const { return lattice.get_site_count() * (has_spin() ? 2 : 1); }
  [[nodiscard]] uint32_t get_qubit(uint32_t site, Spin spin) const {
    return spin == Spin::kUp ? site : lattice.get_site_count() + site;
  }

  [[nodiscard]] PauliSum make_density(uint32_t site, std::span<const Spin> spins = kSpins) const;
  [[nodiscard]] PauliSum make_spin(uint32_t site, Pauli axis) const;
  [[nodiscard]] PauliSum make_spin_dot_product(uint32_t first_site, uint32_t second_site) const;
  // These four require has_spin(). A current is empty if no hopping term contributes to it.
  [[nodiscard]] PauliSum make_hole_density(uint32_t site) const;
  [[nodiscard]] PauliSum make_double_occupancy(uint32_t site) const;
  [[nodiscard]] PauliSum make_current(uint32_t source, uint32_t target, std::span<const Spin> spins) const;
  // The sum of the currents of all bonds, each times its displacement along `axis`.
  [[nodiscard]] PauliSum make_total_current(size_t axis, std::span<const Spin> spins) const;
  [[nodiscard]] PauliSum make_energy() const { return hamiltonian; }
};

// Returns the cosine and the sine of a hopping phase, with exact zeros at multiples of pi/2.
std::array<double, 2> resolve_phase(double phase);

}  // namespace paulimesh
