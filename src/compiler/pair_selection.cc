#include "compiler/pair_selection.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle_splitting.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/round-groups.md has the measurements behind them.

// With larger angles, coefficients change too much within a round group for a selection from its start.
constexpr double kMaxAngle = 0.26;
// Relative to the observable's largest coefficient. Smaller cutoffs ask for exact results.
constexpr double kMinCutoff = 1e-13;

bool has_small_rotations(const std::vector<Operation>& operations) {
  size_t group_round_count = 0;
  for (const Operation& operation : operations) {
    if (std::holds_alternative<BasisChange>(operation)) continue;
    const Round* round = std::get_if<Round>(&operation);
    if (round == nullptr || ++group_round_count > kMaxGroupRoundCount) return false;
    if (!round->continues_group) group_round_count = 0;
    if (std::ranges::any_of(round->gates, [](const CompiledGate& gate) { return std::abs(gate.angle) > kMaxAngle; }))
      return false;
  }
  return true;
}

bool suits_round_groups(const Program& program) {
  double max_coefficient = 0;
  for (const CompiledTerm& term : program.observable)
    max_coefficient = std::max(max_coefficient, std::abs(term.coefficient));
  const Truncation& truncation = program.truncation;
  if (program.arithmetic_version < 2 || program.gradient || truncation.limits.has_limit() ||
      truncation.cutoff <= kMinCutoff * max_coefficient || truncation.branch_cutoff < truncation.cutoff)
    return false;
  for (const GrowthStep& step : program.steps) {
    if (!has_small_rotations(*step.operations)) return false;
    if (step.ends_repetition) break;
  }
  return true;
}

}  // namespace

void choose_pair_selection(Program& program, bool use_symmetry) {
  if (!suits_round_groups(program)) {
    std::optional<Program> split_program = split_leading_rotations(program, kMaxAngle);
    if (!split_program || !suits_round_groups(*split_program)) return;
    program = std::move(*split_program);
  }
  program.pair_selection = PairSelection::kPerRoundGroup;
  if (use_symmetry) find_symmetries(program);
}

}  // namespace paulimesh
