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

// Returns the most rounds of a group for RoundPath::kOrbitRounds. Under a weight limit, each gate takes two numbers of
// a FrameTable.
inline size_t get_max_group_round_count(const Program& program) {
  return program.truncation.limits.has_limit() ? kMaxGroupRoundCount / 2 : kMaxGroupRoundCount;
}

// Returns nothing unless the first repetition consists of round groups of at most `max_round_count` rounds and, from
// arithmetic 8 on, of noise layers.
std::optional<RoundProfile> profile_rounds(const Program& program, size_t max_round_count = kMaxGroupRoundCount);

// Limits on the attenuation, -log2 of a product of cosines, that orbit rounds can defer. They belong to
// kArithmeticVersion. The first is for all gates of a round group, whose product must not underflow. The second is for
// the difference between the two strings of a pair, whose ratio has an absolute precision. It applies once to the
// group's earlier rounds and once to the earlier groups.
inline constexpr uint32_t kMaxGroupAttenuation = 300;
inline constexpr uint32_t kMaxNeighborAttenuation = 4;

// Returns whether each round group is within those limits. profile_rounds must accept `program`.
bool has_bounded_attenuation(const Program& program);

// Returns whether `cutoff` is so small against the observable that it asks for exact results.
bool is_negligible_cutoff(const Program& program, double cutoff);

}  // namespace paulimesh
