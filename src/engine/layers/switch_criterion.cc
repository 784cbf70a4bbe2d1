#include "engine/layers/switch_criterion.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "engine/matrix/matrix_context.h"

namespace paulimesh::layers {
namespace {

// These constants belong to kArithmeticVersion. journal/layer-rule.md has the measurements behind them.
constexpr double kMaxSourceWeightRatio = 1.9;  // Times the rotation of a period.
constexpr double kMaxSourceMagnitude = 0.5;    // Of those that count, over the least magnitude of a hub.
constexpr double kMaxGainRatio = 0.75;
constexpr double kEarlierPeriodWeight = 0.6;
constexpr double kMaxLossRatio = 0.5;
// The first periods include the change of the rule.
constexpr uint64_t kMinGainPeriodCount = 2;
constexpr uint64_t kMinLossPeriodCount = 8;

}  // namespace

void GainMonitor::record_period(double period_gained_norm, double period_truncated_norm) {
  ++period_count;
  gained_norm = kEarlierPeriodWeight * gained_norm + period_gained_norm;
  truncated_norm = kEarlierPeriodWeight * truncated_norm + period_truncated_norm;
}

bool GainMonitor::is_change_excessive() const {
  return (period_count >= kMinGainPeriodCount && gained_norm > kMaxGainRatio * truncated_norm) ||
         (period_count >= kMinLossPeriodCount && -gained_norm > kMaxLossRatio * truncated_norm);
}

bool is_dominated_by_truncation(ExecutionContext& context, const TermSet& terms, const LayerPlan& plan, double factor) {
  double max_angle = 0;
  for (const LayerGroup& group : plan.groups) max_angle = std::max(max_angle, group.layers.front().angles.back());
  // In units of the cutoff. The weights are those of the smaller terms, and of the smaller sources.
  const double min_source_magnitude = 1 / max_angle;
  matrix::PerThread<std::array<WideFixedPoint, 2>> weights(context.pool);
  terms.visit_terms([&](const PackedKey& /*key*/, const double* columns, uint32_t thread_index) {
    const double ratio = std::abs(columns[kCoefficientColumn]) * factor / plan.cutoff / min_source_magnitude;
    if (ratio < 1) {
      weights[thread_index][0] += convert_to_wide_fixed_point(ratio * ratio);
    } else if (ratio < kMaxSourceMagnitude * min_source_magnitude) {
      weights[thread_index][1] += convert_to_wide_fixed_point(ratio * ratio);
    }
  });
  std::vector<uint64_t> words(size_t{2} * kWideWordCount);
  for (size_t kind = 0; kind < 2; ++kind) {
    WideFixedPoint sum = 0;
    for (size_t thread = 0; thread < weights.size(); ++thread) sum += weights[thread][kind];
    split_into_words(sum, &words[kind * kWideWordCount]);
  }
  context.workers.sum_words(words);
  return plan.rotation * convert_to_double(join_words(&words[kWideWordCount])) <=
         kMaxSourceWeightRatio * convert_to_double(join_words(words.data()));
}

}  // namespace paulimesh::layers
