#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace paulimesh {

inline constexpr uint32_t kCoefficientColumn = 0;
inline constexpr uint32_t kTangentColumn = 1;  // The derivative along a pseudorandom direction; keeps terms stored.
inline constexpr uint32_t kAdjointColumn = 2;
inline constexpr uint32_t kMaxColumnCount = 3;

// The values that each term of an operator has: its coefficient and, for a gradient, a tangent and an adjoint.
struct ColumnLayout {
  bool has_gradient = false;

  [[nodiscard]] constexpr uint32_t get_column_count() const { return has_gradient ? kMaxColumnCount : 1; }
  // The magnitude that the truncation rule tests.
  [[nodiscard]] double get_magnitude(const double* columns) const {
    const double coefficient = std::abs(columns[kCoefficientColumn]);
    return has_gradient ? std::max(coefficient, std::abs(columns[kTangentColumn])) : coefficient;
  }
};

inline constexpr ColumnLayout kValueLayout{.has_gradient = false};
inline constexpr ColumnLayout kGradientLayout{.has_gradient = true};

}  // namespace paulimesh
