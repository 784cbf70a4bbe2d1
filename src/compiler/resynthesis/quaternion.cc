#include "compiler/resynthesis/quaternion.h"

#include <cmath>

#include "compiler/angle.h"

namespace paulimesh {

Quaternion Quaternion::make_rotation(Axis axis, double angle) {
  const ReducedAngle half = reduce_angle(angle / 2);
  const double square = half.residual * half.residual;
  double sine = 1;
  double cosine = 1;
  for (int order = 16; order >= 2 && square != 0; order -= 2) {
    sine = 1 - sine * (square / (order * (order + 1)));
    cosine = 1 - cosine * (square / (order * (order - 1)));
  }
  sine *= half.residual;
  const std::array turned_cosines = {cosine, -sine, -cosine, sine};
  Quaternion rotation{{turned_cosines[half.quarter_turns]}};
  rotation.components[1 + axis] = turned_cosines[(half.quarter_turns + 3) % 4];
  return rotation;
}

Quaternion Quaternion::get_normalized() const { return 1 / std::sqrt(compute_dot_product(*this)) * *this; }

Vector3 Quaternion::compute_preimage(Axis axis) const {
  Vector3 vector{};
  vector[axis] = 1;
  return get_conjugate().rotate_vector(vector);
}

Vector3 Quaternion::rotate_vector(const Vector3& vector) const {
  const auto [real, x, y, z] = (*this * Quaternion{{0, vector[0], vector[1], vector[2]}} * get_conjugate()).components;
  return {x, y, z};
}

double compute_polar_angle(double y, double x) {
  if (std::abs(y) > std::abs(x)) return std::copysign(kQuarterTurn - compute_polar_angle(x, std::abs(y)), y);
  if (x < 0) return std::copysign(2 * kQuarterTurn, y) - compute_polar_angle(y, -x);
  if (y == 0) return 0;
  // Two bisections leave a tangent below 0.2.
  double tangent = y / x;
  for (int bisection = 0; bisection < 2; ++bisection) tangent /= 1 + std::sqrt(1 + tangent * tangent);
  double series = 0;
  for (int order = 23; order >= 1; order -= 2) series = 1.0 / order - series * tangent * tangent;
  return 4 * tangent * series;
}

}  // namespace paulimesh
