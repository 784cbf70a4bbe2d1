#pragma once

#include <array>
#include <atomic>
#include <complex>
#include <cstdint>
#include <span>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

// Computes Tr(rho F+ G) for sums F and G of Pauli strings in a product state rho, without visiting all pairs of terms.
// It eliminates one qubit after another: the Cholesky factor of that qubit's matrix <P Q> maps both sums to sums on the
// later qubits, in which terms merge. It is fastest if the qubits on which few terms act come first.
class ProductMoment {
 public:
  // A string has two bits for each qubit, with the values of Pauli. The first qubit has the highest bits of word 0.
  struct Term {
    const uint64_t* string = nullptr;
    std::complex<double> coefficient;
  };
  // In lexicographic order of the strings, which are distinct.
  using Sum = std::vector<Term>;

  // `cancelled` may be null.
  ProductMoment(std::span<const std::array<double, 3>> bloch_vectors, const std::atomic<bool>* cancelled);

  static size_t count_words(size_t qubit_count) { return (qubit_count + 31) / 32; }
  static void toggle_factor(size_t qubit, Pauli pauli, uint64_t* string) {
    string[qubit / 32] ^= static_cast<uint64_t>(pauli) << (62 - 2 * (qubit % 32));
  }

  // Returns the real part of Tr(rho F+ G).
  [[nodiscard]] double compute_moment(const Sum& first, const Sum& second) const;
  // Returns the real part of Tr(rho F).
  [[nodiscard]] double compute_mean(const Sum& sum) const;

 private:
  using Row = std::array<std::complex<double>, 4>;  // Indexed by Pauli.
  struct Qubit {
    std::array<Row, 4> moments{};    // [P][Q] is <P Q>.
    std::vector<Row> cholesky_rows;  // The first has the means.
  };

  // These ignore the qubits before `first_qubit`.
  [[nodiscard]] size_t find_first_factor(const uint64_t* string, size_t first_qubit) const;
  [[nodiscard]] std::strong_ordering compare_strings(const uint64_t* left, const uint64_t* right,
                                                     size_t first_qubit) const;
  [[nodiscard]] std::complex<double> compute_string_moment(const uint64_t* left, const uint64_t* right,
                                                           size_t first_qubit) const;
  [[nodiscard]] double sum_pair_moments(const Sum& first, const Sum& second, size_t first_qubit) const;
  // Replaces the Pauli on `qubit`, before which no term acts, by its entry of `row`.
  [[nodiscard]] Sum apply_row(const Sum& sum, size_t qubit, const Row& row) const;
  // The work is subtracted from `remaining_work`. If that becomes negative, the result is meaningless.
  [[nodiscard]] double eliminate_qubits(Sum first, Sum second, size_t first_qubit, double& remaining_work) const;

  std::vector<Qubit> qubits_;
  size_t word_count_;
  const std::atomic<bool>* cancelled_;
};

}  // namespace paulimesh
