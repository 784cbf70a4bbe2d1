#include "accuracy/refinement/correlator_error_estimate.h"

#include <algorithm>
#include <cmath>

#include "accuracy/refinement/error_evidence.h"

namespace paulimesh {
namespace {

// A constant of the bar, for the maximally mixed state and for a pure one. They are calibrated in
// journal/bug-1200-correlator-bars-miss-coherent-losses.md.
struct StateFactor {
  double mixed_state;
  double pure_state;

  [[nodiscard]] double interpolate_factor(double purity) const {
    return mixed_state + (pure_state - mixed_state) * std::sqrt(purity);
  }
};

// These multiply the coherent size, in which the 2-norms that the growth steps truncated add linearly. That bounds the
// 2-norm of the operator's error. The truncated size adds them in quadrature, and so falls with the time step although
// successive steps lose the same strings.
struct CorrelatorBarFactors {
  double constant;
  // With the root of the value's relative variation so far, which is 0 until the operator reaches the probe.
  StateFactor variation;
  StateFactor saturation;  // The limit of that product.
  StateFactor uncompared;  // Alone, where no coarser cutoff shows the error.
};

constexpr CorrelatorBarFactors kLinearBarFactors{0.01, {0.25, 80}, {0.25, 2.75}, {1, 4}};
constexpr CorrelatorBarFactors kQuadraticBarFactors{0.05, {0.75, 1000}, {0.75, 4}, {1, 10}};
constexpr StateFactor kTermCountBarFactor{5, 22};  // Over the root of the term count.
constexpr double kCorrelatorDifferenceFactor = 1.25;
constexpr double kMinTruncatedShare = 1e-15;  // A smaller one is lost in rounding.

size_t count_correlator_repetitions(const RunResult& result) {
  return result.correlator.values.empty() ? 0 : result.correlator.values[0].size();
}

// std::abs would call the C library, whose bits differ between machines.
double measure_correlator_distance(const RunResult& first, size_t first_repetition, const RunResult& second,
                                   size_t second_repetition, size_t row) {
  const double real = first.correlator.values[row][first_repetition] - second.correlator.values[row][second_repetition];
  if (first.correlator.imaginary_values.empty()) return std::abs(real);
  const double imaginary = first.correlator.imaginary_values[row][first_repetition] -
                           second.correlator.imaginary_values[row][second_repetition];
  return std::sqrt(real * real + imaginary * imaginary);
}

// Returns the errors of runs[0], by row and repetition, from the coarser runs.
std::vector<std::vector<double>> compare_correlator_runs(std::span<const ComparedRun> runs, const ErrorModel& model) {
  const RunResult& result = *runs[0].result;
  const CorrelatorValues& correlator = result.correlator;
  const CorrelatorBarFactors& factors = correlator.imaginary_values.empty() ? kQuadraticBarFactors : kLinearBarFactors;
  const double scale = correlator.source_norm * correlator.probe_norm;
  const size_t row_count = correlator.values.size();
  std::vector<std::vector<double>> errors(row_count);
  // Differences pass through zero as time goes on, so the largest ones so far count.
  std::vector<double> differences(row_count);
  std::vector<double> variations(row_count);
  const bool is_single_repetition = count_correlator_repetitions(result) == 1;
  uint64_t peak_term_count = 1;
  for (size_t repetition = 0; repetition < count_correlator_repetitions(result); ++repetition) {
    const StepRecord& step = result.steps[repetition];
    std::vector<Comparison> comparisons = list_comparisons(runs, repetition);
    std::erase_if(comparisons,
                  [&](const Comparison& other) { return repetition >= count_correlator_repetitions(*other.result); });
    peak_term_count = std::max(peak_term_count, step.term_count);
    const ErrorModel value_model{.l1_norm = scale};
    const double truncated_size = std::max(convert_to_size(std::sqrt(step.truncated_norm_squared), step, value_model),
                                           scale * std::sqrt(kMinTruncatedShare));
    const double coherent_norm = get_cumulative_norm(result.error_scales.truncated_l2, repetition) * result.norm_scale;
    const double coherent_size = std::max(truncated_size, convert_to_size(coherent_norm, step, value_model));
    const double rigorous_bound =
        correlator.probe_norm * step.truncated_l1 * (1 + step.truncated_l1 / correlator.source_norm);
    // At a hub, all cutoffs can truncate the same many branches of one sign. No error exceeds the range of the value.
    const double unseen_error =
        std::min(correlator.probe_norm * get_cumulative_norm(result.error_scales.effective_l1, repetition), 2 * scale);
    for (size_t row = 0; row < row_count; ++row) {
      for (const Comparison& other : comparisons) {
        const double distance = measure_correlator_distance(result, repetition, *other.result, repetition, row);
        differences[row] = std::max(differences[row], other.weight * distance);
      }
      variations[row] = std::max(variations[row], measure_correlator_distance(result, repetition, result, 0, row));
      const double purity = correlator.state_purities[row % correlator.state_purities.size()];
      // The first repetition can be a whole evolution, whose variation is unknown.
      const double relative_variation = repetition == 0 ? 1 : variations[row] / scale;
      const double variation_factor =
          std::min(factors.variation.interpolate_factor(purity) * std::sqrt(relative_variation),
                   factors.saturation.interpolate_factor(purity));
      const double term_count_factor =
          kTermCountBarFactor.interpolate_factor(purity) / std::sqrt(static_cast<double>(peak_term_count));
      double error = kCorrelatorDifferenceFactor * differences[row] +
                     coherent_size * (factors.constant + variation_factor + term_count_factor);
      // The differences of a single repetition can vanish by chance.
      if (comparisons.empty() || model.has_weight_limit || is_single_repetition)
        error = std::max(error, coherent_size * factors.uncompared.interpolate_factor(purity));
      errors[row].push_back(std::min(error + unseen_error, rigorous_bound) + compute_rounding_error(step, value_model));
    }
  }
  return errors;
}

}  // namespace

ErrorEstimates estimate_correlator_errors(std::span<const ComparedRun> runs, size_t index, const ErrorModel& model) {
  const RunResult& result = *runs[index].result;
  ErrorEstimates output{result.correlator.values, compare_correlator_runs(runs.subspan(index), model), {}};
  // Each repetition takes its error from the finest run that has reached it.
  for (size_t finer = 0, first_repetition = 0; finer < index; ++finer) {
    const RunResult& reference = *runs[finer].result;
    const size_t count = std::min(count_correlator_repetitions(reference), count_correlator_repetitions(result));
    if (count <= first_repetition) continue;
    const std::vector<std::vector<double>> reference_errors = compare_correlator_runs(runs.subspan(finer), model);
    for (size_t row = 0; row < output.errors.size(); ++row) {
      for (size_t repetition = first_repetition; repetition < count; ++repetition) {
        output.errors[row][repetition] = reference_errors[row][repetition] +
                                         measure_correlator_distance(result, repetition, reference, repetition, row);
      }
    }
    first_repetition = count;
  }
  return output;
}

}  // namespace paulimesh
