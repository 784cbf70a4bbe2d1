#include <algorithm>
#include <cmath>

#include "accuracy/refinement/value_estimator.h"

namespace paulimesh {
namespace {

// The constants are calibrated in journal/error-bars.md.
constexpr double kPlainTruncationFactor = 2.5;
constexpr double kCorrectedDifferenceFactor = 0.75;
constexpr double kCorrectionFactor = 0.1;
constexpr double kSingleComparisonCorrectionFactor = 0.5;
// A real correction shrinks at least like the truncated 2-norm, so it is at most this share of the plain values'
// difference.
constexpr double kConfirmedCorrectionShare = 1.0 / 3;
constexpr double kCorrectedTruncationFactor = 0.05;
constexpr double kCoherentSizeFactor = 1.25;
// Fewer added terms than this do not show whether the reference state is right.
constexpr double kMinCorrectedSampleSize = 40;

// What was truncated too long ago for the correction counts in full.
double compute_residual_l1(const ErrorScales& scales, size_t repetition) {
  double residual = get_cumulative_norm(scales.residual_l1, repetition);
  if (repetition >= scales.corrected_lag_count)
    residual += get_correctable_l1(scales, repetition - scales.corrected_lag_count);
  return residual + get_cumulative_norm(scales.position_errors, repetition);
}

std::optional<double> find_value(const RunResult& result, size_t state, size_t repetition, bool is_corrected) {
  const double value = result.values.at(state).at(repetition);
  if (!is_corrected) return value;
  const std::optional<double> correction = find_correction(result, state, repetition);
  return correction ? std::optional(value + *correction) : std::nullopt;
}

struct ValueInterval {
  double center = 0;
  double radius = 0;
};

// The plain or the corrected values of one state, repetition by repetition.
class SelectableSeries {
 public:
  SelectableSeries(const RunResult& result, size_t state, bool is_corrected, const ErrorModel& model)
      : result_(&result), model_(&model), state_(state), is_corrected_(is_corrected) {}

  // Returns nothing where there is no corrected value. Repetitions are passed in ascending order.
  std::optional<ValueInterval> compute_interval(const RepetitionEvidence& evidence) {
    const size_t repetition = evidence.repetition;
    const std::optional<double> value = find_value(*result_, state_, repetition, is_corrected_);
    if (!value) return std::nullopt;
    const double plain_value = result_->values[state_][repetition];
    const double rounding_error = evidence.rounding_error + (is_corrected_ ? evidence.correction_rounding_error : 0);
    const double magnitude = std::abs(*value - model_->identity_coefficient);
    const double rigorous_bound =
        std::min(result_->steps[repetition].truncated_l1 + std::abs(*value - plain_value), model_->l1_norm + magnitude);
    // Differences and corrections pass through zero as time goes on, so the largest ones so far count.
    max_correction_ = std::max(max_correction_, measure_correction(evidence, state_));
    size_t comparison_count = 0;
    for (const Comparison& comparison : evidence.comparisons) {
      if (const auto other = find_value(*comparison.result, state_, repetition, is_corrected_)) {
        max_difference_ = std::max(max_difference_, comparison.weight * std::abs(*value - *other));
        const double plain_difference = plain_value - comparison.result->values[state_][repetition];
        max_plain_difference_ = std::max(max_plain_difference_, comparison.weight * std::abs(plain_difference));
        max_correction_difference_ =
            std::max(max_correction_difference_, comparison.weight * std::abs(*value - *other - plain_difference));
        ++comparison_count;
      }
    }
    const std::optional<double> corrected_value = find_value(*result_, state_, repetition, true);
    const double unseen_error =
        corrected_value ? compute_residual_l1(result_->error_scales, repetition) + std::abs(*corrected_value - *value)
                        : get_cumulative_norm(result_->error_scales.effective_l1, repetition);
    const double error = get_margin(*model_) * std::max(estimate_error(evidence, comparison_count), unseen_error) +
                         std::max(magnitude - model_->l1_norm, 0.0);
    return ValueInterval{*value, std::min(rigorous_bound, error) + rounding_error};
  }

