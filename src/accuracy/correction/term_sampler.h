#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "base/arithmetic.h"

namespace paulimesh::correction {

inline double convert_to_uniform(uint64_t bits) {
  return static_cast<double>(static_cast<int64_t>(bits >> 11)) * 0x1p-53;
}

// The reproducible random choices for the branches of one term.
struct Sample {
  double threshold = 0;  // The magnitude from which a branch is always included.
  uint64_t random_state = 0;

  // Returns the reciprocal of the probability of including `coefficient`, or 0 if it is not included.
  double draw_weight(double coefficient) {
    const double magnitude = std::abs(coefficient);
    if (magnitude >= threshold) return 1;
    random_state = mix_bits(random_state);
    return convert_to_uniform(random_state) * threshold < magnitude ? threshold / magnitude : 0;
  }
};

struct SampledOperator {
  double cutoff = 0;
  uint64_t stored_term_count = 0;
  uint64_t step_count = 0;           // The growth steps that it has passed.
  double truncated_fraction = 0;     // Of the squared norm.
  size_t observable_length = 0;      // The largest number of modes in a term of the observable.
  bool has_prepared_states = false;  // Most strings may have a value in those, so that sets none apart.
};

// Chooses a reproducible, unbiased sample of the small terms, which are most of an operator. The same sample ends one
// step and starts the next, so most of a term's two contributions cancel and only their difference adds noise.
class TermSampler {
 public:
  // Includes every term.
  TermSampler() = default;
  explicit TermSampler(const SampledOperator& sampled);
  // Has one threshold for all strings, and other random numbers than the sampler above. Includes each nonzero term
  // with at least `min_probability`.
  TermSampler(double threshold, double min_probability, uint64_t step_count);

  [[nodiscard]] double raise_magnitude(double magnitude) const {
    return std::max(magnitude, magnitude > 0 ? min_magnitude_ : 0);
  }
  // A term is included if its raised magnitude exceeds this number, from [0, 1), times its threshold.
  [[nodiscard]] double draw_uniform(uint64_t key_hash) const { return convert_to_uniform(key_hash * seed_); }
  // At most every other threshold. With has_diagonal_class, it applies to the strings that have a value in an initial
  // state.
  [[nodiscard]] double get_diagonal_threshold() const { return diagonal_threshold_; }
  [[nodiscard]] bool has_diagonal_class() const { return has_diagonal_class_; }
  [[nodiscard]] double get_threshold(size_t length) const {
    return thresholds_[std::min(length - std::min(length, first_length_), thresholds_.size() - 1)];
  }
  [[nodiscard]] Sample start_branch_sample(uint64_t key_hash, size_t length) const {
    return {get_threshold(length), key_hash + seed_};
  }

 private:
  bool has_diagonal_class_ = true;
  double diagonal_threshold_ = 0;
  double min_magnitude_ = 0;
  std::array<double, 10> thresholds_{};  // By length from first_length_ on.
  size_t first_length_ = 0;
  uint64_t seed_ = 0;
};

}  // namespace paulimesh::correction
