#pragma once

#include <span>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// constant + the sum of scale x value over `terms`, whose parameters are distinct and in ascending order.
struct LinearExpression {
  double constant = 0;
  std::vector<ParameterTerm> terms;

  LinearExpression(double value = 0) : constant(value) {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] bool is_zero() const { return constant == 0 && terms.empty(); }
  // Without `parameter_values`, all parameters are 0.
  [[nodiscard]] double compute_value(std::span<const double> parameter_values) const;
};

LinearExpression operator*(LinearExpression expression, double factor);
LinearExpression operator+(const LinearExpression& left, const LinearExpression& right);
LinearExpression operator-(const LinearExpression& left, const LinearExpression& right);

// Appends exp(-i angle generator / 2) to `gate`, unless it is a global phase. `generator` may be in any qubit order.
void append_rotation(SparsePauli generator, LinearExpression angle, UnitaryGate& gate);

}  // namespace paulimesh
