#include "accuracy/refinement/budget_error_estimate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "accuracy/budget/correction_series.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/budget-bars-recalibration.md has their calibration.
// The factors of the largest differences so far from the next two coarser levels, and from a single one.
constexpr std::array kLevelDifferenceFactors{0.45, 0.125};
constexpr double kSingleLevelDifferenceFactor = 2.5;
constexpr std::array kNominalBudgetRatios{4.0, 16.0};
// The part of the first difference that exceeds the losses is from values that the reference lacks.
constexpr double kUnexplainedDifferenceFactor = 1.2;
// The reference's relative error at short lags, which all levels share. The correction of a large budget is a small
// remainder of its losses, whose errors need not cancel. A spin reference has no cumulants of more than 2 factors.
constexpr double kFermionCorrectionShare = 0.05;
constexpr double kSpinCorrectionShare = 0.4;
constexpr double kSharedLossShare = 0.04;
// This covers the bias of late values, which falls only slowly with the budget.
constexpr double kFadedLossFactor = 1.35;
// Up to this share of the observable's 1-norm, losses count in full. Those of tiny terms are evaluated without
// residuals.
constexpr double kLossResolution = 1e-5;
// A value that stays large after most of the norm is lost shows an ordered state. The lost strings have values in it,
// even if they have none in the reference.
constexpr double kLostOrderFactor = 0.35;
// A value can vanish in all levels and in the reference only because its signal is in the lost strings. So the fourth
// power of the lost share of the squared norm counts, as far as it exceeds kLostNormPerLoss times the losses.
constexpr double kUnexplainedNormFactor = 0.15;
constexpr double kLostNormPerLoss = 100;
// Terms near the threshold matter also if the reference has no value for them. Taylor series end at that size too.
constexpr double kThresholdFactor = 16;
// Relative to the observable's 1-norm: the rounding of 32-bit coefficients, and its bias in a long run.
constexpr double kValueResolution = 3e-6;
constexpr double kValueResolutionPerLayer = 3e-9;

double get_level_estimate(const RunResult& result, size_t state, size_t repetition) {
  return result.values[state][repetition] + (result.corrections.empty() ? 0 : result.corrections[state][repetition]);
}

// The errors of one level and state, repetition by repetition. Differences and corrections pass through 0 as time goes
// on, so the largest ones so far count.
class LevelErrorSeries {
 public:
  // `levels[0]` is the level, and the others are coarser.
  LevelErrorSeries(std::span<const BudgetLevel> levels, size_t state, const BudgetErrorModel& model)
      : result_(*levels[0].result), state_(state), model_(model) {
    for (const BudgetLevel& level : levels.subspan(1)) {
      if (level.result->corrections.empty()) continue;
      comparisons_.push_back(
          {level.result, static_cast<double>(levels[0].max_term_count) / static_cast<double>(level.max_term_count)});
    }
  }

  // Must be called for all repetitions in ascending order.
  double compute_error(size_t repetition) {
    const double estimate = get_level_estimate(result_, state_, repetition);
    const double correction = std::abs(estimate - result_.values[state_][repetition]);
    const double magnitude = std::abs(estimate - model_.identity_coefficient);
    double error = std::min(result_.steps[repetition].truncated_l1 + correction, model_.l1_norm + magnitude);
    if (!result_.corrections.empty()) {
      update_maxima(repetition, estimate, correction);
      if (const std::optional<double> difference = sum_level_differences(repetition)) {
        const double range_excess = magnitude - model_.l1_norm;
        error = std::min(error, *difference + estimate_shared_error(repetition) + std::max(range_excess, 0.0));
      }
    }
    const auto layer_count = static_cast<double>(result_.steps[repetition].layer);
    return error + (kValueResolution + kValueResolutionPerLayer * layer_count) * model_.l1_norm;
  }

 private:
  struct Comparison {
    const RunResult* result = nullptr;
    double budget_ratio = 0;
    double max_difference = 0;
  };

  void update_maxima(size_t repetition, double estimate, double correction) {
    const BudgetStepRecord& step = result_.budget_steps.at(repetition);
    max_correction_ = std::max(max_correction_, correction);
    max_threshold_ = std::max(max_threshold_, step.threshold);
    const StepRecord& norms = result_.steps[repetition];
    if (const double lost_norm = norms.truncated_norm_squared - step.rule_norm_change; lost_norm > 0) {
      lost_share_ = std::min(lost_norm / (norms.truncated_norm_squared + norms.retained_norm_squared), 1.0);
      const double order = std::min(std::abs(estimate - model_.identity_coefficient) / model_.l1_norm, 1.0);
      max_lost_order_ = std::max(max_lost_order_, lost_share_ * order);
      max_damped_order_ = std::max(max_damped_order_, (1 - std::sqrt(1 - lost_share_)) * order);
    }
    // While the level has lost nothing, a difference is the error of the coarser level alone.
    is_lossless_ = max_threshold_ == 0 && get_loss_scale(repetition).total == 0 &&
                   norms.truncated_norm_squared == step.rule_norm_change;
    if (is_lossless_) return;
    for (Comparison& comparison : comparisons_) {
      if (repetition >= count_completed_repetitions(*comparison.result)) continue;
      const double difference = std::abs(estimate - get_level_estimate(*comparison.result, state_, repetition));
      comparison.max_difference = std::max(comparison.max_difference, difference);
    }
  }

