#include "accuracy/refinement/sample_check.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

// In margins. A refutation affects all later repetitions, so it needs more evidence than the widening of one bar.
constexpr double kMinRefutingDistance = 1.25;

double bound_error(const ValueEstimate& estimate, const std::optional<SampledValue>& sample) {
  return sample ? std::abs(estimate.value - sample->value) + sample->margin : HUGE_VAL;
}

bool is_refuted(const ValueEstimate& estimate, const std::optional<SampledValue>& sample) {
  return sample &&
         std::abs(estimate.value - sample->value) > std::max(estimate.error, kMinRefutingDistance * sample->margin);
}

}  // namespace

std::optional<SampledValue> find_sampled_value(std::span<const ComparedRun> runs, size_t state, size_t repetition) {
  std::optional<SampledValue> best;
  for (const ComparedRun& run : runs) {
    const auto& rows = run.result->sampled_values;
    if (state >= rows.size() || repetition >= rows[state].size()) continue;
    if (!best || rows[state][repetition].margin < best->margin) best = rows[state][repetition];
  }
  return best;
}

void SampleCheck::check_coarser_estimate(const ValueEstimate& estimate, const std::optional<SampledValue>& sample) {
  if (is_refuted(estimate, sample))
    miss_factor_ = std::max(miss_factor_, kErrorBarMargin * bound_error(estimate, sample) / estimate.error);
}

double SampleCheck::check_error(const ValueEstimate& estimate, const std::optional<SampledValue>& sample) {
  if (is_refuted(estimate, sample)) miss_factor_ = HUGE_VAL;
  const double sampled_bound = bound_error(estimate, sample);
  const bool is_significant = sample && std::abs(estimate.value - sample->value) > sample->margin;
  if (is_significant || std::isinf(miss_factor_)) return std::max(estimate.error, sampled_bound);
  return std::clamp(sampled_bound, estimate.error, miss_factor_ * estimate.error);
}

}  // namespace paulimesh
