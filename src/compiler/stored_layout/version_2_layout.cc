#include "compiler/stored_layout/version_2_layout.h"

#include <cmath>
#include <utility>

#include "compiler/round_profile.h"
#include "compiler/stored_layout/angle_splitting.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

// These constants belong to arithmetic version 2.
constexpr double kMaxAngle = 0.26;
constexpr size_t kMaxRepeatedGroupCount = 12;
constexpr double kCachedTime = 0.7;
constexpr double kUncachedTime = 4.5;

bool has_small_angles(const Program& program) {
  const std::optional<RoundProfile> profile = profile_rounds(program);
  return profile && profile->max_angle <= kMaxAngle;
}

double estimate_relative_time(const RoundProfile& profile, uint32_t order) {
  const bool repeats_steps = profile.step_count >= 3 * profile.distinct_step_count;
  const bool is_cached = profile.group_count <= (repeats_steps ? 2 : 1) * kMaxRepeatedGroupCount;
  return profile.angle_spread * std::sqrt(profile.angle_spread) * (is_cached ? kCachedTime : kUncachedTime) / order;
}

}  // namespace

void choose_version_2_layout(Program& program, bool use_symmetry) {
  const Truncation& truncation = program.truncation;
  if (program.gradient || truncation.limits.has_limit() || is_negligible_cutoff(program, truncation.cutoff) ||
      truncation.branch_cutoff < truncation.cutoff)
    return;
  std::optional<Program> grouped = has_small_angles(program) ? program : split_leading_rotations(program, kMaxAngle);
  if (!grouped || !has_small_angles(*grouped)) return;
  grouped->round_path = RoundPath::kOrbitRounds;
  if (use_symmetry) find_symmetries(*grouped);
  const std::optional<RoundProfile> profile = profile_rounds(*grouped);
  if (profile && estimate_relative_time(*profile, grouped->symmetry.get_order()) < 1) program = std::move(*grouped);
}

}  // namespace paulimesh
