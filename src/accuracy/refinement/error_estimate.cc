#include "accuracy/refinement/error_estimate.h"

#include <algorithm>
#include <cmath>

#include "accuracy/refinement/correlator_error_estimate.h"
#include "accuracy/refinement/sample_check.h"
#include "accuracy/refinement/value_estimator.h"

// With cutoffs, an estimate is the plain value plus w times the correction. The weight w, from 0 to 1, is the one that
// makes the cutoffs agree best so far, and it falls where the correction is as small as its own noise. If the
// corrections end, the last one fades out over the horizon. So a time series has no jumps.
//
// The bar of the finest cutoff uses:
// - D, the largest difference so far from the estimates of the cutoffs up to 16 times coarser, and at least the next
//   two. It is scaled up where those are close or truncated little more. A cutoff that kept about the same terms is
//   ignored.
// - P, the same for the plain values, from n differences so far, and C, the largest correction so far.
// - S, the largest sum of the 2-norms that the observable's terms can have lost (observable_size.h), and at least its
//   1-norm times the root of the truncated share of its squared norm. T is the same with the steps'
//   truncated 2-norms added linearly, and L is 0.75 `truncated_l1`/sqrt(terms), kept between 2T and 16T.
// - K, the terms that the finest cutoff added to the next one's peak.
// - B, the share of the truncated terms' value that the correction does not explain. It is 1 without a compared
//   correction, and near 0 if P, C and U show that those terms have no value.
// - U, the unseen error, plus (1 - w) times the correction, plus the excess of S on terms of at most 256 cutoffs. With
// a weight limit it is at least 3 S, since no cutoff
//   reveals what the limit removed.
//
// A value's bar is the root sum of squares of 1.5 U and the sum of these terms:
// - For the differences between cutoffs: (0.4 + 0.75/K^(1/4)) D + 0.15 P/sqrt(n).
// - For the correction's error: max(0.4 C, 0.4 V, R P) + 1.5 (1 - w) C + max(C - P, 0). V is T times the root of the
//   share of `truncated_l1` that has a value in the reference. R is T over the observable's 1-norm, and at most 1.
// - For what all cutoffs share: B^3 (2.5 S + 0.15 L/sqrt(K)) + 0.5 T/sqrt(K) + 0.01 S.
// - For the values that the correction cannot see: 1 - B^3 times the largest correlation that its reference lacks in an
//   initial state, times 3 `truncated_l1`/K. The last factor is at most the larger of T and the factor of B^3.
//
// SampleCheck then widens the bars that the sampled values contradict.
//
// A derivative's bar is the largest of its D, the RMS of all derivatives' D, the plain value's bar, the derivative of
// U, C or the difference from the next cutoff times the relative derivative of the truncated branches, and a term that
// grows with the angles' sensitivity to the parameter. With a weight limit it is also at least 4.5 times the T of the
// derivatives that the limit removed. The bar of a coarser cutoff is its distance from the finest estimate, plus that
// one's bar.
//
// An estimate and its bar stay within `truncated_l1` of the plain value. The bar includes rounding: about 1e-13 of the
// 1-norm, and w times 1e-6 plus 1e-7 for each repetition. A stored result keeps the estimates and bars of its release.

namespace paulimesh {
namespace {

// The factors of the terms of a derivative's error bar.
struct GradientFactors {
  double difference = 0;
  double tangent_size = 0;
  double correction = 0;
};

// They are calibrated in journal/weighted-estimates.md, and those of stored results in journal/error-bars.md.
constexpr GradientFactors kGradientFactors = {.difference = 1, .tangent_size = 2, .correction = 2};
constexpr GradientFactors kStoredGradientFactors = {.difference = 2, .tangent_size = 12, .correction = 0};
constexpr double kGradientValueErrorFactor = 0.5;

bool has_weighted_estimates(const ErrorModel& model) { return model.arithmetic_version >= kWeightedEstimateVersion; }

std::unique_ptr<ValueEstimator> make_value_estimator(const RunResult& result, size_t state, const ErrorModel& model) {
  return (has_weighted_estimates(model) ? make_weighted_estimator : make_selecting_estimator)(result, state, model);
}

// The estimates of `runs[0]` before their check against the sampled values.
struct ModelledSeries {
  ModelledSeries(std::span<const ComparedRun> compared_runs, const ErrorModel& model)
      : runs(compared_runs), added_term_counts(count_added_terms(runs)) {
    for (size_t state = 0; state < runs[0].result->values.size(); ++state)
      estimators.push_back(make_value_estimator(*runs[0].result, state, model));
  }

  [[nodiscard]] RepetitionEvidence collect_repetition(size_t repetition, const ErrorModel& model) const {
    return collect_evidence(runs, repetition, added_term_counts[repetition], model);
  }

