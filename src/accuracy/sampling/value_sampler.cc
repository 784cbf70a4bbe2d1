#include "accuracy/sampling/value_sampler.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace paulimesh::sampling {
namespace {

struct SampleSize {
  uint64_t term_count = 0;
  uint64_t min_run_term_count = 0;  // From which a run may use it.
};

// See journal/sampled-check.md for the costs and resolutions of these.
constexpr std::array<SampleSize, 4> kSampleSizes = {
    {{1 << 13, 0}, {1 << 15, 1 << 10}, {1 << 17, 1 << 13}, {1 << 19, 1 << 17}}};
constexpr double kMarginGain = 3;  // The typical ratio of the margins of two successive sizes.
// In units of the expected error bar: a smaller margin needs no larger sample, and a larger one can refute little.
constexpr double kResolvedMargin = 1.0 / 4;
constexpr double kMaxUsefulMargin = 2;
constexpr double kErrorBarPerTruncatedSize = 0.5;
constexpr double kMinInconclusiveDistance = 0.5;  // In margins.

// Whether a value of `sample` is more than `expected_bar` from the run's estimate, and nearly significantly so.
bool is_inconclusive(std::span<const SampledValue> sample, const SampleRequest& request, double expected_bar) {
  for (size_t state = 0; state < sample.size(); ++state) {
    const auto [value, margin] = sample[state];
    const double distance = std::abs(value - request.estimates[state]);
    if (distance > std::max(expected_bar, kMinInconclusiveDistance * margin) && distance <= margin) return true;
  }
  return false;
}

}  // namespace

std::vector<SampledValue> ValueSampler::sample_values(const SampleRequest& request) {
  const double tolerance = program_->accuracy ? program_->accuracy->tolerance : 0;
  const double expected_bar = kErrorBarPerTruncatedSize * request.truncated_size;
  const size_t size_count =
      std::ranges::upper_bound(kSampleSizes, request.term_count, {}, &SampleSize::min_run_term_count) -
      kSampleSizes.begin();
  std::vector<SampledValue> values;
  for (size_t index = 0; index < std::min(size_count + 1, kSampleSizes.size()); ++index) {
    if (index == series_.size())
      series_.emplace_back(*program_, kSampleSizes.at(index).term_count, budget_, cancelled_);
    const std::span<const SampledValue> sample = series_[index].compute_values(request.repetition);
    if (sample.empty()) break;
    values.assign(sample.begin(), sample.end());
    double margin = std::ranges::max(values, {}, &SampledValue::margin).margin;
    if (margin < kResolvedMargin * (tolerance > 0 ? std::min(tolerance, expected_bar) : expected_bar)) break;
    if (index + 1 == size_count && !is_inconclusive(sample, request, expected_bar)) break;
    margin /= kMarginGain;
    for (size_t larger = index + 2; larger < size_count; ++larger) margin /= kMarginGain;
    if (margin > kMaxUsefulMargin * (tolerance > 0 ? tolerance : expected_bar)) break;
  }
  return values;
}

}  // namespace paulimesh::sampling
