#include <algorithm>
#include <cmath>

#include "accuracy/refinement/value_estimator.h"

namespace paulimesh {
namespace {

// The constants are calibrated in journal/weighted-estimates.md. These determine the weight of the correction.
constexpr double kPriorWeight = 0.3;  // Of the correction itself, as evidence for the weight 1.
constexpr double kRoundingNoiseFactor = 0.2;
constexpr double kPositionNoiseFactor = 0.7;
// These are the factors of the terms of the compared error.
constexpr double kDifferenceFactor = 0.4;
constexpr double kSmallSampleDifferenceFactor = 0.75;
constexpr double kChanceAgreementFactor = 0.15;
constexpr double kReferenceErrorFactor = 0.4;
constexpr double kOmittedCorrectionFactor = 1.5;
constexpr double kMissedSizeFactor = 2.5;
constexpr double kMissedBranchFactor = 0.15;
constexpr double kSamplingFactor = 0.5;
constexpr double kSharedSizeFactor = 0.01;
// Differences and corrections below this share of the coherent size show that the truncated terms have no value.
constexpr double kNegligibleValueShare = 0.01;
// If none of K random strings has a value, at most this share times 1/K of all strings has one, with 95% confidence.
constexpr double kUnobservedStringCount = 3;
constexpr double kMinResolvedError = 6e-8;  // Of the observable's 1-norm; twice the least truncated size.
// The first arithmetic version that scales the uncancelled and the unobserved error with the coherent size.
constexpr uint32_t kCoherentErrorVersion = 10;

double compute_square(double value) { return value * value; }

// Unlike std::hypot, this has the same bits on all machines.
double add_in_quadrature(double first, double second) {
  const auto [smaller, larger] = std::minmax(first, second);
  return larger > 0 ? larger * std::sqrt(1 + compute_square(smaller / larger)) : 0;
}

// The shares of the truncated terms' value that the weighted correction does not explain, and that is only assumed
// to be negligible since no difference or correction shows any.
struct ValueShares {
  double missed = 1;
  double unobserved = 0;
};

class WeightedEstimator final : public ValueEstimator {
 public:
  WeightedEstimator(const RunResult& result, size_t state, const ErrorModel& model)
      : result_(result), model_(model), state_(state) {}

  ValueEstimate estimate_value(const RepetitionEvidence& evidence) override {
    const size_t repetition = evidence.repetition;
    const ErrorScales& scales = result_.error_scales;
    const std::optional<double> correction = find_correction(result_, state_, repetition);
    // Differences and corrections pass through zero as time goes on, so the largest ones so far count.
    max_correction_ = std::max(max_correction_, measure_correction(evidence, state_));
    const double correction_size = discount_correction_rounding(max_correction_, evidence);
    const double weight = correction ? update_weight(evidence, *correction, correction_size) : 0;
    const size_t corrected_comparison_count = update_differences(evidence, weight);

    double shift = 0;
    double unseen_error = 0;
    if (correction) {
      shift = last_shift_ = weight * *correction;
      unseen_error = get_cumulative_norm(scales.residual_l1, repetition) + update_expired_l1(repetition) +
                     get_cumulative_norm(scales.position_errors, repetition) +
                     (1 - weight) * std::min(std::abs(*correction), correction_size);
    } else {
      shift = fade_last_shift(repetition);
      unseen_error = get_cumulative_norm(scales.effective_l1, repetition) + std::abs(shift);
    }
    unseen_error += evidence.unresolved_size;
    if (model_.has_weight_limit) unseen_error = std::max(unseen_error, kWeightLimitFactor * evidence.truncated_size);
    unseen_error = std::max(kErrorBarMargin * unseen_error, kMinResolvedError * model_.l1_norm);

    const ValueShares shares =
        corrected_comparison_count > 0 ? compute_value_shares(evidence, weight, correction_size) : ValueShares();
    const double compared_error = compute_compared_error(evidence, weight, correction_size, shares);
    const double value = result_.values[state_][repetition] + shift;
    const double magnitude = std::abs(value - model_.identity_coefficient);
    const double error = add_in_quadrature(compared_error, unseen_error) + std::max(magnitude - model_.l1_norm, 0.0) +
                         weight * evidence.correction_rounding_error;
    return limit_to_bound(repetition, value, std::min(error, model_.l1_norm + magnitude) + evidence.rounding_error);
  }

  [[nodiscard]] ValueEstimate apply_finer_estimate(size_t repetition, double own_value,
                                                   const ValueEstimate& finer) const override {
    return limit_to_bound(repetition, own_value, std::abs(own_value - finer.value) + finer.error);
  }