  std::span<const ComparedRun> runs;
  std::vector<uint64_t> added_term_counts;                  // [repetition]
  std::vector<std::unique_ptr<ValueEstimator>> estimators;  // [state]
};

void store_estimate(const ValueEstimate& estimate, size_t state, size_t repetition, ErrorEstimates& output) {
  output.estimates[state][repetition] = estimate.value;
  output.errors[state][repetition] = estimate.error;
}

// Raises `errors` to the derivatives of the truncated branches of `scales`, if those have the total value `value`.
void add_branch_derivative_errors(const ErrorScales& scales, double value, double margin, std::vector<double>& errors) {
  const double mean_value = scales.branch_l1 > 0 ? std::min(value / scales.branch_l1, 1.0) : 0;
  for (size_t index = 0; index < scales.branch_derivative_l1.size(); ++index)
    errors.at(index) = std::max(errors.at(index), margin * mean_value * scales.branch_derivative_l1[index]);
}

double bound_correction(const RunResult& result, size_t state) {
  if (state >= result.corrections.size()) return 0;
  double max_correction = 0;
  for (const double correction : result.corrections[state])
    max_correction = std::max(max_correction, std::abs(correction));
  const std::vector<double>& position_errors = result.error_scales.position_errors;
  return max_correction + (position_errors.empty() ? 0 : position_errors.back());
}

// Scaling by a power of two is exact, and keeps the squares from underflowing or overflowing.
double compute_root_mean_square(std::span<const double> magnitudes) {
  if (magnitudes.empty()) return 0;
  int exponent = 0;
  std::frexp(std::ranges::max(magnitudes), &exponent);
  double mean_square = 0;
  for (const double magnitude : magnitudes) {
    const double scaled = std::ldexp(magnitude, -exponent);
    mean_square += scaled * scaled / static_cast<double>(magnitudes.size());
  }
  return std::ldexp(std::sqrt(mean_square), exponent);
}

// A single component may agree by chance, so its error is at least the root mean square of all components' errors.
std::vector<double> estimate_gradient_errors(const RunResult& result, size_t state, const RepetitionEvidence& evidence,
                                             const ErrorModel& model, double value_error) {
  const std::vector<double>& gradient = result.gradients[state];
  std::vector<double> errors(gradient.size());
  for (const Comparison& comparison : evidence.comparisons) {
    if (state >= comparison.result->gradients.size()) continue;
    const std::vector<double>& other = comparison.result->gradients[state];
    for (size_t index = 0; index < errors.size(); ++index) {
      errors[index] = std::max(errors[index], comparison.weight * std::abs(gradient[index] - other.at(index)));
    }
  }
  const double min_error = std::max(compute_root_mean_square(errors), value_error);
  const GradientFactors& factors = has_weighted_estimates(model) ? kGradientFactors : kStoredGradientFactors;
  const double margin = get_margin(model);
  const double correction_bound = bound_correction(result, state);
  for (double& error : errors) error = std::max(factors.difference * error, min_error);
  const ErrorScales& scales = result.error_scales;
  const StepRecord& step = result.steps.back();
  const double tangent_size =
      std::max(std::min(evidence.coherent_size, convert_to_size(step.truncated_l1 * result.norm_scale, step, model)),
               convert_to_size(scales.tangent_l2 * result.norm_scale, step, model));
  const double truncated_part = kGradientValueErrorFactor * value_error +
                                factors.tangent_size * tangent_size / std::sqrt(evidence.sample_size) +
                                factors.correction * discount_correction_rounding(correction_bound, evidence);
  for (size_t index = 0; index < scales.parameter_sensitivities.size(); ++index) {
    errors.at(index) = std::max(errors.at(index), scales.parameter_sensitivities[index] * truncated_part);
  }
  for (const std::vector<double>* norms : {&scales.hub_derivative_l1, &scales.source_derivative_l1}) {
    for (size_t index = 0; index < norms->size(); ++index)
      errors.at(index) = std::max(errors.at(index), margin * (*norms)[index]);
  }
  // Near the angle 0, a weight limit removes derivatives although it removes no norm of the coefficients.
  for (size_t index = 0; index < scales.dropped_derivative_l2.size(); ++index) {
    const double size = convert_to_size(scales.dropped_derivative_l2[index] * result.norm_scale, step, model);
    errors.at(index) = std::max(errors.at(index), margin * kWeightLimitFactor * size);
  }
  // A derivative has no correction. That of the value shows the order that the rotations create.
  add_branch_derivative_errors(scales, correction_bound, margin, errors);
  if (evidence.comparisons.empty()) return errors;
  // A backward pass tests the terms after their rotation, so it can lose branches that the forward pass only just kept.
  // They are among those that the next coarser run truncated.
  const RunResult& coarser = *evidence.comparisons.front().result;
  const double difference = std::abs(result.values[state].back() - coarser.values[state].back());
  add_branch_derivative_errors(coarser.error_scales, difference, margin, errors);
  return errors;
}

// Replaces the errors of `run` by their distances from the finer `reference` plus its errors, where it has any.
void apply_reference(const RunResult& run, const RunResult& reference_run, const ErrorEstimates& reference,
                     const ErrorModel& model, ErrorEstimates& output) {
  for (size_t state = 0; state < std::min(output.errors.size(), reference.errors.size()); ++state) {
    const std::unique_ptr<ValueEstimator> estimator = make_value_estimator(run, state, model);
    for (size_t repetition = 0; repetition < std::min(run.steps.size(), reference_run.steps.size()); ++repetition) {
      const ValueEstimate finer{reference.estimates[state][repetition], reference.errors[state][repetition]};
      store_estimate(estimator->apply_finer_estimate(repetition, output.estimates[state][repetition], finer), state,
                     repetition, output);
    }
  }
  for (size_t state = 0; state < std::min(run.gradients.size(), reference.gradient_errors.size()); ++state) {
    for (size_t index = 0; index < run.gradients[state].size(); ++index) {
      output.gradient_errors[state][index] =
          std::abs(run.gradients[state][index] - reference_run.gradients[state][index]) +
          reference.gradient_errors[state][index];
    }
  }
}

}  // namespace

ErrorEstimates estimate_errors(std::span<const ComparedRun> runs, const ErrorModel& model) {
  const RunResult& result = *runs[0].result;
  if (!result.correlator.values.empty()) return estimate_correlator_errors(runs, 0, model);
  const size_t state_count = result.values.size();
  ErrorEstimates output;
  output.estimates.assign(state_count, std::vector<double>(result.steps.size()));
  output.errors = output.estimates;
  const ModelledSeries finest(runs, model);
  // A coarser run has larger errors, so a sample can show that the model fails although it cannot resolve the finest.
  std::vector<ModelledSeries> coarser_series;
  for (size_t index = 1; index + 1 < runs.size() && !result.sampled_values.empty(); ++index)
    coarser_series.emplace_back(runs.subspan(index), model);
  std::vector<SampleCheck> checks(state_count);
  for (size_t repetition = 0; repetition < result.steps.size(); ++repetition) {
    for (const ModelledSeries& coarser : coarser_series) {
      if (repetition >= coarser.added_term_counts.size()) continue;
      const RepetitionEvidence evidence = coarser.collect_repetition(repetition, model);
      for (size_t state = 0; state < state_count; ++state) {
        checks[state].check_coarser_estimate(coarser.estimators[state]->estimate_value(evidence),
                                             find_sampled_value(runs, state, repetition));
      }
    }
    const RepetitionEvidence evidence = finest.collect_repetition(repetition, model);
    for (size_t state = 0; state < state_count; ++state) {
      ValueEstimate estimate = finest.estimators[state]->estimate_value(evidence);
      const double max_error =
          model.l1_norm + std::abs(estimate.value - model.identity_coefficient) + evidence.rounding_error;
      const double error =
          std::min(checks[state].check_error(estimate, find_sampled_value(runs, state, repetition)), max_error);
      if (error > estimate.error)
        estimate = finest.estimators[state]->apply_finer_estimate(repetition, estimate.value, {estimate.value, error});
      store_estimate(estimate, state, repetition, output);
      if (repetition + 1 == result.steps.size() && state < result.gradients.size()) {
        output.gradient_errors.push_back(
            estimate_gradient_errors(result, state, evidence, model, estimate.plain_error));
      }
    }
  }
  return output;
}

ErrorEstimates estimate_run_errors(std::span<const ComparedRun> runs, size_t index, const ErrorModel& model) {
  if (!runs[index].result->correlator.values.empty()) return estimate_correlator_errors(runs, index, model);
  ErrorEstimates output = estimate_errors(runs.subspan(index), model);
  // A finer run is needed only if it got further than all runs that are finer still.
  std::vector<size_t> references;
  for (size_t finer = 0; finer < index; ++finer) {
    const auto get_extent = [&](size_t run) {
      return runs[run].result->steps.size() + runs[run].result->gradients.size();
    };
    if (references.empty() || get_extent(finer) > get_extent(references.back())) references.push_back(finer);
  }
  for (auto finer = references.rbegin(); finer != references.rend(); ++finer) {
    apply_reference(*runs[index].result, *runs[*finer].result, estimate_errors(runs.subspan(*finer), model), model,
                    output);
  }
  return output;
}

size_t count_trusted_repetitions(std::span<const double> errors, double tolerance) {
  return std::ranges::find_if_not(errors, [&](double error) { return error <= tolerance; }) - errors.begin();
}

size_t count_trusted_repetitions(const ErrorEstimates& estimates, double tolerance) {
  size_t count = estimates.errors.empty() ? 0 : SIZE_MAX;
  for (const auto& errors : estimates.errors) count = std::min(count, count_trusted_repetitions(errors, tolerance));
  return count;
}

bool are_gradients_trusted(const ErrorEstimates& estimates, double tolerance) {
  return std::ranges::all_of(estimates.gradient_errors, [&](const std::vector<double>& errors) {
    return count_trusted_repetitions(errors, tolerance) == errors.size();
  });
}

}  // namespace paulimesh
