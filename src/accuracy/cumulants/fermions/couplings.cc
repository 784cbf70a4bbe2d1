#include "accuracy/cumulants/fermions/couplings.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace paulimesh::cumulants::fermions {
namespace {

// The walk has a geometrically distributed number of moves.
constexpr double kContinuationProbability = 0.8;
constexpr int kMaxMoveCount = 48;

std::map<ModeList, double> sum_angles(std::span<const matrix::Layer> layers) {
  std::map<ModeList, double> angles;
  for (const matrix::Layer& layer : layers) {
    for (const auto& gate : layer.structure->gates) angles[gate.generator] += layer.get_angle(gate);
  }
  return angles;
}

}  // namespace

Couplings::Couplings(size_t mode_count, std::span<const matrix::Layer> layers, std::span<const matrix::Layer> period)
    : hops(mode_count), interactions(mode_count) {
  const std::map<ModeList, double> period_angles = sum_angles(period);
  for (const auto& [generator, angle] : sum_angles(layers)) {
    if (angle == 0) continue;
    const auto variance = static_cast<float>(angle * period_angles.at(generator));
    for (size_t position = 0; position < generator.size(); ++position) {
      const auto signed_angle = static_cast<float>(position % 2 == 0 ? angle : -angle);
      if (generator.size() == 2) {
        hops[generator[position]].push_back({generator[1 - position], signed_angle, variance});
        continue;
      }
      Interaction& interaction = interactions[generator[position]].emplace_back();
      std::ranges::remove_copy(generator, interaction.targets.begin(), generator[position]);
      interaction.angle = -signed_angle;
      interaction.variance = variance;
    }
  }
  for (size_t mode = 0; mode < mode_count; ++mode) {
    float angle_sum = 0;
    for (const Hop& hop : hops[mode]) angle_sum += std::abs(hop.angle);
    hop_norm = std::max(hop_norm, angle_sum);
    interaction_norm = std::max(interaction_norm, static_cast<float>(std::sqrt(get_interaction_variance(mode))));
  }
}

double Couplings::get_variance(size_t mode) const {
  double sum = get_interaction_variance(mode);
  for (const Hop& hop : hops[mode]) sum += double{hop.angle} * hop.angle;
  return sum;
}

double Couplings::get_interaction_variance(size_t mode) const {
  double sum = 0;
  for (const Interaction& interaction : interactions[mode]) sum += double{interaction.angle} * interaction.angle;
  return sum;
}

std::vector<double> compute_mode_probabilities(const Couplings& couplings, std::span<const CompiledTerm> observable) {
  const size_t mode_count = couplings.hops.size();
  std::vector<double> current(mode_count);
  for (const CompiledTerm& term : observable) {
    for (const Mode mode : term.modes) current[mode] += std::abs(term.coefficient);
  }
  std::vector<double> probabilities(mode_count);
  double total = 0;
  for (int move = 0; move < kMaxMoveCount; ++move) {
    std::vector<double> next(mode_count);
    for (size_t mode = 0; mode < mode_count; ++mode) {
      probabilities[mode] += current[mode];
      total += current[mode];
      const double variance = couplings.get_variance(mode);
      if (current[mode] == 0 || variance == 0) continue;
      const double rate = kContinuationProbability * current[mode] / variance;
      for (const Hop& hop : couplings.hops[mode]) next[hop.target] += rate * hop.angle * hop.angle;
      for (const Interaction& interaction : couplings.interactions[mode]) {
        for (const Mode target : interaction.targets) next[target] += rate * interaction.angle * interaction.angle / 3;
      }
    }
    current = std::move(next);
  }
  for (double& probability : probabilities) probability = total > 0 ? probability / total : 0;
  return probabilities;
}

}  // namespace paulimesh::cumulants::fermions
