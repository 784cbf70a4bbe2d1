#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "circuit/model/linear_expression.h"

namespace paulimesh {

// Beyond this magnitude, adjacent doubles are over 0.1 rad apart.
inline constexpr double kMaxAngleMagnitude = 1e15;

std::string describe_excessive_angle(const Rotation& rotation, double angle);

// Checks the angles of rotations at all parameter points of a job, which must outlive it.
class AngleChecker {
 public:
  explicit AngleChecker(const std::vector<std::vector<double>>& parameter_points);

  // Returns a message if an angle of `gate` exceeds kMaxAngleMagnitude.
  std::optional<std::string> find_error(const UnitaryGate& gate);
  std::optional<std::string> find_error(const Circuit& circuit);
  // Returns a lower and an upper bound of `expression` at the parameter points. For one point, they are its value.
  [[nodiscard]] std::pair<double, double> compute_bounds(const LinearExpression& expression) const;

 private:
  const std::vector<std::vector<double>>* parameter_points_;
  std::vector<std::pair<double, double>> parameter_bounds_;  // [parameter]: the minimum and maximum
  uint64_t evaluated_term_count_ = 0;
};

}  // namespace paulimesh
