#include "accuracy/refinement/level_scheduler.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "engine/state/result_codec.h"

// Time is counted from terms and evaluations, so it is equal on all machines. Trailing budgets get a quarter of the
// cutoffs' time, or as much if those are expected to miss the tolerance. Trailing cutoffs get as much as the budgets,
// unless those passed them in under half of their time. They then get less, and wait for the last budget if they are
// expected to miss the tolerance.
//
// Cutoffs start at no more than 1/16 of the observable's largest coefficient, and each is 2 to 16 times smaller than
// the last. A level ends before the steps that are not expected to reach the tolerance, which return if the earlier
// ones reach it. Budgets are 625, 2,500, 10,000 and so on up to half of `max_terms`, then `max_terms`. The last ends
// once it misses the tolerance, and the others after twice their trusted steps and four windows. They need a
// `max_terms` below 4^qubits.
//
// Each repetition takes its value from the finest level that reached it, and beyond the trusted ones from the series
// with the smaller bars. If no level reached it, the bar is the observable's 1-norm. Under `max_work`, a budget
// completes its window, and a gradient its first cutoff. A gradient needs a cutoff that completes all passes. If the
// first one exceeds `max_terms`, it is doubled up to three times, which gives very wide bars. If none of those fits,
// the job fails as invalid input.

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. Costs are those of level_cost.h.
constexpr double kMinCostBeforeBudgets = 1;
// Trailing budgets may spend this share of the cost of cutoffs that are expected to meet the tolerance.
constexpr double kTrailingCostShare = 0.25;
// The factor by which the ratio of two costs may be wrong.
constexpr double kCostModelError = 2;

// A run that has outlasted its forecast is taken to need this much longer.
constexpr double kMinRemainingCostShare = 0.05;

double sum_errors(std::span<const double> errors) { return std::accumulate(errors.begin(), errors.end(), 0.0); }

double sum_errors(const ErrorEstimates& estimates) {
  double sum = 0;
  for (const auto& errors : estimates.errors) sum += sum_errors(errors);
  return sum;
}

}  // namespace

LevelScheduler::LevelScheduler(std::shared_ptr<const Program> program)
    : program_(std::move(program)),
      target_(program_->accuracy.value()),
      repetition_count_(count_repetitions(*program_)),
      cutoffs_(program_),
      result_(cutoffs_.get_result()) {}

void LevelScheduler::start_next_level() {
  state_.has_level_ended = false;
  state_.has_budget_level = state_.is_budget_level_next;
  state_.has_budget_level ? budgets_->start_next_level() : cutoffs_.start_next_level();
}

LevelKey LevelScheduler::get_level_key() const {
  return state_.has_budget_level ? budgets_->get_level_key() : cutoffs_.get_level_key();
}

std::shared_ptr<const Program> LevelScheduler::make_level_program(const LevelKey& key) const {
  return key.term_budget > 0 ? budgets_.value().make_level_program(key) : cutoffs_.make_level_program(key);
}

bool LevelScheduler::is_work_exhausted() const { return target_.max_work && state_.work > *target_.max_work; }

bool LevelScheduler::record_step(const LevelStep& step, const RunResult& result) {
  const auto term_count = static_cast<double>(step.stored_term_count);
  state_.work += term_count;
  if (state_.has_budget_level) {
    state_.budget_cost += budgets_->record_cost(step);
  } else {
    state_.cutoff_cost += compute_cutoff_step_cost(*program_, term_count) + compute_cutoff_evaluation_cost(step);
  }
  return state_.has_budget_level ? budgets_->record_step(step, result, is_work_exhausted())
                                 : cutoffs_.record_step(step, is_work_exhausted());
}

void LevelScheduler::end_level(RunResult result) {
  state_.has_level_ended = true;
  state_.has_budget_level ? budgets_->end_level(std::move(result), is_work_exhausted())
                          : cutoffs_.end_level(std::move(result), is_work_exhausted());
  if (state_.has_budget_level)
    state_.budget_milestones.push_back({count_trusted(budgets_->get_result()), state_.budget_cost});
  const Decision decision = select_next_level();
  state_.is_budget_level_next = decision == Decision::kBudget;
  update_result();
  if (decision == Decision::kStop) result_.refinement.stop_reason = state_.stop_reason = select_stop_reason();
  update_forecast();
}

