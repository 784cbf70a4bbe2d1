#pragma once

#include <cstddef>
#include <optional>

#include "compiler/program.h"

namespace paulimesh {

// The properties of a program's first repetition on which the speed of a RoundPath depends.
struct RoundProfile {
  size_t step_count = 0;
  size_t distinct_step_count = 0;
  size_t group_count = 0;  // Of the distinct steps.
  double max_angle = 0;
  double mean_angle = 0;
  // The sum over the gates of their round group's largest angle, over the sum of their own angles.
  double angle_spread = 1;
};

// Returns nothing unless the first repetition consists of round groups of at most kMaxGroupRoundCount rounds.
std::optional<RoundProfile> profile_rounds(const Program& program);

// Returns whether `cutoff` is so small against the observable that it asks for exact results.
bool is_negligible_cutoff(const Program& program, double cutoff);

}  // namespace paulimesh