 private:
  [[nodiscard]] double estimate_error(const RepetitionEvidence& evidence, size_t comparison_count) const {
    const double limit_error = model_->has_weight_limit ? kWeightLimitFactor * evidence.truncated_size : 0;
    const double correction = discount_correction_rounding(max_correction_, evidence);
    const double coherent_error = kCoherentSizeFactor * evidence.coherent_size + evidence.unsampled_error;
    const double plain_error = std::max({limit_error, max_difference_, kPlainTruncationFactor * evidence.truncated_size,
                                         coherent_error + (1 + kCorrectionFactor) * correction});
    if (!is_corrected_) return plain_error;
    if (comparison_count == 0) return plain_error + max_correction_;
    const double correction_factor = comparison_count == 1 ? kSingleComparisonCorrectionFactor : kCorrectionFactor;
    // If the corrections differ less between cutoffs than the plain values do, the reference misses truncated terms.
    const double missed_share =
        max_plain_difference_ > 0 ? std::max(1 - max_correction_difference_ / max_plain_difference_, 0.0) : 1;
    const double missed_error = missed_share * missed_share * std::sqrt(missed_share) * coherent_error;
    const double sampling_error = evidence.coherent_size * (kMinCoherence / std::sqrt(evidence.sample_size) +
                                                            kMinCorrectedSampleSize / evidence.sample_size);
    const double remainder =
        std::max(kCorrectedTruncationFactor * evidence.truncated_size, sampling_error + missed_error);
    const double correction_error = correction_factor * max_correction_ +
                                    std::max(max_correction_ - kConfirmedCorrectionShare * max_plain_difference_, 0.0);
    return std::max(limit_error, kCorrectedDifferenceFactor * max_difference_ + correction_error + remainder);
  }

  const RunResult* result_;
  const ErrorModel* model_;
  size_t state_;
  bool is_corrected_;
  double max_difference_ = 0;
  double max_correction_ = 0;
  double max_plain_difference_ = 0;
  double max_correction_difference_ = 0;
};

// Returns the narrower interval, widened if necessary until it meets the other one.
ValueInterval select_interval(ValueInterval plain, const std::optional<ValueInterval>& corrected) {
  if (!corrected) return plain;
  const auto [narrow, wide] = std::ranges::minmax(plain, *corrected, {}, &ValueInterval::radius);
  return {narrow.center, std::max(narrow.radius, std::abs(narrow.center - wide.center) - wide.radius)};
}

class SelectingEstimator final : public ValueEstimator {
 public:
  SelectingEstimator(const RunResult& result, size_t state, const ErrorModel& model)
      : result_(result),
        model_(model),
        state_(state),
        plain_series_(result, state, false, model),
        corrected_series_(result, state, true, model) {}

  ValueEstimate estimate_value(const RepetitionEvidence& evidence) override {
    const ValueInterval plain = plain_series_.compute_interval(evidence).value_or(ValueInterval());
    const ValueInterval best =
        select_bound(select_interval(plain, corrected_series_.compute_interval(evidence)), evidence.repetition);
    return {best.center, best.radius, plain.radius};
  }

  [[nodiscard]] ValueEstimate apply_finer_estimate(size_t repetition, double /*own_value*/,
                                                   const ValueEstimate& finer) const override {
    const auto get_distance = [&](double value) { return std::abs(value - finer.value); };
    double value = result_.values[state_][repetition];
    if (const auto corrected = find_value(result_, state_, repetition, true))
      value = std::ranges::min(value, *corrected, {}, get_distance);
    const ValueInterval best = select_bound({value, get_distance(value) + finer.error}, repetition);
    return {best.center, best.radius};
  }

 private:
  // Returns `interval`, or the plain value with its rigorous bound if that is narrower.
  [[nodiscard]] ValueInterval select_bound(ValueInterval interval, size_t repetition) const {
    const StepRecord& step = result_.steps[repetition];
    const ValueInterval bound{result_.values[state_][repetition],
                              step.truncated_l1 + compute_rounding_error(step, model_)};
    return bound.radius < interval.radius ? bound : interval;
  }

  const RunResult& result_;
  const ErrorModel& model_;
  size_t state_;
  SelectableSeries plain_series_;
  SelectableSeries corrected_series_;
};

}  // namespace

std::unique_ptr<ValueEstimator> make_selecting_estimator(const RunResult& result, size_t state,
                                                         const ErrorModel& model) {
  return std::make_unique<SelectingEstimator>(result, state, model);
}

}  // namespace paulimesh
