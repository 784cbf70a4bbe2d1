#pragma once

#include <cstdint>
#include <span>

// The evolution of states that are stored as expectation values. Prepared states and the correction's references use
// it.
namespace paulimesh {

// Replaces the expectation value of each string P that anticommutes with `generator` by that of cos P + sin i G P.
// Bits 2k and 2k + 1 of an index of `values` are the X and Z parts on qubit k. Element 0 is not accessed.
void rotate_pauli_table(uint32_t generator, double cosine, double sine, std::span<double> values);

// Rotates the rows and columns `first` < `second` of an antisymmetric matrix with the indices from `begin` to `end`.
// `get_entry(row, column)` returns a reference to an entry above the diagonal; those of a row are contiguous.
template <typename EntryGetter>
void rotate_covariances(uint32_t begin, uint32_t end, uint32_t first, uint32_t second, double cosine, double sine,
                        const EntryGetter& get_entry) {
  const auto rotate_pair = [cosine](double signed_sine, double& first_value, double& second_value) {
    const double rotated_first = cosine * first_value + signed_sine * second_value;
    second_value = cosine * second_value - signed_sine * first_value;
    first_value = rotated_first;
  };
  for (uint32_t other = begin; other < first; ++other)
    rotate_pair(sine, get_entry(other, first), get_entry(other, second));
  for (uint32_t other = first + 1; other < second; ++other)
    rotate_pair(-sine, get_entry(first, other), get_entry(other, second));
  if (second + 1 == end) return;
  double* first_row = &get_entry(first, second + 1);
  double* second_row = &get_entry(second, second + 1);
  for (size_t index = 0; index < end - (second + 1); ++index) rotate_pair(sine, first_row[index], second_row[index]);
}

}  // namespace paulimesh
