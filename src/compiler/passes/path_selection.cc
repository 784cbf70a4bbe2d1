#include "compiler/passes/path_selection.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "compiler/passes/angle_grouping.h"
#include "compiler/round_profile.h"
#include "compiler/stored_layout/version_2_layout.h"
#include "compiler/streamed_orbits.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/path-selection.md has the measurements behind them.

// The time of orbit rounds without a symmetry, relative to single rounds. It rises with the angles, since streamed
// rounds are fastest if most terms branch.
struct OrbitRoundCost {
  double time_at_zero_angle;
  double time_per_radian;
};
constexpr OrbitRoundCost kFermionCost{0.55, 3.3};
constexpr OrbitRoundCost kSpinCost{1, 11};
// On few modes, streamed keys are shortest.
constexpr OrbitRoundCost kShortKeyCost{1.2, 14};
constexpr size_t kMaxShortKeyModeCount = 128;
// The choice must not depend on `repeat`, so a repetition with this few round groups is taken to be repeated.
constexpr size_t kMaxRepeatedGroupCount = 24;
constexpr size_t kMinCachedUseCount = 3;
constexpr double kUncachedTimeFactor = 2;
// Orbits change the order of commuting gates, and so what a limit on the Pauli weight removes. A smaller group saves
// too little time for that.
constexpr uint32_t kMinPauliLimitOrder = 4;

double estimate_orbit_round_time(const Program& program, const RoundProfile& profile) {
  const Basis& basis = *program.initial_basis;
  OrbitRoundCost cost = basis.algebra == Algebra::kMajorana ? kFermionCost : kSpinCost;
  if (basis.modes.size() <= kMaxShortKeyModeCount) cost = kShortKeyCost;
  const bool is_cached = profile.group_count <= kMaxRepeatedGroupCount ||
                         profile.step_count >= kMinCachedUseCount * profile.distinct_step_count;
  return (cost.time_at_zero_angle + cost.time_per_radian * profile.mean_angle) * (is_cached ? 1 : kUncachedTimeFactor) /
         program.symmetry.get_order();
}

// Estimates the time with orbits under a group of `order`, relative to that without orbits. Rounds with orbits are
// always streamed, so they pay for every term in every round, also if few terms branch.
double estimate_streamed_orbit_time(const Program& program, uint32_t order) {
  double strength_sum = 0;
  size_t round_count = 0;
  for (const GrowthStep& step : get_first_repetition(program)) {
    for (const Operation& operation : *step.operations) {
      const Round* round = std::get_if<Round>(&operation);
      if (round == nullptr || round->weight_basis) return std::numeric_limits<double>::infinity();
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

// Sets Program::symmetry and returns true if streamed rounds with orbits are expected to take less than
// `max_relative_time` of the time without orbits. `max_order` bounds the group order, which can save the search.
bool choose_streamed_orbits(Program& program, double max_relative_time, uint32_t max_order) {
  if (program.initial_basis->modes.size() > kMaxStreamedOrbitModeCount ||
      estimate_streamed_orbit_time(program, max_order) >= max_relative_time)
    return false;
  SymmetrySearch search = search_symmetries(program, LayerJoining::kForbidden);
  if (!search.program || search.get_order() < kMinStreamedOrbitOrder || !has_symmetric_rounds(*search.program) ||
      estimate_streamed_orbit_time(*search.program, search.get_order()) >= max_relative_time)
    return false;
  program = std::move(*search.program);
  return true;
}

// Returns false, and leaves `program` unchanged, if single rounds on the full operator are expected to be fastest.
bool choose_faster_path(Program& program, bool use_symmetry) {
  const size_t max_unsplit_round_count = program.arithmetic_version >= 8 ? SIZE_MAX : kMaxGroupRoundCount;
  if (program.gradient || program.truncation.branch_cutoff < program.truncation.cutoff ||
      !profile_rounds(program, max_unsplit_round_count))
    return use_symmetry && choose_streamed_orbits(program, 1, kMaxSymmetryOrder);
  SymmetrySearch search = use_symmetry ? search_orbit_round_symmetries(program) : SymmetrySearch{};
  const Program& grouped = search.program ? *search.program : program;
  const std::optional<RoundProfile> profile = profile_rounds(grouped, get_max_group_round_count(program));
  const bool suits_orbit_rounds = profile && (program.arithmetic_version < 5 || has_bounded_attenuation(grouped));
  const double relative_time = suits_orbit_rounds ? std::min(estimate_orbit_round_time(grouped, *profile), 1.0) : 1;
  // The group of streamed orbits is a subgroup. Its order does not bound their time in another basis, so arithmetic 3,
  // which lacked this bound, may have chosen them in spite of it.
  const bool bounds_order = search.is_complete && program.arithmetic_version >= 4;
  if (search.get_order() >= kMinStreamedOrbitOrder &&
      choose_streamed_orbits(program, relative_time, bounds_order ? search.get_order() : kMaxSymmetryOrder))
    return true;
  const WeightLimits& limits = program.truncation.limits;
  const bool has_pauli_limit = limits.max_weight || limits.max_xy_weight;
  if (relative_time >= 1 || (has_pauli_limit && search.get_order() < kMinPauliLimitOrder)) return false;
  if (search.program) program = std::move(*search.program);
  program.round_path = RoundPath::kOrbitRounds;
  if (program.arithmetic_version >= 8) split_rounds_by_angle(program);
  return true;
}

}  // namespace

void choose_round_path(Program& program, bool use_symmetry, size_t step_count) {
  program.has_noisy_gradient = program.gradient && std::ranges::any_of(get_first_repetition(program), has_noise_layer);
  if (program.truncation.max_term_count) {
    if (use_symmetry) find_symmetries(program, LayerJoining::kAllowed);
    program.steps.resize(step_count);
    return;
  }
  if (program.arithmetic_version == 2) choose_version_2_layout(program, use_symmetry);
  // The cutoff of a program with a tolerance is a placeholder.
  const bool is_exact = !program.accuracy && is_negligible_cutoff(program, program.truncation.cutoff);
  if (program.arithmetic_version >= (program.truncation.limits.has_limit() ? 8 : 3) && !is_exact) {
    const auto exact_variant = program.accuracy ? std::make_shared<Program>(program) : nullptr;
    if (exact_variant) exact_variant->steps.resize(step_count);
    if (choose_faster_path(program, use_symmetry)) program.exact_variant = exact_variant;
  }
  program.steps.resize(step_count);
}

Program scale_cutoffs(const Program& program, int exponent) {
  const double cutoff = std::ldexp(program.truncation.cutoff, exponent);
  const bool is_exact = program.exact_variant && is_negligible_cutoff(*program.exact_variant, cutoff);
  Program scaled = is_exact ? *program.exact_variant : program;
  scaled.accuracy.reset();
  scaled.exact_variant.reset();
  scaled.truncation.cutoff = cutoff;
  scaled.truncation.branch_cutoff = std::ldexp(program.truncation.branch_cutoff, exponent);
  return scaled;
}

std::optional<Program> make_budget_program(const Program& program) {
  const Program& original = program.exact_variant ? *program.exact_variant : program;
  // The further repetitions that would restrict the symmetry group are no longer known.
  if (!program.allows_term_budget || std::ranges::any_of(get_first_repetition(original), has_noise_layer) ||
      (program.use_symmetry && needs_further_repetition(original)))
    return std::nullopt;
  Program budget_program = original;
  budget_program.accuracy.reset();
  budget_program.truncation = {.limits = {}, .max_term_count = 1};
  choose_round_path(budget_program, program.use_symmetry, original.steps.size());
  return budget_program;
}

}  // namespace paulimesh
