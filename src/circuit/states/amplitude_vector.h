#pragma once

#include <complex>
#include <cstdint>
#include <vector>

#include "circuit/states/state_preparation.h"

namespace paulimesh {

// Whether the vector has length 1, up to rounding.
bool is_pure_state(const BlochVector& vector);

// A pure state of a few qubits. Bits 2k and 2k + 1 of a string are the X and Z parts on qubit k.
class AmplitudeVector {
 public:
  // Appends a qubit in a pure state.
  void add_qubit(const BlochVector& vector);
  // Applies exp(-i angle generator / 2).
  void apply_rotation(uint32_t generator, double angle);

  // Requires at least 4 qubits.
  [[nodiscard]] double compute_expectation(uint32_t string) const;
  // Returns the magnitude of the expectation value of each string.
  [[nodiscard]] std::vector<double> compute_magnitude_table() const;
  [[nodiscard]] uint64_t get_byte_count() const { return amplitudes_.size() * sizeof(amplitudes_[0]); }

 private:
  std::vector<std::complex<double>> amplitudes_ = {1};
};

}  // namespace paulimesh