// A repetition that no level has reached gets the range of the observable.
ErrorEstimates LevelScheduler::complete_estimates(const RunResult& result) const {
  ErrorEstimates output = result.refinement.error_estimates;
  const ErrorModel model = program_->correlator
                               ? ErrorModel{.l1_norm = result.correlator.source_norm * result.correlator.probe_norm}
                               : cutoffs_.get_error_model();
  for (auto& estimates : output.estimates) estimates.resize(repetition_count_, model.identity_coefficient);
  for (auto& errors : output.errors) errors.resize(repetition_count_, model.l1_norm);
  return output;
}

bool LevelScheduler::do_budgets_lead() const {
  if (!has_budget_estimates()) return false;
  const auto rank_result = [&](const RunResult& result) {
    const ErrorEstimates estimates = complete_estimates(result);
    return std::tuple(result.refinement.stop_reason == "tolerance",
                      count_trusted_repetitions(estimates, target_.tolerance), -sum_errors(estimates));
  };
  return rank_result(budgets_->get_result()) > rank_result(cutoffs_.get_result());
}

size_t LevelScheduler::count_trusted(const RunResult& result) const {
  return count_trusted_repetitions(result.refinement.error_estimates, target_.tolerance);
}

// A series that leads only because it has had more time says nothing about the other. So the share is the cost at which
// the budgets passed the cutoffs, over the cost of those.
double LevelScheduler::compute_cutoff_share() const {
  const size_t trusted_count = count_trusted(cutoffs_.get_result());
  const auto milestone = std::ranges::find_if(
      state_.budget_milestones, [&](const Milestone& candidate) { return candidate.trusted_count > trusted_count; });
  return milestone == state_.budget_milestones.end()
             ? 1
             : std::min(kCostModelError * milestone->cost / state_.cutoff_cost, 1.0);
}

bool LevelScheduler::can_cutoffs_take_lead() const {
  if (cutoffs_.is_finished()) return false;
  const Refinement& budget_refinement = budgets_->get_result().refinement;
  // Cutoffs resolve smaller errors than the integers of a budget.
  if (budget_refinement.stop_reason == "no_improvement") return true;
  return target_.tolerance > 0 && cutoffs_.get_repetition_limit() > count_trusted(budgets_->get_result());
}

bool LevelScheduler::are_cutoffs_expected_to_miss() const {
  return cutoffs_.get_result().refinement.stop_reason == "max_terms" || target_.tolerance == 0 ||
         cutoffs_.get_repetition_limit() < repetition_count_;
}

LevelScheduler::Decision LevelScheduler::select_next_level() {
  if (do_budgets_lead()) {
    if (is_work_exhausted() || budgets_->get_result().refinement.stop_reason == "tolerance") return Decision::kStop;
    if (budgets_->is_finished()) return can_cutoffs_take_lead() ? Decision::kCutoff : Decision::kStop;
    const double share = compute_cutoff_share();
    // Slower cutoffs that will not end the job can wait until the last budget shows whether they could lead.
    if (share < 1 && are_cutoffs_expected_to_miss()) return Decision::kBudget;
    const bool is_cutoff_due = state_.cutoff_cost + cutoffs_.predict_next_cost() <=
                               share * (state_.budget_cost + budgets_->predict_next_cost());
    return is_cutoff_due && can_cutoffs_take_lead() ? Decision::kCutoff : Decision::kBudget;
  }
  const Decision without_budget =
      cutoffs_.is_finished() || (is_work_exhausted() && state_.has_budget_level) ? Decision::kStop : Decision::kCutoff;
  const bool is_limited = cutoffs_.get_result().refinement.stop_reason == "max_terms";
  if (is_work_exhausted() || (cutoffs_.is_finished() ? !is_limited : state_.cutoff_cost < kMinCostBeforeBudgets))
    return without_budget;
  if (!std::exchange(state_.has_created_budgets, true)) budgets_ = BudgetRefiner::create_refiner(*program_);
  if (!has_further_budget()) return without_budget;
  const double cost = state_.budget_cost + budgets_->predict_next_cost();
  const bool is_budget_due = are_cutoffs_expected_to_miss() ? !budgets_->has_estimates() || cost <= state_.cutoff_cost
                                                            : cost <= kTrailingCostShare * state_.cutoff_cost;
  return is_budget_due ? Decision::kBudget : without_budget;
}

std::string LevelScheduler::select_stop_reason() const {
  if (!program_->gradient &&
      count_trusted_repetitions(result_.refinement.error_estimates, target_.tolerance) == repetition_count_)
    return "tolerance";
  // If cutoffs have continued after the budgets could not improve, they know what is missing.
  const std::string& cutoff_reason = cutoffs_.get_result().refinement.stop_reason;
  if (!cutoff_reason.empty() && !state_.has_budget_level) return cutoff_reason;
  return is_work_exhausted() ? "max_work" : "max_terms";
}

