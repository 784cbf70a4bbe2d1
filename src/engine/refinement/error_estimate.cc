#include "engine/refinement/error_estimate.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace paulimesh {
namespace {

// The constants are calibrated in journal/error-bars.md.
constexpr double kNominalCutoffRatio = 16;  // Of the coarsest compared cutoff to the finest one.
constexpr double kMaxCreditedCutoffRatio = 64;
constexpr size_t kMinComparisonCount = 2;
constexpr double kMinGain = 1.1;
constexpr double kPlainTruncationFactor = 2.5;
constexpr double kCorrectedDifferenceFactor = 0.75;
constexpr double kCorrectionFactor = 0.1;
constexpr double kSingleComparisonCorrectionFactor = 0.3;
constexpr double kCorrectedTruncationFactor = 0.05;
constexpr double kCorrectionRoundingError = 1e-6;  // The reference state's tables have single precision.
constexpr double kNormResolution = 1e-15;          // A smaller truncated share of the squared norm is lost in rounding.
constexpr double kWeightLimitFactor = 3;
constexpr double kRoundingErrorPerLayer = 1e-15;
constexpr double kMinRoundedLayerCount = 100;

// A coarser run, and the factor from its difference with the finest run to the error of the finest run.
struct Comparison {
  const RunResult* result = nullptr;
  double weight = 0;
};

// What the error bars of all states at one repetition share.
struct RepetitionEvidence {
  std::vector<Comparison> comparisons;
  double truncated_size = 0;  // The observable's 1-norm times the truncated share of the 2-norm.
  double rounding_error = 0;
};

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

RepetitionEvidence collect_evidence(std::span<const ComparedRun> runs, size_t repetition, const ErrorModel& model) {
  const StepRecord& step = runs[0].result->steps[repetition];
  const double initial_norm = step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared;
  const double truncated_fraction = initial_norm > 0 ? step.truncated_norm_squared / initial_norm : 0;
  return {.comparisons = list_comparisons(runs, repetition),
          .truncated_size = model.l1_norm * std::sqrt(std::max(truncated_fraction, kNormResolution)),
          .rounding_error = kRoundingErrorPerLayer * (kMinRoundedLayerCount + static_cast<double>(step.layer)) *
                            (model.l1_norm + std::abs(model.identity_coefficient))};
}

std::optional<double> find_value(const RunResult& result, size_t state, size_t repetition, bool is_corrected) {
  const double value = result.values.at(state).at(repetition);
  if (!is_corrected) return value;
  if (state >= result.corrections.size() || repetition >= result.corrections[state].size()) return std::nullopt;
  return value + result.corrections[state][repetition];
}

struct Interval {
  double center = 0;
  double radius = 0;
};

// The plain or the corrected values of one state, repetition by repetition.
class Series {
 public:
  Series(const RunResult& result, size_t state, bool is_corrected, const ErrorModel& model)
      : result_(&result), model_(&model), state_(state), is_corrected_(is_corrected) {}

  // Returns nothing where there is no corrected value. Repetitions are passed in ascending order.
  std::optional<Interval> compute_interval(size_t repetition, const RepetitionEvidence& evidence) {
    const std::optional<double> value = find_value(*result_, state_, repetition, is_corrected_);
    if (!value) return std::nullopt;
    const double correction = std::abs(*value - result_->values[state_][repetition]);
    const double rounding_error =
        evidence.rounding_error + (is_corrected_ ? kCorrectionRoundingError * model_->l1_norm : 0);
    const double rigorous_bound = std::min(result_->steps[repetition].truncated_l1 + correction,
                                           model_->l1_norm + std::abs(*value - model_->identity_coefficient));
    // Differences and corrections pass through zero as time goes on, so the largest ones so far count.
    max_correction_ = std::max(max_correction_, correction);
    size_t comparison_count = 0;
    for (const Comparison& comparison : evidence.comparisons) {
      if (const auto other = find_value(*comparison.result, state_, repetition, is_corrected_)) {
        max_difference_ = std::max(max_difference_, comparison.weight * std::abs(*value - *other));
        ++comparison_count;
      }
    }
    return Interval{*value, std::min(rigorous_bound, estimate_error(evidence, comparison_count)) + rounding_error};
  }