 private:
  // Returns the weight of the correction. It is the least-squares weight that makes all cutoffs agree so far, and falls
  // to 0 where the correction is as small as its own noise.
  double update_weight(const RepetitionEvidence& evidence, double correction, double correction_size) {
    if (correction_size == 0 || model_.l1_norm == 0) return 0;
    const size_t repetition = evidence.repetition;
    const double truncated_norm = result_.steps[repetition].truncated_norm_squared;
    // The unit keeps the squares from underflowing or overflowing.
    const double unit = model_.l1_norm;
    const double prior = kPriorWeight * compute_square(correction / unit);
    covariance_ += prior;
    variance_ += prior;
    for (const Comparison& comparison : evidence.comparisons) {
      const std::optional<double> other = find_correction(*comparison.result, state_, repetition);
      if (!other || truncated_norm <= 0) continue;
      // The noise of a difference grows with the truncated 2-norm.
      const double precision = truncated_norm / comparison.result->steps[repetition].truncated_norm_squared;
      const double difference = (*other - correction) / unit;
      covariance_ += precision * difference * (compute_plain_difference(comparison, repetition) / unit);
      variance_ += precision * compute_square(difference);
    }
    const double position_error = get_cumulative_norm(result_.error_scales.position_errors, repetition);
    const double noise_ratio =
        compute_square(kRoundingNoiseFactor * evidence.correction_rounding_error / correction_size) +
        compute_square(kPositionNoiseFactor * position_error / correction_size);
    return (variance_ > 0 ? std::clamp(covariance_ / variance_, 0.0, 1.0) : 1) / (1 + noise_ratio);
  }

  [[nodiscard]] double compute_plain_difference(const Comparison& comparison, size_t repetition) const {
    return result_.values[state_][repetition] - comparison.result->values.at(state_).at(repetition);
  }

  // Returns the number of comparisons in which both runs have a correction.
  size_t update_differences(const RepetitionEvidence& evidence, double weight) {
    const std::optional<double> correction = find_correction(result_, state_, evidence.repetition);
    size_t corrected_count = 0;
    for (const Comparison& comparison : evidence.comparisons) {
      const std::optional<double> other = find_correction(*comparison.result, state_, evidence.repetition);
      const double plain_difference = compute_plain_difference(comparison, evidence.repetition);
      const double correction_difference = correction && other ? *correction - *other : 0;
      corrected_count += correction && other ? 1 : 0;
      const auto raise_maximum = [&](double& maximum, double difference) {
        maximum = std::max(maximum, comparison.weight * std::abs(difference));
      };
      raise_maximum(max_difference_, plain_difference + weight * correction_difference);
      raise_maximum(max_plain_difference_, plain_difference);
      raise_maximum(max_correction_difference_, correction_difference);
    }
    return corrected_count;
  }

  // Returns the 1-norm of the values that the correction has lost with their age. Its weight falls linearly, over at
  // least half as many further lags as it is complete for.
  double update_expired_l1(size_t repetition) {
    const ErrorScales& scales = result_.error_scales;
    const size_t lag_count = scales.corrected_lag_count;
    if (repetition < lag_count) return 0;
    const size_t window_size = (std::max<size_t>(lag_count, 3) - 1) / 2;
    expired_l1_sum_ += get_correctable_l1(scales, repetition - lag_count);
    if (repetition >= lag_count + window_size)
      expired_l1_sum_ -= get_correctable_l1(scales, repetition - lag_count - window_size);
    return std::max(expired_l1_sum_, 0.0) / static_cast<double>(window_size);
  }

  // After the last correction, the estimates return to the plain values over the lags that the correction spanned.
  [[nodiscard]] double fade_last_shift(size_t repetition) const {
    if (last_shift_ == 0) return 0;
    const auto age = static_cast<double>(repetition + 1 - result_.corrections[state_].size());
    const auto lag_count = static_cast<double>(result_.error_scales.corrected_lag_count);
    return age < lag_count ? last_shift_ * (1 - age / lag_count) : 0;
  }

  // A correction that no difference confirms explains nothing.
  [[nodiscard]] ValueShares compute_value_shares(const RepetitionEvidence& evidence, double weight,
                                                 double correction_size) const {
    const double unconfirmed_value = std::max(correction_size - max_plain_difference_, 0.0) +
                                     get_cumulative_norm(result_.error_scales.residual_l1, evidence.repetition);
    const double negligible_value = kNegligibleValueShare * evidence.coherent_size;
    const double total_value = max_plain_difference_ + unconfirmed_value + negligible_value;
    if (total_value == 0) return {};
    const double missed_value =
        std::max(max_plain_difference_ - weight * max_correction_difference_, 0.0) + unconfirmed_value;
    return {.missed = missed_value / total_value, .unobserved = negligible_value / total_value};
  }