  // Returns nothing if the level needs a comparison, and no coarser level has completed `repetition`.
  [[nodiscard]] std::optional<double> sum_level_differences(size_t repetition) const {
    if (is_lossless_) return 0;
    std::array<double, kLevelDifferenceFactors.size()> differences{};
    size_t count = 0;
    for (const Comparison& comparison : comparisons_) {
      if (count == differences.size()) break;
      if (repetition >= count_completed_repetitions(*comparison.result)) continue;
      // Close budgets share more of their errors.
      const double weight = std::sqrt(std::max(kNominalBudgetRatios[count] / comparison.budget_ratio, 1.0));
      differences[count++] = weight * comparison.max_difference;
    }
    if (count == 0) return std::nullopt;
    if (count == 1) return kSingleLevelDifferenceFactor * differences[0];
    return kLevelDifferenceFactors[0] * differences[0] + kLevelDifferenceFactors[1] * differences[1] +
           kUnexplainedDifferenceFactor * std::max(differences[0] - get_loss_scale(repetition).total, 0.0);
  }

  // Returns the part of the error that no comparison of levels shows.
  [[nodiscard]] double estimate_shared_error(size_t repetition) const {
    const LossScale& loss = get_loss_scale(repetition);
    const double loss_share = kSharedLossShare + kMidpointErrorFactor * model_.period_rotation * model_.period_rotation;
    const double reference_error =
        (model_.has_spin_reference ? kSpinCorrectionShare : kFermionCorrectionShare) * max_correction_ +
        compute_cancellation_factor(repetition) * (loss_share * loss.total + kFadedLossFactor * loss.faded) +
        std::min(loss.total, kLossResolution * model_.l1_norm);
    const double squared_lost_share = lost_share_ * lost_share_;
    const double unexplained_norm =
        std::max(squared_lost_share * squared_lost_share * model_.l1_norm - kLostNormPerLoss * loss.total, 0.0);
    return reference_error + estimate_order_error(loss) + kUnexplainedNormFactor * unexplained_norm +
           kThresholdFactor * max_threshold_;
  }

  // A loss is a signed sum over strings. It shrinks with the budget partly because those cancel, and the errors of
  // their reference values need not. So the losses count with the size that they have in the next coarser level, up to
  // the ratio of the budgets. See journal/bug-1060-late-losses-exceed-bar.md.
  [[nodiscard]] double compute_cancellation_factor(size_t repetition) const {
    const double loss = get_loss_scale(repetition).total;
    const auto coarser = std::ranges::find_if(comparisons_, [&](const Comparison& comparison) {
      return repetition < count_completed_repetitions(*comparison.result);
    });
    if (loss == 0 || coarser == comparisons_.end()) return 1;
    const double coarser_loss = coarser->result->loss_scales.at(state_).at(repetition).total;
    return std::max(std::min(coarser_loss / loss, coarser->budget_ratio), 1.0);
  }

  // Returns the error from values of the lost strings that the reference lacks, so that `loss` omits them too.
  // Truncation damps a value like the operator's 2-norm, and the correction does not undo that for the faded share of
  // `loss`. See journal/bug-910-revival-exceeds-bar.md.
  [[nodiscard]] double estimate_order_error(const LossScale& loss) const {
    const double faded_share = loss.total > 0 ? loss.faded / loss.total : 0;
    return std::max(kLostOrderFactor * max_lost_order_ * max_lost_order_, faded_share * max_damped_order_) *
           model_.l1_norm;
  }

  [[nodiscard]] const LossScale& get_loss_scale(size_t repetition) const {
    return result_.loss_scales.at(state_).at(repetition);
  }

  const RunResult& result_;
  size_t state_;
  const BudgetErrorModel& model_;
  std::vector<Comparison> comparisons_;
  double max_correction_ = 0;
  double max_threshold_ = 0;
  double lost_share_ = 0;        // Of the squared norm.
  double max_lost_order_ = 0;    // `lost_share_` times the value's share of its range.
  double max_damped_order_ = 0;  // The same with the lost share of the 2-norm.
  bool is_lossless_ = true;
};

}  // namespace

BudgetErrorModel make_budget_error_model(const Program& program) {
  BudgetErrorModel model{.identity_coefficient = program.identity_coefficient,
                         .has_spin_reference = program.initial_basis->algebra == Algebra::kPauli};
  for (const auto* terms : {&program.observable, &program.conserved_terms}) {
    for (const CompiledTerm& term : *terms) model.l1_norm += std::abs(term.coefficient);
  }
  const matrix::LayerSchedule schedule(program);
  if (const auto& period = schedule.get_period()) {
    const size_t period_count = get_first_repetition(program).size() / period->step_count;
    model.period_rotation = period->rotation;
    model.repetition_rotation = period->rotation * static_cast<double>(period_count);
  }
  return model;
}

size_t count_completed_repetitions(const RunResult& result) {
  return result.corrections.empty() ? result.steps.size() : std::min(result.steps.size(), result.corrections[0].size());
}

ErrorEstimates estimate_budget_errors(std::span<const BudgetLevel> levels, const BudgetErrorModel& model) {
  size_t state_count = 0;
  for (const BudgetLevel& level : levels) state_count = std::max(state_count, level.result->values.size());
  ErrorEstimates output;
  output.estimates.resize(state_count);
  output.errors.resize(state_count);
  size_t finer_count = 0;  // The repetitions that the finer levels have completed.
  for (size_t index = 0; index < levels.size(); ++index) {
    const size_t repetition_count = count_completed_repetitions(*levels[index].result);
    if (repetition_count <= finer_count) continue;
    for (size_t state = 0; state < state_count; ++state) {
      LevelErrorSeries series(levels.subspan(index), state, model);
      for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
        const double error = series.compute_error(repetition);
        if (repetition < finer_count) continue;
        output.estimates[state].push_back(get_level_estimate(*levels[index].result, state, repetition));
        output.errors[state].push_back(error);
      }
    }
    finer_count = repetition_count;
  }
  return output;
}

}  // namespace paulimesh
