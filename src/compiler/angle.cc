#include "compiler/angle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace paulimesh {
namespace {

constexpr double kQuarterTurnError = 6.123233995736766e-17;  // pi/2 - kQuarterTurn
constexpr double kMaxResidual = kQuarterTurn / 2;
constexpr double kRoundingTolerance = 1e-15;

double subtract_quarter_turns(double angle, double turn_count) {
  return std::fma(-turn_count, kQuarterTurn, angle) - turn_count * kQuarterTurnError;
}

// Returns the nearest number of quarter turns and the remainder.
std::pair<double, double> divide_by_quarter_turn(double angle) {
  double turn_count = std::nearbyint(angle / kQuarterTurn);
  double residual = subtract_quarter_turns(angle, turn_count);
  if (std::abs(residual) > kMaxResidual + kRoundingTolerance) {  // The quotient of a large angle was inexact.
    turn_count += std::copysign(1.0, residual);
    residual = subtract_quarter_turns(angle, turn_count);
  }
  return {turn_count, residual};
}

ReducedAngle make_reduced_angle(double turn_count, double residual) {
  return {static_cast<uint32_t>(static_cast<int64_t>(turn_count) & 3),
          std::clamp(residual, -kMaxResidual, kMaxResidual)};
}

}  // namespace

ReducedAngle reduce_angle(const Rotation& rotation, std::span<const double> parameter_values) {
  double angle = rotation.constant;
  for (const ParameterTerm& term : rotation.parameter_terms) angle += term.scale * parameter_values[term.parameter];
  // These two cases cover most gates, and need no division.
  if (std::abs(angle) == kQuarterTurn) return {angle > 0 ? 1U : 3U, 0};
  if (std::abs(angle) > kCliffordTolerance && std::abs(angle) <= kMaxResidual) return {0, angle};
  if (!(std::abs(angle) <= kMaxAngleMagnitude)) {
    throw InvalidInput("circuit: " + describe_excessive_angle(rotation, angle));
  }
  const auto [turn_count, residual] = divide_by_quarter_turn(angle);
  // A parameterised angle is a quarter turn only if it is the floating-point multiple of pi/2 itself.
  const bool may_round = rotation.parameter_terms.empty() || angle == turn_count * kQuarterTurn;
  return make_reduced_angle(turn_count, may_round && std::abs(residual) <= kCliffordTolerance ? 0 : residual);
}

ReducedAngle reduce_angle(double angle) {
  const auto [turn_count, residual] = divide_by_quarter_turn(angle);
  return make_reduced_angle(turn_count, residual);
}

}  // namespace paulimesh