 private:
  [[nodiscard]] double estimate_error(const RepetitionEvidence& evidence, size_t comparison_count) const {
    // No cutoff reveals what a weight limit removed, and that may be all of the truncated norm.
    const double limit_error = model_->has_weight_limit ? kWeightLimitFactor * evidence.truncated_size : 0;
    const double plain_error =
        std::max({limit_error, max_difference_, kPlainTruncationFactor * evidence.truncated_size});
    if (!is_corrected_) return plain_error;
    if (comparison_count == 0) return plain_error + max_correction_;
    const double correction_factor = comparison_count == 1 ? kSingleComparisonCorrectionFactor : kCorrectionFactor;
    return std::max(limit_error, kCorrectedDifferenceFactor * max_difference_ + correction_factor * max_correction_ +
                                     kCorrectedTruncationFactor * evidence.truncated_size);
  }

  const RunResult* result_;
  const ErrorModel* model_;
  size_t state_;
  bool is_corrected_;
  double max_difference_ = 0;
  double max_correction_ = 0;
};

// Returns the narrower interval, widened if necessary until it meets the other one.
Interval select_interval(Interval plain, const std::optional<Interval>& corrected) {
  if (!corrected) return plain;
  const auto [narrow, wide] = std::ranges::minmax(plain, *corrected, {}, &Interval::radius);
  return {narrow.center, std::max(narrow.radius, std::abs(narrow.center - wide.center) - wide.radius)};
}

// A single component may agree by chance, so its error is at least the root mean square of all components' errors.
std::vector<double> estimate_gradient_errors(const RunResult& result, size_t state, const RepetitionEvidence& evidence,
                                             double value_error) {
  const std::vector<double>& gradient = result.gradients[state];
  std::vector<double> errors(gradient.size());
  for (const Comparison& comparison : evidence.comparisons) {
    if (state >= comparison.result->gradients.size()) continue;
    const std::vector<double>& other = comparison.result->gradients[state];
    for (size_t index = 0; index < errors.size(); ++index) {
      errors[index] = std::max(errors[index], comparison.weight * std::abs(gradient[index] - other.at(index)));
    }
  }
  double mean_square = 0;
  for (const double error : errors) mean_square += error * error / static_cast<double>(errors.size());
  const double min_error = std::max(std::sqrt(mean_square), value_error);
  for (double& error : errors) error = std::max(error, min_error);
  return errors;
}

// Replaces the errors of `run` by their distances from the finer `reference` plus its errors, where it has any.
void apply_reference(const RunResult& run, const RunResult& reference_run, const ErrorEstimates& reference,
                     ErrorEstimates& output) {
  for (size_t state = 0; state < std::min(output.errors.size(), reference.errors.size()); ++state) {
    for (size_t repetition = 0; repetition < std::min(run.steps.size(), reference_run.steps.size()); ++repetition) {
      const auto get_distance = [&](double value) { return std::abs(value - reference.estimates[state][repetition]); };
      double estimate = run.values[state][repetition];
      if (const auto corrected = find_value(run, state, repetition, true)) {
        estimate = std::ranges::min(estimate, *corrected, {}, get_distance);
      }
      output.estimates[state][repetition] = estimate;
      output.errors[state][repetition] = get_distance(estimate) + reference.errors[state][repetition];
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
  const size_t state_count = result.values.size();
  ErrorEstimates output;
  output.estimates.resize(state_count);
  output.errors.resize(state_count);
  std::vector<Series> plain_series;
  std::vector<Series> corrected_series;
  for (size_t state = 0; state < state_count; ++state) {
    plain_series.emplace_back(result, state, false, model);
    corrected_series.emplace_back(result, state, true, model);
  }
  for (size_t repetition = 0; repetition < result.steps.size(); ++repetition) {
    const RepetitionEvidence evidence = collect_evidence(runs, repetition, model);
    for (size_t state = 0; state < state_count; ++state) {
      const Interval plain = plain_series[state].compute_interval(repetition, evidence).value_or(Interval());
      const Interval best = select_interval(plain, corrected_series[state].compute_interval(repetition, evidence));
      output.estimates[state].push_back(best.center);
      output.errors[state].push_back(best.radius);
      if (repetition + 1 == result.steps.size() && state < result.gradients.size()) {
        output.gradient_errors.push_back(estimate_gradient_errors(result, state, evidence, plain.radius));
      }
    }
  }
  return output;
}

ErrorEstimates estimate_run_errors(std::span<const ComparedRun> runs, size_t index, const ErrorModel& model) {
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
    apply_reference(*runs[index].result, *runs[*finer].result, estimate_errors(runs.subspan(*finer), model), output);
  }
  return output;
}

size_t count_trusted_repetitions(std::span<const double> errors, double tolerance) {
  return std::ranges::find_if_not(errors, [&](double error) { return error <= tolerance; }) - errors.begin();
}

}  // namespace paulimesh
