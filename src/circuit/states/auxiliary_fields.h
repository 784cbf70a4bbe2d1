#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

// A Gibbs state of the Hubbard model is a weighted mean of free-fermion operators. Each is the imaginary-time
// propagator of one configuration of an Ising field on every site and time slice (Blankenbecler, Scalapino and Sugar;
// Hirsch). See journal/thermal-states.md. Only correctly rounded operations are used, so every machine draws the same
// samples.
namespace paulimesh {

// The term -amplitude (c+_first c_second + h.c.) of both spins.
struct RealHopping {
  uint32_t first_site = 0;
  uint32_t second_site = 0;
  double amplitude = 0;
};

// H - chemical potential x N.
struct GibbsHamiltonian {
  std::vector<RealHopping> hoppings;
  std::vector<double> interactions;               // By site: the coefficient of (n_up - 1/2)(n_down - 1/2).
  std::array<std::vector<double>, 2> potentials;  // By spin and site, with the remainder of the interaction.

  [[nodiscard]] size_t get_site_count() const { return interactions.size(); }
};

// How one Markov chain runs.
struct SamplingPlan {
  double inverse_temperature = 0;
  size_t sample_count = 0;
  size_t slice_count = 1;
  size_t recomputation_interval = 1;  // In slices.
  size_t warmup_sweep_count = 0;
  size_t sweeps_per_sample = 1;
  // Estimates the bias from the finite slices, for an observable whose 1-norm is 1.
  double discretization_error = 0;
  double operation_count = 0;
};

// Beyond this, rounding errors would spoil the product of the slices, or the samples would have heavy tails.
double compute_max_inverse_temperature(const GibbsHamiltonian& hamiltonian);

// `inverse_temperature` is at most that limit.
SamplingPlan plan_sampling(const GibbsHamiltonian& hamiltonian, double inverse_temperature, size_t sample_count);

// Receives the sign of a sample's weight, and for each spin <c_row c+_column> by rows, which is not symmetric.
using SampleVisitor = std::function<void(int sign, std::array<std::span<const double>, 2> green_functions)>;

void run_markov_chain(const GibbsHamiltonian& hamiltonian, const SamplingPlan& plan, uint64_t seed,
                      const SampleVisitor& visit_sample);

}  // namespace paulimesh