  // No correction is evidence against the values that its reference lacks. The added terms limit only the share of the
  // truncated strings that have such a value, and those values may all have one sign. Even a single string can have
  // lost the coherent size. This applies to the share for which `missed_error` does not count already. See
  // journal/bug-1522-cutoff-bar-in-graph-state.md.
  [[nodiscard]] double estimate_unobserved_error(const RepetitionEvidence& evidence, const ValueShares& shares,
                                                 double missed_error) const {
    double share = shares.unobserved;
    double max_error = missed_error;
    if (model_.arithmetic_version >= kCoherentErrorVersion) {
      share = 1 - shares.missed * compute_square(shares.missed);
      max_error = std::max(max_error, evidence.coherent_size);
    }
    const double truncated_l1 = result_.steps[evidence.repetition].truncated_l1;
    return share * (std::min(result_.error_scales.missing_correlation, 1.0) *
                    std::min(kUnobservedStringCount * truncated_l1 / evidence.sample_size, max_error));
  }

  // A correction is a signed sum, which can be small although the errors of its addends are not. With random signs it
  // would be the 2-norm of the truncated strings that have a value. The plain differences also measure those values,
  // and the reference's relative error for them grows with the lost share of the operator's 2-norm. See
  // journal/bug-1086-ring-current.md.
  [[nodiscard]] double estimate_uncancelled_error(const RepetitionEvidence& evidence) const {
    const double truncated_l1 = result_.steps[evidence.repetition].truncated_l1;
    if (model_.arithmetic_version < kCoherentErrorVersion || model_.l1_norm == 0 || truncated_l1 == 0) return 0;
    const double valued_share =
        std::min(get_correctable_l1(result_.error_scales, evidence.repetition) / truncated_l1, 1.0);
    return std::max(kReferenceErrorFactor * evidence.coherent_size * std::sqrt(valued_share),
                    max_plain_difference_ * std::min(evidence.coherent_size / model_.l1_norm, 1.0));
  }

  [[nodiscard]] double compute_compared_error(const RepetitionEvidence& evidence, double weight, double correction_size,
                                              const ValueShares& shares) const {
    const double root_sample_size = std::sqrt(evidence.sample_size);
    const auto difference_count =
        static_cast<double>(std::max<size_t>(evidence.comparisons.size(), 1) * (evidence.repetition + 1));
    const double difference_error =
        max_difference_ * (kDifferenceFactor + kSmallSampleDifferenceFactor / std::sqrt(root_sample_size)) +
        kChanceAgreementFactor * max_plain_difference_ / std::sqrt(difference_count);
    const double correction_error =
        correction_size * (kReferenceErrorFactor + kOmittedCorrectionFactor * (1 - weight)) +
        std::max(correction_size - max_plain_difference_, 0.0) +
        std::max(estimate_uncancelled_error(evidence) - kReferenceErrorFactor * correction_size, 0.0);
    const double missed_error =
        kMissedSizeFactor * evidence.truncated_size + kMissedBranchFactor * evidence.unsampled_error;
    const double shared_error = shares.missed * compute_square(shares.missed) * missed_error +
                                estimate_unobserved_error(evidence, shares, missed_error) +
                                kSamplingFactor * evidence.coherent_size / root_sample_size +
                                kSharedSizeFactor * evidence.truncated_size;
    return difference_error + correction_error + shared_error;
  }

  // Moves the interval into the rigorous one around the plain value, and narrows it only if it is the wider one.
  [[nodiscard]] ValueEstimate limit_to_bound(size_t repetition, double value, double error) const {
    const StepRecord& step = result_.steps[repetition];
    const double plain_value = result_.values[state_][repetition];
    const double bound = step.truncated_l1 + compute_rounding_error(step, model_);
    error = std::min(error, bound);
    value = std::clamp(value, plain_value - (bound - error), plain_value + (bound - error));
    return {value, error, error + std::abs(value - plain_value)};
  }

  const RunResult& result_;
  const ErrorModel& model_;
  size_t state_;
  double max_correction_ = 0;
  double max_difference_ = 0;
  double max_plain_difference_ = 0;
  double max_correction_difference_ = 0;
  // The sums of the least-squares weight.
  double covariance_ = 0;
  double variance_ = 0;
  double expired_l1_sum_ = 0;
  double last_shift_ = 0;
};

}  // namespace

std::unique_ptr<ValueEstimator> make_weighted_estimator(const RunResult& result, size_t state,
                                                        const ErrorModel& model) {
  return std::make_unique<WeightedEstimator>(result, state, model);
}

}  // namespace paulimesh
