#include "circuit/states/shell_quadrature.h"

#include <algorithm>
#include <numbers>

#include "circuit/model/portable_math.h"

namespace paulimesh {
namespace {

// Returns the mean product of the parities of j distinct orbitals, for j from 0 to `orbital_count`.
std::vector<double> compute_parity_moments(size_t orbital_count, size_t particle_count) {
  std::vector<double> moments = {1};
  // By the number of fermions in the first orbitals: its probability times their parity.
  std::vector<double> signed_probabilities(particle_count + 1);
  signed_probabilities[0] = 1;
  for (size_t remaining_count = orbital_count; remaining_count > 0; --remaining_count) {
    double moment = 0;
    double inflow = 0;
    for (size_t count = 0; count <= particle_count; ++count) {
      const double occupation = static_cast<double>(particle_count - count) / static_cast<double>(remaining_count);
      const double outflow = signed_probabilities[count] * occupation;
      signed_probabilities[count] -= outflow + inflow;
      moment += signed_probabilities[count];
      inflow = outflow;
    }
    moments.push_back(moment);
  }
  return moments;
}

}  // namespace

ShellQuadrature::ShellQuadrature(size_t orbital_count, size_t particle_count) {
  const std::vector<double> moments = compute_parity_moments(orbital_count, particle_count);
  for (size_t node_count = 2; node_count <= orbital_count + 2; node_count += 2) {
    std::vector<Node>& nodes = rules_.emplace_back(node_count);
    for (size_t index = 0; index < node_count / 2; ++index) {
      const double angle = std::numbers::pi * static_cast<double>(2 * index + 1) / static_cast<double>(node_count);
      const std::complex parity(portable_math::compute_cos(angle), portable_math::compute_sin(angle));
      std::complex<double> weight = 0;
      for (size_t degree = std::min(node_count, moments.size()); degree-- > 0;)
        weight = weight * std::conj(parity) + moments[degree];
      nodes[index] = {(moments[1] - parity) / 2.0, weight / static_cast<double>(node_count)};
      nodes[node_count / 2 + index] = {std::conj(nodes[index].occupation_offset), std::conj(nodes[index].weight)};
    }
  }
}

std::span<const ShellQuadrature::Node> ShellQuadrature::get_nodes(size_t pair_count) const {
  return rules_[std::min(pair_count / 2, rules_.size() - 1)];
}

}  // namespace paulimesh