void LevelScheduler::update_result() {
  const bool has_budget_result = do_budgets_lead();
  result_ = has_budget_result ? budgets_->get_result() : cutoffs_.get_result();
  result_.refinement.stop_reason = state_.stop_reason;
  ErrorEstimates& estimates = result_.refinement.error_estimates = complete_estimates(result_);
  for (auto& values : result_.correlator.imaginary_values) values.resize(repetition_count_);
  if (!has_budget_estimates()) return;
  // The series changes at most once, where the leading one misses the tolerance.
  const ErrorEstimates other = complete_estimates(has_budget_result ? cutoffs_.get_result() : budgets_->get_result());
  for (size_t state = 0; state < estimates.errors.size(); ++state) {
    const size_t count = count_trusted_repetitions(estimates.errors[state], target_.tolerance);
    if (sum_errors(std::span(other.errors[state]).subspan(count)) <
        sum_errors(std::span(estimates.errors[state]).subspan(count)))
      replace_later_estimates(other, state, count, estimates);
  }
}

// Budgets mostly take the lead from cutoffs that miss the tolerance, so they are assumed to until they have estimates.
void LevelScheduler::update_forecast() {
  const bool expects_budget_result =
      has_budget_estimates() ? do_budgets_lead() : has_further_budget() && are_cutoffs_expected_to_miss();
  const BudgetRefiner::Forecast forecast =
      expects_budget_result ? budgets_->predict_remaining_levels(count_trusted(result_)) : BudgetRefiner::Forecast();
  state_.predicted_budget = has_budget_estimates() ? forecast.final_budget : 0;
  double cutoff_cost = state_.cutoff_cost;
  double budget_cost = state_.budget_cost + forecast.cost;
  if (!expects_budget_result) {
    cutoff_cost += cutoffs_.predict_remaining_cost();
    if (state_.is_budget_level_next) budget_cost += budgets_->predict_next_cost();
    if (has_further_budget()) budget_cost = std::max(budget_cost, kTrailingCostShare * cutoff_cost);
  } else if (target_.tolerance > 0) {
    // Cutoffs continue after the last budget for as long as they could take the lead.
    cutoff_cost += std::max(cutoffs_.predict_remaining_cost(forecast.trusted_count),
                            state_.is_budget_level_next ? 0 : cutoffs_.predict_next_cost());
  }
  state_.predicted_cost = cutoff_cost + budget_cost;
}

uint64_t LevelScheduler::get_next_term_budget() const {
  if (!state_.is_budget_level_next) return 0;
  return state_.has_level_ended ? budgets_->get_next_budget() : get_level_key().term_budget;
}

void LevelScheduler::write_forecast(Progress& progress) const {
  const double cost = state_.cutoff_cost + state_.budget_cost;
  const double total_cost = std::max(state_.predicted_cost, (1 + kMinRemainingCostShare) * cost);
  progress.completed_fraction = is_finished() ? 1 : state_.predicted_cost > 0 ? cost / total_cost : 0;
  progress.next_term_budget = get_next_term_budget();
  progress.final_term_budget = std::max(state_.predicted_budget, progress.next_term_budget);
}

uint64_t LevelScheduler::count_kept_result_bytes() const {
  return count_result_bytes(result_) + cutoffs_.count_kept_result_bytes() +
         (budgets_ ? budgets_->count_kept_result_bytes() : 0);
}

void LevelScheduler::save_state(nlohmann::json& document) const {
  cutoffs_.save_state(document);
  document["scheduler"] = state_;
  if (budgets_) document["budgets"] = budgets_->save_state();
}

void LevelScheduler::restore_state(const nlohmann::json& document) {
  cutoffs_.restore_state(document);
  if (!document.contains("scheduler")) {
    // Format version 1 has only cutoffs. Its runs are read, and never continued.
    result_ = cutoffs_.get_result();
    state_.has_level_ended = document.at("refiner").at("has_level_ended");
    state_.stop_reason = result_.refinement.stop_reason;
    return;
  }
  document.at("scheduler").get_to(state_);
  budgets_.reset();
  if (document.contains("budgets")) {
    budgets_ = BudgetRefiner::create_refiner(*program_);
    if (!budgets_) throw std::runtime_error("the checkpoint has term budgets, but its job allows none");
    budgets_->restore_state(document["budgets"]);
  }
  update_result();
}

}  // namespace paulimesh
