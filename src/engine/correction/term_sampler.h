#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <span>

#include "engine/support/arithmetic.h"

namespace paulimesh::correction {

// Chooses a reproducible, unbiased sample of the small terms, which are most of an operator. The same sample ends one
// step and starts the next, so most of a term's two contributions cancel and only their difference adds noise.
class TermSampler {
 public:
  // Includes every term.
  TermSampler() = default;
  // `step_count` is the number of steps that the operator has passed, and `observable_length` the largest number of
  // modes in a term of the observable.
  TermSampler(double cutoff, uint64_t stored_term_count, uint64_t step_count, size_t observable_length);

  // Returns the reciprocal of the probability of including the term, or 0 if it is not included.
  [[nodiscard]] double draw_weight(uint64_t key_hash, size_t length, double coefficient) const {
    const double threshold = thresholds_[std::min(length - std::min(length, first_length_), thresholds_.size() - 1)];
    const double magnitude = std::abs(coefficient);
    if (magnitude >= threshold) return 1;
    const double uniform = static_cast<double>(static_cast<int64_t>(mix_bits(key_hash + seed_) >> 11)) * 0x1p-53;
    return uniform * threshold < magnitude ? threshold / magnitude : 0;
  }

 private:
  // By length from first_length_ on, the magnitude from which every term is included.
  std::array<double, 10> thresholds_{};
  size_t first_length_ = 0;
  uint64_t seed_ = 0;
};

}  // namespace paulimesh::correction
