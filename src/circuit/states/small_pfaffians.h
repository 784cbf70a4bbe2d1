#pragma once

#include <array>
#include <cstddef>

// Expansions without divisions or branches. At these sizes they take fewer operations than an elimination.
namespace paulimesh {

// `entries` is a matrix of at most 4 rows, stored by rows.
template <size_t kSize, typename Scalar>
Scalar expand_determinant(const std::array<Scalar, kSize * kSize>& entries) {
  const auto expand_minor = [&](size_t row, size_t left, size_t right) {
    return entries[row * kSize + left] * entries[(row + 1) * kSize + right] -
           entries[row * kSize + right] * entries[(row + 1) * kSize + left];
  };
  if constexpr (kSize == 2) {
    return expand_minor(0, 0, 1);
  } else if constexpr (kSize == 3) {
    return entries[0] * expand_minor(1, 1, 2) - entries[1] * expand_minor(1, 0, 2) + entries[2] * expand_minor(1, 0, 1);
  } else {
    static_assert(kSize == 4);
    return expand_minor(0, 0, 1) * expand_minor(2, 2, 3) - expand_minor(0, 0, 2) * expand_minor(2, 1, 3) +
           expand_minor(0, 0, 3) * expand_minor(2, 1, 2) + expand_minor(0, 1, 2) * expand_minor(2, 0, 3) -
           expand_minor(0, 1, 3) * expand_minor(2, 0, 2) + expand_minor(0, 2, 3) * expand_minor(2, 0, 1);
  }
}

// `entries` are those above the diagonal of an antisymmetric matrix of 4 or 6 rows, stored by rows.
template <size_t kSize, typename Scalar>
Scalar expand_pfaffian(const std::array<Scalar, kSize*(kSize - 1) / 2>& entries) {
  const auto get_entry = [&](size_t row, size_t column) {
    return entries[row * (2 * kSize - row - 3) / 2 + column - 1];
  };
  const auto expand_minor = [&](size_t first, size_t second, size_t third, size_t fourth) {
    return get_entry(first, second) * get_entry(third, fourth) - get_entry(first, third) * get_entry(second, fourth) +
           get_entry(first, fourth) * get_entry(second, third);
  };
  if constexpr (kSize == 4) {
    return expand_minor(0, 1, 2, 3);
  } else {
    static_assert(kSize == 6);
    return entries[0] * expand_minor(2, 3, 4, 5) - entries[1] * expand_minor(1, 3, 4, 5) +
           entries[2] * expand_minor(1, 2, 4, 5) - entries[3] * expand_minor(1, 2, 3, 5) +
           entries[4] * expand_minor(1, 2, 3, 4);
  }
}

}  // namespace paulimesh
