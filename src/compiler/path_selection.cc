#include "compiler/path_selection.h"

#include <algorithm>
#include <cmath>
#include <utility>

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

double estimate_orbit_round_time(const Program& program, const RoundProfile& profile) {
  const Basis& basis = *program.initial_basis;
  OrbitRoundCost cost = basis.algebra == Algebra::kMajorana ? kFermionCost : kSpinCost;
  if (basis.modes.size() <= kMaxShortKeyModeCount) cost = kShortKeyCost;
  const bool is_cached = profile.group_count <= kMaxRepeatedGroupCount ||
                         profile.step_count >= kMinCachedUseCount * profile.distinct_step_count;
  return (cost.time_at_zero_angle + cost.time_per_radian * profile.mean_angle) * (is_cached ? 1 : kUncachedTimeFactor) /
         program.symmetry.get_order();
}

// Returns false, and leaves `program` unchanged, if single rounds on the full operator are expected to be fastest.
bool choose_faster_path(Program& program, bool use_symmetry) {
  if (program.gradient || program.truncation.branch_cutoff < program.truncation.cutoff || !profile_rounds(program))
    return use_symmetry && choose_streamed_orbits(program, 1);
  Program grouped = program;
  grouped.round_path = RoundPath::kOrbitRounds;
  if (use_symmetry) find_symmetries(grouped);
  const std::optional<RoundProfile> profile = profile_rounds(grouped);
  const double relative_time = profile ? std::min(estimate_orbit_round_time(grouped, *profile), 1.0) : 1;
  // The group of streamed orbits is a subgroup.
  if (grouped.symmetry.get_order() >= kMinStreamedOrbitOrder && choose_streamed_orbits(program, relative_time))
    return true;
  if (relative_time < 1) program = std::move(grouped);
  return relative_time < 1;
}

}  // namespace

void choose_round_path(Program& program, bool use_symmetry) {
  if (program.arithmetic_version == 1) return;
  if (program.arithmetic_version == 2) return choose_version_2_layout(program, use_symmetry);
  if (program.truncation.limits.has_limit()) return;
  // The cutoff of a program with a tolerance is a placeholder.
  if (!program.accuracy && is_negligible_cutoff(program, program.truncation.cutoff)) return;
  auto exact_variant = program.accuracy ? std::make_shared<const Program>(program) : nullptr;
  if (choose_faster_path(program, use_symmetry)) program.exact_variant = std::move(exact_variant);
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

}  // namespace paulimesh
