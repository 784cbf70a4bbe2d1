#include "accuracy/sampling/sample_recorder.h"

#include <algorithm>
#include <cmath>

#include "accuracy/refinement/error_evidence.h"
#include "accuracy/refinement/observable_size.h"

namespace paulimesh::sampling {
namespace {

constexpr size_t kMaxSampledValueCount = 1 << 16;  // Bounds the size of a result.
// Below this share of the observable's 1-norm, the error bar is about `truncated_l1` itself.
constexpr double kMinSampledTruncatedL1 = 1e-7;

}  // namespace

void SampleRecorder::end_step(const ScheduledStep& step) {
  if (!correction::is_corrected(program_) || step.is_backward || step.state_index != 0 ||
      !program_.steps[step.program_step].ends_repetition)
    return;
  RunResult& result = run_.result;
  const size_t state_count = result.values.size();
  const size_t repetition = result.steps.size() - 1;
  const size_t sampled_count = result.sampled_values.empty() ? 0 : result.sampled_values[0].size();
  if (sampled_count != repetition || (repetition + 1) * state_count > kMaxSampledValueCount) return;
  const StepRecord& record = result.steps.back();
  const std::vector<MagnitudeClass>& magnitudes = result.error_scales.observable_magnitudes;
  const double l1_norm = compute_l1_norm(magnitudes);
  std::vector<SampledValue> values;
  if (record.truncated_l1 > kMinSampledTruncatedL1 * l1_norm) {
    const double truncated_norm = std::sqrt(record.truncated_norm_squared) / result.norm_scale;
    SampleRequest request{repetition, run_.balance.term_count, bound_truncated_size(magnitudes, truncated_norm), {}};
    for (size_t state = 0; state < state_count; ++state) {
      const double correction = find_correction(result, state, repetition).value_or(0);
      request.estimates.push_back(result.values[state].back() + correction);
    }
    values = sampler_->sample_values(request);
  } else {
    for (const std::vector<double>& row : result.values)
      values.push_back({row.back(), record.truncated_l1 + kSampleRoundingError * (l1_norm + std::abs(row.back()))});
  }
  if (values.empty()) return;
  result.sampled_values.resize(state_count);
  for (size_t state = 0; state < state_count; ++state) result.sampled_values[state].push_back(values[state]);
}

}  // namespace paulimesh::sampling
