#include "accuracy/budget/budget_stepper.h"

#include <cmath>

#include "accuracy/budget/reference_factory.h"
#include "engine/records/step_records.h"
#include "engine/state/run_errors.h"

namespace paulimesh {

BudgetStepper::BudgetStepper(const Program& program, const matrix::MatrixContext& context, matrix::SelectionRule rule)
    : program_(program), context_(context), schedule_(program), terms_(program, context, std::move(rule)) {}

nlohmann::json BudgetStepper::save_state() const {
  return {{"max_term_count", *program_.truncation.max_term_count},
          {"is_periodic", schedule_.get_period().has_value()},
          {"operator", terms_.get_state()},
          {"window_count", window_count_},
          {"applied_segment_count", applied_segment_count_},
          {"corrector", corrector_state_}};
}

void BudgetStepper::restore_state(const nlohmann::json& state) {
  if (state.at("max_term_count") != *program_.truncation.max_term_count ||
      state.at("is_periodic") != schedule_.get_period().has_value())
    throw std::runtime_error("the checkpoint has another term budget or other windows than this job");
  terms_.restore_state(state.at("operator").get<matrix::OperatorState>());
  for (const uint64_t count = state.at("window_count"); window_count_ < count; ++window_count_)
    window_ = schedule_.take_next_window();
  state.at("applied_segment_count").get_to(applied_segment_count_);
  state.at("corrector").get_to(corrector_state_);
  has_prepared_references_ = window_count_ > 0 && corrector_state_.series.empty();
}

uint64_t BudgetStepper::count_state_bytes() const {
  uint64_t byte_count = 0;
  for (const CorrectionSeries& series : corrector_state_.series) byte_count += series.count_bytes();
  return byte_count;
}

void BudgetStepper::prepare_references() {
  if (std::exchange(has_prepared_references_, true) || !program_.computes_corrections || !schedule_.get_period())
    return;
  const Phase phase("reference");
  BudgetCorrector::References references;
  for (size_t index = 0; index < program_.initial_states.size(); ++index) {
    references.push_back(create_reference(program_, schedule_, index, context_.pool, context_.budget));
    if (references.back()) continue;
    if (!corrector_state_.series.empty()) throw AccountingError("the checkpoint has a correction that this job lacks");
    return;
  }
  corrector_.emplace(context_, *schedule_.get_period(), terms_, std::move(references), corrector_state_);
}

void BudgetStepper::join_workers(std::span<const double> shares) {
  if (is_window_complete() && terms_.defer_shares(shares)) return;
  state_values_.reset();
  terms_.join_workers(shares, window_count_ == 0 ? nullptr : &window_, get_attachments());
}

void BudgetStepper::begin_window() {
  state_values_.reset();
  window_ = schedule_.take_next_window();
  ++window_count_;
  applied_segment_count_ = 0;
  if (!corrector_) return terms_.begin_window(window_);
  corrector_->begin_selection();
  terms_.begin_window(window_, &*corrector_);
  corrector_->end_selection();
}

// Selections and absorption lie symmetrically about the same point of a period as the references. Otherwise the
// correction would have an error of first order in the time step.
bool BudgetStepper::apply_next_segment(bool is_last_step) {
  const std::optional<matrix::Period>& period = schedule_.get_period();
  const auto is_between_periods = [&] {
    return window_.segments.empty() || applied_segment_count_ % window_.segments.size() == 0;
  };
  const auto resume_window = [&] {
    if (!terms_.has_matrix()) terms_.resume_window(window_);
  };
  const bool starts_period = is_between_periods();
  std::optional<matrix::Layer> first_layer;
  if (period && !period->is_palindromic && starts_period) first_layer = period->layers.front();
  if (is_window_complete()) {
    if (first_layer && window_count_ > 0) {
      for (double& angle : first_layer->angles) angle /= 2;
      resume_window();
      terms_.apply_layer(*first_layer);
    }
    begin_window();
  }
  resume_window();
  if (first_layer) terms_.apply_layer(*first_layer);

  const matrix::Segment& segment = window_.segments[applied_segment_count_++ % window_.segments.size()];
  terms_.apply_absorption(segment.absorption_share / 2);
  if (corrector_ && starts_period) {
    const Phase phase("snapshots", terms_.get_terms().size());
    corrector_->record_first_values();
  }
  for (const matrix::Layer& layer : std::span(segment.layers).subspan(first_layer ? 1 : 0)) terms_.apply_layer(layer);
  const bool ends_corrected_period = corrector_ && is_between_periods();
  if (ends_corrected_period) {
    const Phase phase("snapshots", terms_.get_terms().size());
    corrector_->record_last_values();
  }
  terms_.apply_absorption(segment.absorption_share / 2);
  if (ends_corrected_period) {
    const Phase phase("evaluation", terms_.get_terms().size());
    corrector_->end_period(window_, is_window_complete() || is_last_step);
  }
  return segment.ends_step;
}

matrix::TermTotals BudgetStepper::run_step(uint64_t step_index, RunResult& result,
                                           std::vector<uint64_t>& worker_term_counts) {
  // Most of a run's time goes into the evaluation of new terms, so that can hide the time of its messages.
  const WorkerGroup::IdleTask idle_task(context_.workers, [this] {
    if (!corrector_ || !corrector_->can_prepare_evaluations()) return false;
    const Phase phase("early evaluation");
    corrector_->prepare_evaluations();
    return true;
  });
  while (!apply_next_segment(step_index + 1 == program_.steps.size())) {
  }
  const matrix::TermTotals totals = terms_.verify_terms(&worker_term_counts);
  if (const GrowthStep& step = program_.steps[step_index]; step.ends_repetition)
    record_repetition(step, totals, result);
  if (corrector_) record_corrections(result);
  return totals;
}

void BudgetStepper::record_repetition(const GrowthStep& step, const matrix::TermTotals& totals, RunResult& result) {
  const Phase phase("totals");
  if (!evaluator_ || &evaluator_->get_basis() != step.basis.get()) {
    evaluator_.emplace(*step.basis, program_, &context_.hasher.get_orbits());
    state_values_.reset();
  }
  if (!state_values_) state_values_.emplace(context_, *evaluator_, terms_.get_terms());
  const matrix::OperatorState& state = terms_.get_state();
  const std::vector<double> values = state_values_->compute_values();
  for (size_t index = 0; index < values.size(); ++index)
    result.values[index].push_back(std::ldexp(values[index], state.unit_exponent) + program_.identity_coefficient);

  const auto unscale_square = [&](double square, int unit_exponent) {
    return std::ldexp(square, 2 * (unit_exponent + std::ilogb(result.norm_scale)));
  };
  const matrix::NormTallies& tallies = state.tallies;
  const int tally_exponent = state.initial_unit_exponent;
  result.steps.push_back(
      {.term_count = totals.term_count,
       .retained_norm_squared = unscale_square(static_cast<double>(totals.norm_squared), state.unit_exponent),
       .truncated_norm_squared = unscale_square(
           tallies.removed_norm_squared + tallies.absorbed_norm_squared + tallies.rule_norm_squared, tally_exponent),
       .truncated_l1 = std::ldexp(tallies.error_l1, tally_exponent),
       .layer = step.end_layer});
  result.budget_steps.push_back({.rule_norm_change = unscale_square(tallies.rule_norm_squared, tally_exponent),
                                 .threshold = std::ldexp(state.threshold, state.unit_exponent)});
  add_conserved_terms(program_.conserved_terms, *evaluator_, result);
}

void BudgetStepper::record_corrections(RunResult& result) {
  const size_t periods_per_repetition = get_first_repetition(program_).size() / schedule_.get_period()->step_count;
  result.corrections.resize(corrector_state_.series.size());
  result.loss_scales.resize(corrector_state_.series.size());
  for (size_t index = 0; index < result.corrections.size(); ++index) {
    CorrectionSeries& series = corrector_state_.series[index];
    std::vector<double>& corrections = result.corrections[index];
    while (corrections.size() < corrector_state_.evaluated_count / periods_per_repetition) {
      const uint64_t period_count = (corrections.size() + 1) * periods_per_repetition;
      corrections.push_back(series.compute_correction(period_count));
      result.loss_scales[index].push_back(series.compute_loss_scale(period_count, schedule_.get_period()->rotation));
    }
  }
}

}  // namespace paulimesh
