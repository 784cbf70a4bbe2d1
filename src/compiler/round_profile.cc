#include "compiler/round_profile.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <unordered_set>
#include <utility>

#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

// Relative to the observable's largest coefficient. It belongs to kArithmeticVersion.
constexpr double kMinRelativeCutoff = 1e-13;
// With orbits, a backward pass cannot undo the raise of tangents. Below this, its remainders cost more than orbits
// save.
constexpr double kMinRelativeGradientCutoff = 0x1p-32;
// Relative to the observable's 1-norm. Below this, too few branches of amplitude damping are truncated for the single
// pass that orbits need.
constexpr double kMinRelativeDampingCutoff = 0x1p-35;

bool has_damping(const Operation& operation) {
  const auto* layer = std::get_if<NoiseLayer>(&operation);
  return layer != nullptr && std::ranges::any_of(layer->channels, [](const auto& channel) {
           return std::holds_alternative<CompiledDamping>(channel);
         });
}

}  // namespace

std::optional<RoundProfile> profile_rounds(const Program& program, size_t max_round_count) {
  RoundProfile profile;
  std::unordered_set<const void*> visited_lists;
  double max_angle_sum = 0;
  double angle_sum = 0;
  size_t gate_count = 0;
  for (const GrowthStep& step : get_first_repetition(program)) {
    ++profile.step_count;
    if (!visited_lists.insert(step.operations.get()).second) continue;
    double group_max_angle = 0;
    size_t group_gate_count = 0;
    size_t group_round_count = 0;
    for (const Operation& operation : *step.operations) {
      if (std::holds_alternative<NoiseLayer>(operation) && program.arithmetic_version >= 8) continue;
      const Round* round = std::get_if<Round>(&operation);
      if (round == nullptr || ++group_round_count > max_round_count) return std::nullopt;
      for (const CompiledGate& gate : round->gates) {
        group_max_angle = std::max(group_max_angle, std::abs(gate.angle));
        angle_sum += std::abs(gate.angle);
      }
      gate_count += round->gates.size();
      group_gate_count += round->gates.size();
      if (round->continues_group) continue;
      profile.max_angle = std::max(profile.max_angle, group_max_angle);
      max_angle_sum += std::exchange(group_max_angle, 0) * static_cast<double>(std::exchange(group_gate_count, 0));
      group_round_count = 0;
      ++profile.group_count;
    }
  }
  if (profile.group_count == 0) return std::nullopt;
  profile.distinct_step_count = visited_lists.size();
  profile.mean_angle = angle_sum / static_cast<double>(gate_count);
  profile.angle_spread = max_angle_sum / angle_sum;
  return profile;
}

bool has_bounded_attenuation(const Program& program) {
  // At least -log2(cos(angle)) / angle^2 up to pi/4.
  constexpr double kAttenuationPerSquaredAngle = 0.82;
  const auto bound_attenuation = [](const CompiledGate& gate) {
    return kAttenuationPerSquaredAngle * gate.angle * gate.angle;
  };
  const Basis& basis = *program.initial_basis;
  const auto mode_count = static_cast<uint32_t>(basis.modes.size());
  std::unordered_set<const void*> visited_lists;
  for (const GrowthStep& step : get_first_repetition(program)) {
    if (!visited_lists.insert(step.operations.get()).second) continue;
    double group_attenuation = 0;
    std::vector<double> mode_attenuations(mode_count);  // In the group's earlier rounds.
    for (const Operation& operation : *step.operations) {
      if (std::holds_alternative<NoiseLayer>(operation)) continue;
      const auto& round = std::get<Round>(operation);
      for (const CompiledGate& gate : round.gates) {
        double neighbor_attenuation = 0;
        for (const Mode mode : gate.generator) neighbor_attenuation += mode_attenuations[mode];
        group_attenuation += bound_attenuation(gate);
        if (neighbor_attenuation > kMaxNeighborAttenuation || group_attenuation > kMaxGroupAttenuation) return false;
      }
      if (!round.continues_group) {
        group_attenuation = 0;
        std::ranges::fill(mode_attenuations, 0);
        continue;
      }
      for (const CompiledGate& gate : round.gates) {
        visit_anticommuting_modes(gate.generator, basis.algebra, mode_count,
                                  [&](uint32_t mode) { mode_attenuations[mode] += bound_attenuation(gate); });
      }
    }
  }
  return true;
}

bool is_negligible_cutoff(const Program& program, double cutoff) {
  double max_coefficient = 0;
  double l1_norm = 0;
  for (const CompiledTerm& term : program.observable) {
    max_coefficient = std::max(max_coefficient, std::abs(term.coefficient));
    l1_norm += std::abs(term.coefficient);
  }
  const auto is_damped = [](const GrowthStep& step) { return std::ranges::any_of(*step.operations, has_damping); };
  if (cutoff <= kMinRelativeDampingCutoff * l1_norm && std::ranges::any_of(get_first_repetition(program), is_damped))
    return true;
  const bool has_gradient_limit = program.gradient && program.arithmetic_version >= 8;
  return cutoff <= (has_gradient_limit ? kMinRelativeGradientCutoff : kMinRelativeCutoff) * max_coefficient;
}

}  // namespace paulimesh
