#include "engine/correction/term_sampler.h"

namespace paulimesh::correction {
namespace {

// In cutoffs, for strings as short as the observable's. See journal/accuracy-correction.md for the noise that it adds.
constexpr double kMaxThreshold = 12;
// Longer strings have smaller expectation values and take longer to evaluate.
constexpr double kThresholdRatioPerMode = 1.42;
// A smaller operator is sampled less in proportion, since it is cheap and its noise does not average out.
constexpr double kLargeTermCount = 1 << 16;

}  // namespace

TermSampler::TermSampler(double cutoff, uint64_t stored_term_count, uint64_t step_count, size_t observable_length)
    : first_length_(observable_length), seed_(mix_bits(step_count + 1)) {
  double threshold = cutoff * kMaxThreshold * std::min(static_cast<double>(stored_term_count) / kLargeTermCount, 1.0);
  for (double& length_threshold : thresholds_) {
    length_threshold = threshold;
    threshold *= kThresholdRatioPerMode;
  }
}

}  // namespace paulimesh::correction
