#include "compiler/angle.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

constexpr double kQuarterTurnError = 6.123233995736766e-17;  // pi/2 - kQuarterTurn
constexpr double kMaxResidual = kQuarterTurn / 2;
constexpr double kRoundingTolerance = 1e-15;

double subtract_quarter_turns(double angle, double turn_count) {
  return std::fma(-turn_count, kQuarterTurn, angle) - turn_count * kQuarterTurnError;
}

}  // namespace

ReducedAngle reduce_angle(const Rotation& rotation, std::span<const double> parameter_values) {
  double angle = rotation.constant;
  for (const ParameterTerm& term : rotation.parameter_terms) angle += term.scale * parameter_values[term.parameter];
  if (!(std::abs(angle) <= kMaxAngleMagnitude)) {
    throw InvalidInput(fmt::format("circuit: the rotation about \"{}\" has angle {}; its magnitude must be at most {}",
                                   format_pauli(rotation.generator), angle, kMaxAngleMagnitude));
  }
  double turn_count = std::nearbyint(angle / kQuarterTurn);
  double residual = subtract_quarter_turns(angle, turn_count);
  if (std::abs(residual) > kMaxResidual + kRoundingTolerance) {  // The quotient of a large angle was inexact.
    turn_count += std::copysign(1.0, residual);
    residual = subtract_quarter_turns(angle, turn_count);
  }
  // A parameterised angle is a quarter turn only if it is the floating-point multiple of pi/2 itself.
  const bool may_round = rotation.parameter_terms.empty() || angle == turn_count * kQuarterTurn;
  if (may_round && std::abs(residual) <= kCliffordTolerance) residual = 0;
  return {static_cast<uint32_t>(static_cast<int64_t>(turn_count) & 3),
          std::clamp(residual, -kMaxResidual, kMaxResidual)};
}

}  // namespace paulimesh
