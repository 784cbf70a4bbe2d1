#pragma once

#include <array>
#include <cstdint>
#include <numeric>

// Uses only correctly rounded operations, so the results are identical on every machine.
namespace paulimesh {

using Axis = uint32_t;  // 0, 1 and 2 are X, Y and Z.
using Vector3 = std::array<double, 3>;

// The unit quaternion w + x i + y j + z k is the single-qubit gate w - i (x X + y Y + z Z).
struct Quaternion {
  std::array<double, 4> components{1, 0, 0, 0};

  // Returns 1, i, j or k.
  static Quaternion make_unit(uint32_t index) {
    Quaternion unit{{}};
    unit.components[index] = 1;
    return unit;
  }
  // Returns exp(-i angle P / 2) for the Pauli operator P of `axis`. `angle` is at most 1e15 in magnitude.
  static Quaternion make_rotation(Axis axis, double angle);

  [[nodiscard]] Quaternion get_conjugate() const {
    return {{components[0], -components[1], -components[2], -components[3]}};
  }
  [[nodiscard]] Quaternion get_normalized() const;
  [[nodiscard]] double compute_dot_product(const Quaternion& other) const {
    return std::inner_product(components.begin(), components.end(), other.components.begin(), 0.0);
  }
  // Returns the vector that this gate rotates to `axis`.
  [[nodiscard]] Vector3 compute_preimage(Axis axis) const;
  [[nodiscard]] Vector3 rotate_vector(const Vector3& vector) const;
  bool operator==(const Quaternion&) const = default;
};

inline Quaternion operator*(const Quaternion& left, const Quaternion& right) {
  const auto& [a, b, c, d] = left.components;
  const auto& [w, x, y, z] = right.components;
  return {{a * w - b * x - c * y - d * z, a * x + b * w + c * z - d * y, a * y - b * z + c * w + d * x,
           a * z + b * y - c * x + d * w}};
}

inline Quaternion operator*(double factor, Quaternion quaternion) {
  for (double& component : quaternion.components) component *= factor;
  return quaternion;
}

inline Quaternion operator+(Quaternion left, const Quaternion& right) {
  for (uint32_t index = 0; index < 4; ++index) left.components[index] += right.components[index];
  return left;
}

// Like std::atan2, whose last bit depends on the C library.
double compute_polar_angle(double y, double x);

}  // namespace paulimesh
