#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "engine/support/arithmetic.h"

namespace paulimesh::correction {

// The reproducible random choices for one term and its branches.
struct Sample {
  double threshold = 0;  // The magnitude from which a term or branch is always included.
  uint64_t random_state = 0;

  // Returns the reciprocal of the probability of including `coefficient`, or 0 if it is not included.
  double draw_weight(double coefficient) {
    const double magnitude = std::abs(coefficient);
    if (magnitude >= threshold) return 1;
    random_state = mix_bits(random_state);
    const double uniform = static_cast<double>(static_cast<int64_t>(random_state >> 11)) * 0x1p-53;
    return uniform * threshold < magnitude ? threshold / magnitude : 0;
  }
};

// Chooses a reproducible, unbiased sample of the small terms, which are most of an operator. The same sample ends one
// step and starts the next, so most of a term's two contributions cancel and only their difference adds noise.
class TermSampler {
 public:
  // Includes every term.
  TermSampler() = default;
  // `step_count` is the number of steps that the operator has passed, and `observable_length` the largest number of
  // modes in a term of the observable.
  TermSampler(double cutoff, uint64_t stored_term_count, uint64_t step_count, size_t observable_length);

  [[nodiscard]] Sample start_sample(uint64_t key_hash, size_t length) const {
    return {thresholds_[std::min(length - std::min(length, first_length_), thresholds_.size() - 1)], key_hash + seed_};
  }

 private:
  // By length from first_length_ on.
  std::array<double, 10> thresholds_{};
  size_t first_length_ = 0;
  uint64_t seed_ = 0;
};

}  // namespace paulimesh::correction
