#pragma once

#include <algorithm>

#include "compiler/program.h"

namespace paulimesh {

// The widest key of a streamed round has this many bits.
inline constexpr size_t kMaxStreamedOrbitModeCount = 640;

// A gate with a derivative and an angle below the first constant branches as if its sine were the second.
inline constexpr double kNearZeroAngle = 0x1p-7;
inline constexpr double kNearZeroProbe = 0x1p-3;
inline constexpr double kGenericProbe = 0x1p-5;

// Returns the typical probe of a gate with the absolute angle `angle`. The gate's derivative is resolved down to about
// cutoff / probe, and larger probes keep more terms. The probe is continuous, so no angle has a much worse resolution
// than its neighbors.
inline double get_probe_scale(double angle) {
  return std::max(kGenericProbe, kNearZeroProbe * kNearZeroAngle / std::max(angle, kNearZeroAngle));
}

// Whether the program stores orbits with RoundPath::kSingleRounds. Its symmetries then permute the gates of each round.
inline bool has_streamed_orbits(const Program& program) {
  return program.round_path == RoundPath::kSingleRounds && program.symmetry.get_order() > 1;
}

// This constant and kMaxStreamedOrbitModeCount belong to kArithmeticVersion.
inline constexpr uint32_t kMinStreamedOrbitOrder = 4;

}  // namespace paulimesh
