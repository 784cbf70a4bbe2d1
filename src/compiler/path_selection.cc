#include "compiler/path_selection.h"

#include <cmath>
#include <utility>

#include "compiler/round_profile.h"
#include "compiler/stored_layout/version_2_layout.h"
#include "compiler/streamed_orbits.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/path-selection.md has the measurements behind them.

// From this order on, orbits gain at any angle and with any number of groups.
constexpr uint32_t kMinProfitableOrder = 4;
// Below that order only the cache gains, and only if few terms branch, the same ones in each step.
constexpr double kMaxCachedAngle = 0.26;
constexpr double kMaxCachedAngleSpread = 1.25;
// The choice must not depend on `repeat`, so a repetition with few groups is taken to be repeated.
constexpr size_t kMaxCachedGroupCount = 12;

bool gains_from_cache(const Program& program, const RoundProfile& profile) {
  return program.initial_basis->algebra == Algebra::kMajorana && profile.max_angle <= kMaxCachedAngle &&
         profile.angle_spread <= kMaxCachedAngleSpread * program.symmetry.get_order() &&
         profile.group_count <= kMaxCachedGroupCount * program.symmetry.get_order();
}

bool choose_orbit_rounds(Program& program, bool use_symmetry) {
  if (program.gradient || program.truncation.branch_cutoff < program.truncation.cutoff || !profile_rounds(program))
    return false;
  Program grouped = program;
  grouped.round_path = RoundPath::kOrbitRounds;
  if (use_symmetry) find_symmetries(grouped);
  const std::optional<RoundProfile> profile = profile_rounds(grouped);
  if (!profile || (grouped.symmetry.get_order() < kMinProfitableOrder && !gains_from_cache(grouped, *profile)))
    return false;
  program = std::move(grouped);
  return true;
}

}  // namespace

void choose_round_path(Program& program, bool use_symmetry) {
  if (program.arithmetic_version == 1) return;
  if (program.arithmetic_version == 2) return choose_version_2_layout(program, use_symmetry);
  if (program.truncation.limits.has_limit()) return;
  // The cutoff of a program with a tolerance is a placeholder.
  if (!program.accuracy && is_negligible_cutoff(program, program.truncation.cutoff)) return;
  auto exact_variant = program.accuracy ? std::make_shared<const Program>(program) : nullptr;
  if (choose_orbit_rounds(program, use_symmetry) || (use_symmetry && choose_streamed_orbits(program)))
    program.exact_variant = std::move(exact_variant);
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
