#pragma once

#include <algorithm>
#include <cmath>
#include <complex>
#include <cstddef>
#include <limits>
#include <utility>

namespace paulimesh {

// These avoid the C library, whose results for complex numbers depend on the machine.
inline double get_pivot_size(double value) { return std::abs(value); }
inline double get_pivot_size(std::complex<double> value) {
  return value.real() * value.real() + value.imag() * value.imag();
}
inline double invert_pivot(double value) { return 1 / value; }
inline std::complex<double> invert_pivot(std::complex<double> value) {
  return std::conj(value) * (1 / get_pivot_size(value));
}

// Eliminates two rows at a time, with pivoting. `matrix` is antisymmetric and stored by rows. Only the entries above
// its diagonal are read, and they are overwritten.
template <typename Scalar>
Scalar compute_pfaffian(Scalar* matrix, size_t size) {
  Scalar pfaffian = 1;
  for (size_t first = 0; first < size; first += 2) {
    Scalar* const first_row = &matrix[first * size];
    Scalar* const second_row = first_row + size;
    const size_t second = first + 1;
    size_t pivot = second;
    double pivot_size = get_pivot_size(first_row[second]);
    for (size_t column = second + 1; column < size; ++column) {
      const double column_size = get_pivot_size(first_row[column]);
      if (column_size > pivot_size) pivot = column;
      pivot_size = std::max(pivot_size, column_size);
    }
    if (pivot_size < std::numeric_limits<double>::min()) return 0;
    if (pivot != second) {
      std::swap(first_row[second], first_row[pivot]);
      for (size_t row = second + 1; row < pivot; ++row)
        second_row[row] = -std::exchange(matrix[row * size + pivot], -second_row[row]);
      second_row[pivot] = -second_row[pivot];
      std::swap_ranges(second_row + pivot + 1, second_row + size, &matrix[pivot * size + pivot + 1]);
      pfaffian = -pfaffian;
    }
    pfaffian *= first_row[second];
    const Scalar inverse = invert_pivot(first_row[second]);
    for (size_t row = second + 1; row + 1 < size; ++row) {
      const Scalar first_factor = second_row[row] * inverse;
      const Scalar second_factor = first_row[row] * inverse;
      for (size_t column = row + 1; column < size; ++column) {
        matrix[row * size + column] += first_factor * first_row[column] - second_factor * second_row[column];
      }
    }
  }
  return pfaffian;
}

}  // namespace paulimesh
