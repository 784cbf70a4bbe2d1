#include "reference/hubbard_quench.h"

#include <cmath>
#include <complex>
#include <utility>

#include "reference/random_jobs.h"

namespace paulimesh {
namespace {

using Bond = std::pair<uint32_t, uint32_t>;

// Returns four matchings: horizontal even, horizontal odd, vertical even and vertical odd.
std::vector<std::vector<Bond>> list_bond_layers(uint32_t size) {
  std::vector<std::vector<Bond>> layers(4);
  for (uint32_t row = 0; row < size; ++row) {
    for (uint32_t column = 0; column < size; ++column) {
      const uint32_t site = row * size + column;
      if (column + 1 < size) layers[column % 2].emplace_back(site, site + 1);
      if (row + 1 < size) layers[2 + row % 2].emplace_back(site, site + size);
    }
  }
  return layers;
}

uint32_t get_observed_site(uint32_t size) { return size / 2 * (size + 1); }

bool has_spin_up(uint32_t site, uint32_t size) { return (site / size + site % size) % 2 == 0; }

SparsePauli make_hopping_string(Pauli end_pauli, uint32_t first, uint32_t last) {
  SparsePauli factors;
  for (uint32_t qubit = first; qubit <= last; ++qubit) {
    factors.push_back({qubit, qubit == first || qubit == last ? end_pauli : Pauli::kZ});
  }
  return factors;
}

}  // namespace

Job make_hubbard_job(const HubbardQuench& quench, double cutoff) {
  const uint32_t site_count = quench.size * quench.size;
  Job job = make_empty_job(2 * site_count, {{{{get_observed_site(quench.size), Pauli::kZ}}, 1}});
  set_cutoffs(job, cutoff, cutoff);
  job.circuit.repeat = quench.step_count;
  for (const std::vector<Bond>& bonds : list_bond_layers(quench.size)) {
    std::vector<Gate>& layer = job.circuit.layers.emplace_back();
    for (const uint32_t offset : {0U, site_count}) {
      for (const auto& [first, last] : bonds) {
        for (const Pauli pauli : {Pauli::kX, Pauli::kY}) {
          layer.push_back(make_rotation(make_hopping_string(pauli, offset + first, offset + last), -quench.time_step));
        }
      }
    }
  }
  std::vector<Gate>& interaction_layer = job.circuit.layers.emplace_back();
  for (uint32_t site = 0; site < site_count; ++site) {
    interaction_layer.push_back(
        make_rotation({{site, Pauli::kZ}, {site_count + site, Pauli::kZ}}, quench.interaction * quench.time_step / 2));
    job.initial_states.front()[has_spin_up(site, quench.size) ? site : site_count + site] = '1';
  }
  return job;
}

std::vector<double> compute_free_fermion_values(const HubbardQuench& quench) {
  // The observed annihilation operator in the Heisenberg picture, as a combination of those of all sites.
  std::vector<std::complex<double>> amplitudes(static_cast<size_t>(quench.size) * quench.size);
  amplitudes[get_observed_site(quench.size)] = 1;
  const double cosine = std::cos(quench.time_step);
  const std::complex<double> hopping(0, std::sin(quench.time_step));
  const std::vector<std::vector<Bond>> layers = list_bond_layers(quench.size);
  std::vector<double> values;
  for (uint64_t step = 0; step < quench.step_count; ++step) {
    for (auto bonds = layers.rbegin(); bonds != layers.rend(); ++bonds) {
      for (const auto& [first, last] : *bonds) {
        const std::complex<double> first_amplitude = amplitudes[first];
        amplitudes[first] = cosine * first_amplitude + hopping * amplitudes[last];
        amplitudes[last] = cosine * amplitudes[last] + hopping * first_amplitude;
      }
    }
    double occupation = 0;
    for (uint32_t site = 0; site < amplitudes.size(); ++site) {
      if (has_spin_up(site, quench.size)) occupation += std::norm(amplitudes[site]);
    }
    values.push_back(1 - 2 * occupation);
  }
  return values;
}

}  // namespace paulimesh
