#include "compiler/path_selection.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <unordered_set>
#include <utility>

#include "compiler/angle_splitting.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/round-groups.md has the measurements behind them.

// With larger angles, coefficients change too much within a round group for a selection from its start.
constexpr double kMaxAngle = 0.26;
// From this order on, a single worker gains from orbits at any angle and with any number of groups.
constexpr uint32_t kMinProfitableOrder = 4;
// Relative to the observable's largest coefficient. Smaller cutoffs ask for exact results.
constexpr double kMinCutoff = 1e-13;
// The choice must not depend on `repeat`, so a repetition with few groups is taken to be repeated.
constexpr size_t kMaxRepeatedGroupCount = 12;
// The time of a pair, relative to that of a branch in a round of single gates.
constexpr double kCachedTime = 0.7;
constexpr double kUncachedTime = 4.5;

bool has_small_rotations(const std::vector<Operation>& operations, double max_angle) {
  size_t group_round_count = 0;
  for (const Operation& operation : operations) {
    if (std::holds_alternative<BasisChange>(operation)) continue;
    const Round* round = std::get_if<Round>(&operation);
    if (round == nullptr || ++group_round_count > kMaxGroupRoundCount) return false;
    if (!round->continues_group) group_round_count = 0;
    if (std::ranges::any_of(round->gates, [&](const CompiledGate& gate) { return std::abs(gate.angle) > max_angle; }))
      return false;
  }
  return true;
}

bool suits_round_groups(const Program& program, double max_angle) {
  double max_coefficient = 0;
  for (const CompiledTerm& term : program.observable)
    max_coefficient = std::max(max_coefficient, std::abs(term.coefficient));
  const Truncation& truncation = program.truncation;
  if (program.arithmetic_version < 2 || program.gradient || truncation.limits.has_limit() ||
      truncation.cutoff <= kMinCutoff * max_coefficient || truncation.branch_cutoff < truncation.cutoff)
    return false;
  for (const GrowthStep& step : program.steps) {
    if (!has_small_rotations(*step.operations, max_angle)) return false;
    if (step.ends_repetition) break;
  }
  return true;
}

// Estimates the time of a run with round groups, relative to one with rounds of single gates.
double estimate_relative_time(const Program& program) {
  std::unordered_set<const void*> visited_lists;
  size_t group_count = 0;
  size_t step_count = 0;
  // The pairs of all gates of a group are listed once its strongest gate can select one.
  double listed_strength = 0;
  double selected_strength = 0;
  for (const GrowthStep& step : program.steps) {
    double max_angle = 0;
    size_t gate_count = 0;
    ++step_count;
    const bool is_new = visited_lists.insert(step.operations.get()).second;
    for (const Operation& operation : std::span(*step.operations).first(is_new ? step.operations->size() : 0)) {
      const Round* round = std::get_if<Round>(&operation);
      if (round == nullptr) return std::numeric_limits<double>::infinity();  // A basis change discards the cache.
      for (const CompiledGate& gate : round->gates) {
        max_angle = std::max(max_angle, std::abs(gate.angle));
        selected_strength += std::abs(gate.angle);
      }
      gate_count += round->gates.size();
      if (round->continues_group) continue;
      listed_strength += std::exchange(max_angle, 0) * static_cast<double>(std::exchange(gate_count, 0));
      ++group_count;
    }
    if (step.ends_repetition) break;
  }
  if (group_count == 0) return std::numeric_limits<double>::infinity();
  const double excess = listed_strength / selected_strength;
  const bool is_cached = group_count <= kMaxRepeatedGroupCount ||
                         (group_count <= 2 * kMaxRepeatedGroupCount && step_count >= 3 * visited_lists.size());
  return excess * std::sqrt(excess) * (is_cached ? kCachedTime : kUncachedTime) / program.symmetry.get_order();
}

}  // namespace

void choose_round_path(Program& program, bool use_symmetry) {
  if (!suits_round_groups(program, std::numeric_limits<double>::infinity())) return;
  std::optional<Program> grouped =
      suits_round_groups(program, kMaxAngle) ? program : split_leading_rotations(program, kMaxAngle);
  const bool has_small_angles = grouped && suits_round_groups(*grouped, kMaxAngle);
  if (!has_small_angles) grouped = program;
  grouped->round_path = RoundPath::kOrbitRounds;
  if (use_symmetry) find_symmetries(*grouped);
  if (grouped->symmetry.get_order() >= kMinProfitableOrder ||
      (has_small_angles && estimate_relative_time(*grouped) < 1))
    program = std::move(*grouped);
}

}  // namespace paulimesh
