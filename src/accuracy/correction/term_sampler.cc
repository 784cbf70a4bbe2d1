#include "accuracy/correction/term_sampler.h"

namespace paulimesh::correction {
namespace {

// In cutoffs, for strings as short as the observable's. See journal/accuracy-correction.md for the noise that it adds.
constexpr double kThreshold = 12;
// Longer strings have smaller expectation values and take longer to evaluate.
constexpr double kThresholdRatioPerMode = 1.42;
// A smaller operator is sampled less, since it is cheap and its noise does not average out. For a larger
// one, the threshold grows with the square root of the term count.
constexpr double kLargeTermCount = 1 << 14;
// The error of the reference grows with the truncated fraction of the squared norm, and so may the sample's noise.
constexpr double kMinSparseTruncatedFraction = 0.001;
constexpr double kMaxTruncationSparsity = 16;

}  // namespace

TermSampler::TermSampler(const SampledOperator& sampled)
    : has_diagonal_class_(!sampled.has_prepared_states),
      first_length_(sampled.observable_length),
      seed_(mix_bits(sampled.step_count + 1) | 1) {
  const double relative_size = static_cast<double>(sampled.stored_term_count) / kLargeTermCount;
  const double truncation_sparsity =
      std::clamp(sampled.truncated_fraction / kMinSparseTruncatedFraction, 1.0, kMaxTruncationSparsity);
  const double sparsity =
      std::min(relative_size * std::max(relative_size, 0.25), std::sqrt(relative_size) * truncation_sparsity);
  double threshold = sampled.cutoff * kThreshold * sparsity;
  diagonal_threshold_ = has_diagonal_class_ ? std::max(threshold - sampled.cutoff * kThreshold, 0.0) : threshold;
  for (double& length_threshold : thresholds_) {
    length_threshold = threshold;
    threshold *= kThresholdRatioPerMode;
  }
}

TermSampler::TermSampler(double threshold, double min_probability, uint64_t step_count)
    : has_diagonal_class_(false),
      diagonal_threshold_(threshold),
      min_magnitude_(threshold * min_probability),
      seed_(mix_bits(~step_count) | 1) {
  thresholds_.fill(threshold);
}

}  // namespace paulimesh::correction
