#include "engine/correlators/product_moment.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/cancellation.h"

namespace paulimesh {
namespace {

// A smaller pivot is the rounding residue of a pure state.
constexpr double kMinCholeskyPivot = 1e-14;
// Sums with at most this many pairs for each of their terms are multiplied directly.
constexpr double kMaxDirectPairsPerTerm = 4;
constexpr uint64_t kLowPauliBits = 0x5555555555555555;

// The operator of std::complex also handles infinities, in a function call.
std::complex<double> multiply_finite(std::complex<double> left, std::complex<double> right) {
  return {left.real() * right.real() - left.imag() * right.imag(),
          left.real() * right.imag() + left.imag() * right.real()};
}

size_t get_pauli_index(const uint64_t* string, size_t qubit) {
  return string[qubit / 32] >> (62 - 2 * (qubit % 32)) & 3;
}

// Returns the bits of `word` that belong to `first_qubit` or a later one. `word` is at least that qubit's word.
uint64_t get_later_qubit_bits(size_t word, size_t first_qubit) {
  return word == first_qubit / 32 ? UINT64_MAX >> 2 * (first_qubit % 32) : UINT64_MAX;
}

}  // namespace

ProductMoment::ProductMoment(std::span<const std::array<double, 3>> bloch_vectors, const std::atomic<bool>* cancelled)
    : word_count_(count_words(bloch_vectors.size())), cancelled_(cancelled) {
  for (const auto& [x, y, z] : bloch_vectors) {
    Qubit& qubit = qubits_.emplace_back();
    // In the order I, X, Z, Y.
    qubit.moments = {Row{1, x, z, y}, Row{x, 1, {0, -y}, {0, z}}, Row{z, {0, y}, 1, {0, -x}},
                     Row{y, {0, -z}, {0, x}, 1}};
    std::array<Row, 4> remainder = qubit.moments;
    for (size_t pivot = 0; remainder[pivot][pivot].real() > kMinCholeskyPivot;) {
      Row row = remainder[pivot];
      for (std::complex<double>& entry : row) entry /= std::sqrt(remainder[pivot][pivot].real());
      qubit.cholesky_rows.push_back(row);
      for (size_t left = 0; left < 4; ++left) {
        for (size_t right = 0; right < 4; ++right)
          remainder[left][right] -= multiply_finite(std::conj(row[left]), row[right]);
      }
      for (size_t index = 0; index < 4; ++index) {
        if (remainder[index][index].real() > remainder[pivot][pivot].real()) pivot = index;
      }
    }
  }
}

size_t ProductMoment::find_first_factor(const uint64_t* string, size_t first_qubit) const {
  for (size_t word = first_qubit / 32; word < word_count_; ++word) {
    if (const uint64_t bits = string[word] & get_later_qubit_bits(word, first_qubit); bits != 0)
      return 32 * word + std::countl_zero(bits) / 2;
  }
  return qubits_.size();
}

std::strong_ordering ProductMoment::compare_strings(const uint64_t* left, const uint64_t* right,
                                                    size_t first_qubit) const {
  for (size_t word = first_qubit / 32; word < word_count_; ++word) {
    const uint64_t bits = get_later_qubit_bits(word, first_qubit);
    if (((left[word] ^ right[word]) & bits) != 0) return (left[word] & bits) <=> (right[word] & bits);
  }
  return std::strong_ordering::equal;
}

std::complex<double> ProductMoment::compute_string_moment(const uint64_t* left, const uint64_t* right,
                                                          size_t first_qubit) const {
  std::complex<double> moment = 1;
  for (size_t word = first_qubit / 32; word < word_count_; ++word) {
    const uint64_t difference = (left[word] ^ right[word]) & get_later_qubit_bits(word, first_qubit);
    for (uint64_t bits = (difference | difference >> 1) & kLowPauliBits; bits != 0; bits &= bits - 1) {
      const int shift = std::countr_zero(bits);
      const Qubit& qubit = qubits_[32 * word + 31 - shift / 2];
      moment = multiply_finite(moment, qubit.moments[left[word] >> shift & 3][right[word] >> shift & 3]);
    }
  }
  return moment;
}

double ProductMoment::sum_pair_moments(const Sum& first, const Sum& second, size_t first_qubit) const {
  double moment = 0;
  for (const Term& left : first) {
    check_cancellation(cancelled_);
    std::complex<double> sum;
    for (const Term& right : second)
      sum += multiply_finite(right.coefficient, compute_string_moment(left.string, right.string, first_qubit));
    moment += multiply_finite(std::conj(left.coefficient), sum).real();
  }
  return moment;
}

ProductMoment::Sum ProductMoment::apply_row(const Sum& sum, size_t qubit, const Row& row) const {
  Sum result;
  auto begin = sum.begin();
  for (size_t pauli = 0; pauli < 4; ++pauli) {
    const auto end = std::partition_point(
        begin, sum.end(), [&](const Term& term) { return get_pauli_index(term.string, qubit) <= pauli; });
    if (begin != end && row[pauli] != 0.0) {
      Sum merged;
      merged.reserve(result.size() + (end - begin));
      auto previous = result.begin();
      for (const Term& term : std::span(begin, end)) {
        std::complex<double> coefficient = multiply_finite(row[pauli], term.coefficient);
        for (; previous != result.end(); ++previous) {
          const std::strong_ordering order = compare_strings(previous->string, term.string, qubit + 1);
          if (std::is_gt(order)) break;
          if (std::is_lt(order)) {
            merged.push_back(*previous);
          } else {
            coefficient += previous->coefficient;
          }
        }
        merged.push_back({term.string, coefficient});
      }
      merged.insert(merged.end(), previous, result.end());
      result = std::move(merged);
    }
    begin = end;
  }
  return result;
}

double ProductMoment::eliminate_qubits(Sum first, Sum second, size_t first_qubit, double& remaining_work) const {
  double moment = 0;
  while (!first.empty() && !second.empty() && remaining_work >= 0) {
    check_cancellation(cancelled_);
    const auto term_count = static_cast<double>(first.size() + second.size());
    const double pair_count = static_cast<double>(first.size()) * static_cast<double>(second.size());
    if (pair_count <= kMaxDirectPairsPerTerm * term_count) {
      remaining_work -= pair_count;
      return moment + sum_pair_moments(first, second, first_qubit);
    }
    remaining_work -= term_count;
    // The last string of a sum has its earliest factor.
    const size_t first_factor = find_first_factor(first.back().string, first_qubit);
    const size_t second_factor = find_first_factor(second.back().string, first_qubit);
    const size_t qubit = std::min(first_factor, second_factor);
    const std::vector<Row>& rows = qubits_[qubit].cholesky_rows;
    first_qubit = qubit + 1;
    // The identity has only a mean.
    for (size_t index = 1; first_factor == second_factor && index < rows.size(); ++index) {
      moment += eliminate_qubits(apply_row(first, qubit, rows[index]), apply_row(second, qubit, rows[index]),
                                 first_qubit, remaining_work);
    }
    if (first_factor == qubit) first = apply_row(first, qubit, rows.front());
    if (second_factor == qubit) second = apply_row(second, qubit, rows.front());
  }
  return moment;
}

double ProductMoment::compute_moment(const Sum& first, const Sum& second) const {
  // The elimination is exponential in the weight of strings that do not merge, so it gets the work of all pairs.
  double remaining_work = static_cast<double>(first.size()) * static_cast<double>(second.size());
  const double moment = eliminate_qubits(first, second, 0, remaining_work);
  return remaining_work >= 0 ? moment : sum_pair_moments(first, second, 0);
}

double ProductMoment::compute_mean(const Sum& sum) const {
  const std::vector<uint64_t> identity(word_count_);
  return sum_pair_moments({{identity.data(), 1}}, sum, 0);
}

}  // namespace paulimesh
