#pragma once

#include <cstdint>
#include <numbers>
#include <span>

#include "circuit/model/angle_limit.h"
#include "circuit/model/job.h"

namespace paulimesh {

inline constexpr double kQuarterTurn = std::numbers::pi / 2;
// A constant angle this close to a quarter turn is a Clifford gate.
inline constexpr double kCliffordTolerance = 1e-14;

// angle = quarter_turns x pi/2 + residual, modulo 2 pi.
struct ReducedAngle {
  uint32_t quarter_turns = 0;  // In [0, 3].
  double residual = 0;         // In [-pi/4, pi/4].
};

// Uses only correctly rounded operations, so the result is identical on every machine. Throws InvalidInput.
ReducedAngle reduce_angle(const Rotation& rotation, std::span<const double> parameter_values);

// Never rounds the residual to 0. `angle` is at most kMaxAngleMagnitude in magnitude.
ReducedAngle reduce_angle(double angle);

// Returns false for a Clifford rotation. A parameterised rotation keeps its round at residual 0, so that the gate order
// is the same with and without a gradient.
inline bool needs_instruction(const Rotation& rotation, const ReducedAngle& angle) {
  return angle.residual != 0 || !rotation.parameter_terms.empty();
}

}  // namespace paulimesh
