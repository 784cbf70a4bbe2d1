#pragma once

#include <cstdint>
#include <numbers>
#include <span>

#include "circuit/model/angle_limit.h"
#include "circuit/model/linear_expression.h"
#include "circuit/model/named_gates.h"

namespace paulimesh::qasm {

inline constexpr double kFullTurn = 2 * std::numbers::pi;

// An angle that depends on inputs stays linear in them, and holds its reduction modulo 2 pi as terms of
// pseudo-parameters. This one has the value 2 pi. Each of the others is a multiple of 2 pi that differs between the
// parameter points.
inline constexpr uint32_t kFullTurnParameter = UINT32_MAX;

class AngleReducer {
 public:
  // `angle_checker` has the job's parameter points.
  explicit AngleReducer(const AngleChecker& angle_checker) : angle_checker_(&angle_checker) {}

  // The result is congruent to `angle`, and in [0, 2 pi) at each parameter point.
  LinearExpression reduce_angle(LinearExpression angle);

 private:
  const AngleChecker* angle_checker_;
  uint32_t pseudo_parameter_count_ = 0;
};

// Removes the whole turns from the angles in which the matrix of `gate` has the period 2 pi, unlike its rotations.
void remove_phase_turns(const NamedGate& gate, std::span<LinearExpression> angles);

// Replaces the pseudo-parameters in `gate`, which no modifier may be applied to afterwards. Throws InputValueRequired
// if the reduction changes a rotation differently at different parameter points.
void resolve_angle_reductions(UnitaryGate& gate);

}  // namespace paulimesh::qasm
