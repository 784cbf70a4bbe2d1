#include "accuracy/refinement/error_evidence.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "accuracy/correction/lag_grid.h"
#include "accuracy/refinement/observable_size.h"

namespace paulimesh {
namespace {

// The bars of stored results depend on these constants; see journal/error-bars.md.
constexpr double kNominalCutoffRatio = 16;  // Of the coarsest compared cutoff to the finest one.
constexpr double kMaxCreditedCutoffRatio = 64;
constexpr size_t kMinComparisonCount = 2;
constexpr double kMinGain = 1.1;
constexpr double kBranchSumFactor = 0.75;
// The reference state's tables have single precision, and a correction is a sum over a limited number of lags.
constexpr double kCorrectionRoundingError = 1e-6;
constexpr double kCorrectionRoundingErrorPerLag = 1e-7;
constexpr double kNormResolution = 1e-15;  // A smaller truncated share of the squared norm is lost in rounding.
constexpr double kRoundingErrorPerLayer = 1e-15;
constexpr double kMinRoundedLayerCount = 100;
// In cutoffs. The first level at which a tolerance can be met has this ratio for the observable's largest term.
constexpr double kMinResolvedMagnitude = 256;
// Terms of one magnitude have equal sizes under both formulas of compute_size, up to this rounding error.
constexpr double kSizeResolution = 0x1p-30;

// `l2_norm` includes the factor RunResult::norm_scale.
double compute_size(double l2_norm, const RunResult& result, const StepRecord& step, const ErrorModel& model) {
  const double proportional_size = convert_to_size(l2_norm, step, model);
  const double max_size = bound_truncated_size(result.error_scales.observable_magnitudes, l2_norm / result.norm_scale);
  return max_size > (1 + kSizeResolution) * proportional_size ? max_size : proportional_size;
}

// Differences and corrections are dominated by the large terms of the observable, so they vouch for the small ones only
// as far as those lose the same share of their norm. Returns what the small terms can have lost beyond that share.
double compute_unresolved_size(const RunResult& result, const StepRecord& step, const ErrorModel& model) {
  const ErrorScales& scales = result.error_scales;
  const double truncated_norm = std::sqrt(step.truncated_norm_squared);
  const double term_loss = solve_term_loss(scales.observable_magnitudes, truncated_norm / result.norm_scale);
  if (term_loss == 0) return 0;
  const double lost_share = (1 + kSizeResolution) * convert_to_size(truncated_norm, step, model) / model.l1_norm;
  double size = 0;
  for (const auto& [magnitude, term_count] : scales.observable_magnitudes) {
    if (magnitude > kMinResolvedMagnitude * scales.cutoff) break;
    size += static_cast<double>(term_count) * std::max(std::min(magnitude, term_loss) - lost_share * magnitude, 0.0);
  }
  return size;
}

}  // namespace

// A coarser run that truncated about as much as the finest one has about the same error, so its difference understates
// the error, and at equal truncated norms its agreement is no evidence at all.
std::vector<Comparison> list_comparisons(std::span<const ComparedRun> runs, size_t repetition) {
  const double truncated_norm = runs[0].result->steps[repetition].truncated_norm_squared;
  std::vector<Comparison> comparisons;
  double max_ratio = 1;
  for (const ComparedRun& run : runs.subspan(1)) {
    const double ratio = runs[0].cutoff > 0 ? run.cutoff / runs[0].cutoff : kMaxCreditedCutoffRatio;
    if (comparisons.size() >= kMinComparisonCount && ratio > kNominalCutoffRatio * (1 + 0x1p-20)) break;
    if (repetition >= run.result->steps.size()) continue;
    const double other_norm = run.result->steps[repetition].truncated_norm_squared;
    const double gain = truncated_norm > 0 ? std::min(ratio, other_norm / truncated_norm) : ratio;
    if (gain < kMinGain) continue;
    comparisons.push_back({run.result, std::max(1.0, 1 / (gain - 1))});
    max_ratio = std::min(ratio, kMaxCreditedCutoffRatio);
  }
  for (Comparison& comparison : comparisons) comparison.weight *= std::sqrt(kNominalCutoffRatio / max_ratio);
  return comparisons;
}

std::vector<uint64_t> count_added_terms(std::span<const ComparedRun> runs) {
  std::vector<uint64_t> counts(runs[0].result->steps.size());
  for (const ComparedRun& run : runs.subspan(1) | std::views::reverse) {
    uint64_t peak_count = 0;
    uint64_t coarse_peak_count = 0;
    for (size_t repetition = 0; repetition < std::min(counts.size(), run.result->steps.size()); ++repetition) {
      peak_count = std::max(peak_count, runs[0].result->steps[repetition].term_count);
      coarse_peak_count = std::max(coarse_peak_count, run.result->steps[repetition].term_count);
      counts[repetition] = peak_count - std::min(peak_count, coarse_peak_count);
    }
  }
  return counts;
}

double convert_to_size(double l2_norm, const StepRecord& step, const ErrorModel& model) {
  const double initial_norm = step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared;
  return initial_norm > 0 ? model.l1_norm * (l2_norm / std::sqrt(initial_norm)) : 0;
}

double get_cumulative_norm(const std::vector<double>& norms, size_t repetition) {
  return repetition < norms.size() ? norms[repetition] : 0;
}

double get_correctable_l1(const ErrorScales& scales, size_t repetition) {
  return std::max(
      get_cumulative_norm(scales.effective_l1, repetition) - get_cumulative_norm(scales.residual_l1, repetition), 0.0);
}

double compute_rounding_error(const StepRecord& step, const ErrorModel& model) {
  return kRoundingErrorPerLayer * (kMinRoundedLayerCount + static_cast<double>(step.layer)) *
         (model.l1_norm + std::abs(model.identity_coefficient));
}

RepetitionEvidence collect_evidence(std::span<const ComparedRun> runs, size_t repetition, uint64_t added_term_count,
                                    const ErrorModel& model) {
  const StepRecord& step = runs[0].result->steps[repetition];
  const RunResult& result = *runs[0].result;
  const double truncated_size = std::max(compute_size(std::sqrt(step.truncated_norm_squared), result, step, model),
                                         model.l1_norm * std::sqrt(kNormResolution));
  const std::vector<double>& truncated_l2 = runs[0].result->error_scales.truncated_l2;
  const double coherent_norm = get_cumulative_norm(truncated_l2, repetition) * runs[0].result->norm_scale;
  const double coherent_size = std::max(truncated_size, compute_size(coherent_norm, result, step, model));
  const double branch_sum = step.truncated_l1 / std::sqrt(std::max(static_cast<double>(step.term_count), 1.0));
  const double unsampled_error =
      std::clamp(kBranchSumFactor * branch_sum, kMinCoherence * coherent_size, kMaxCoherence * coherent_size);
  // The added terms are a sample of the truncated ones, so they constrain the others up to its standard error.
  const double sample_size = std::max(static_cast<double>(added_term_count), 1.0);
  const auto lag_count = static_cast<double>(std::min(repetition + 1, correction::kMaxLagCount));
  return {.runs = runs,
          .repetition = repetition,
          .comparisons = list_comparisons(runs, repetition),
          .truncated_size = truncated_size,
          .coherent_size = coherent_size,
          .unresolved_size = compute_unresolved_size(result, step, model),
          .sample_size = sample_size,
          .unsampled_error = unsampled_error / std::sqrt(sample_size),
          .rounding_error = compute_rounding_error(step, model),
          .correction_rounding_error =
              model.l1_norm * (kCorrectionRoundingError + kCorrectionRoundingErrorPerLag * lag_count)};
}

std::optional<double> find_correction(const RunResult& result, size_t state, size_t repetition) {
  if (state >= result.corrections.size() || repetition >= result.corrections[state].size()) return std::nullopt;
  return result.corrections[state][repetition];
}

double measure_correction(const RepetitionEvidence& evidence, size_t state) {
  const size_t repetition = evidence.repetition;
  for (const ComparedRun& run : evidence.runs) {
    if (repetition >= run.result->steps.size()) continue;
    if (const auto correction = find_correction(*run.result, state, repetition)) {
      const double corrected_value = run.result->values.at(state).at(repetition) + *correction;
      return std::abs(corrected_value - evidence.runs[0].result->values[state][repetition]);
    }
  }
  return 0;
}

double discount_correction_rounding(double correction, const RepetitionEvidence& evidence) {
  return std::max(correction - evidence.correction_rounding_error,
                  std::min(correction, kMaxCoherence * evidence.coherent_size));
}

}  // namespace paulimesh
