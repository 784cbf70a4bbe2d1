#include "compiler/streamed_orbits.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// Estimates the time with orbits under a group of `order`, relative to that without orbits. Rounds with orbits are
// always streamed, so they pay for every term in every round, also if few terms branch.
double estimate_relative_time(const Program& program, uint32_t order) {
  double strength_sum = 0;
  size_t round_count = 0;
  for (const GrowthStep& step : get_first_repetition(program)) {
    for (const Operation& operation : *step.operations) {
      const Round* round = std::get_if<Round>(&operation);
      if (round == nullptr) return std::numeric_limits<double>::infinity();
      for (const CompiledGate& gate : round->gates) {
        const bool has_large_probe = !gate.derivatives.empty() && std::abs(gate.angle) < kNearZeroAngle;
        const double strength = has_large_probe ? kNearZeroProbe : std::abs(gate.angle);
        strength_sum += strength * static_cast<double>(gate.generator.size());
      }
      ++round_count;
    }
  }
  if (strength_sum == 0) return std::numeric_limits<double>::infinity();
  const double mode_strength = strength_sum / static_cast<double>(round_count * program.initial_basis->modes.size());
  return 1 / (std::sqrt(mode_strength) * order);
}

// Whether the group permutes the gates of each single round.
bool has_symmetric_rounds(const Program& program) {
  return std::ranges::none_of(program.steps, [](const GrowthStep& step) {
    return std::ranges::any_of(*step.operations,
                               [](const Operation& operation) { return std::get<Round>(operation).continues_group; });
  });
}

}  // namespace

bool choose_streamed_orbits(Program& program, double max_relative_time) {
  if (program.initial_basis->modes.size() > kMaxStreamedOrbitModeCount ||
      estimate_relative_time(program, kMaxSymmetryOrder) >= max_relative_time)
    return false;
  Program symmetric = program;
  find_symmetries(symmetric, LayerJoining::kForbidden);
  const uint32_t order = symmetric.symmetry.get_order();
  if (order < kMinStreamedOrbitOrder || !has_symmetric_rounds(symmetric) ||
      estimate_relative_time(symmetric, order) >= max_relative_time)
    return false;
  program = std::move(symmetric);
  return true;
}

}  // namespace paulimesh
