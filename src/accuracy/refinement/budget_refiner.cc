#include "accuracy/refinement/budget_refiner.h"

#include <algorithm>
#include <cmath>

#include "accuracy/refinement/budget_calibration.h"
#include "accuracy/refinement/error_estimate.h"
#include "circuit/model/input_limits.h"
#include "circuit/states/prepared_state.h"
#include "compiler/passes/path_selection.h"
#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/accuracy-series.md has their measurements.
constexpr uint64_t kFirstBudget = 625;
constexpr uint64_t kBudgetRatio = 4;
constexpr uint64_t kMinLastBudgetRatio = 2;
constexpr size_t kMinBudgetLevelCount = 3;
// Each state multiplies the time of the correction.
constexpr size_t kMaxBudgetStateCount = 4;
// A spin reference can be too expensive for a smaller budget.
constexpr uint64_t kMinCorrectedBudget = 40'000;
// An operator that fills less than this share of the budget is exact to rounding.
constexpr double kSaturatedShare = 0.35;
// A level that is not the last runs for twice its trusted repetitions, and for this further rotation.
constexpr double kComparedRotation = 2.3;
// A level does not end early to save less than this share of its repetitions.
constexpr double kMinSavedShare = 0.2;
// If the evaluations for one state cost more than this multiple of the operator, the last budget shrinks in proportion,
// unless that would not halve it. So the term limit also bounds the time of a model with many interactions.
constexpr double kMaxEvaluationRatio = 4;

constexpr size_t kTypicalTrustedRatio = 3;  // For progress: of the last budget over the first cutoffs.

// The chains of one Gibbs state are an exception, since their noise inflates the error bars of cutoffs
// (journal/thermal-states.md).
size_t get_max_budget_state_count(const Program& program) {
  const bool is_sampled = !program.prepared_states.empty() && program.prepared_states.front()->is_sampled();
  return is_sampled ? kThermalChainCount : kMaxBudgetStateCount;
}

}  // namespace

uint64_t get_max_budget(const AccuracyTarget& target) {
  return std::min({target.max_term_count, target.max_term_budget, kMaxTermBudget});
}

std::optional<BudgetRefiner> BudgetRefiner::create_refiner(const Program& program) {
  const AccuracyTarget& target = program.accuracy.value();
  if (get_max_budget(target) < kFirstBudget * kBudgetRatio * kMinLastBudgetRatio ||
      program.initial_states.size() > get_max_budget_state_count(program) || !program.computes_corrections)
    return std::nullopt;
  // Cutoffs then become exact, at a lower cost for each term.
  if (count_possible_strings(program) <= static_cast<double>(target.max_term_count)) return std::nullopt;
  std::optional<Program> budget_program = make_budget_program(program);
  if (!budget_program || !has_calibrated_error_bars(*budget_program)) return std::nullopt;
  BudgetRefiner refiner(std::make_shared<const Program>(std::move(*budget_program)), target);
  if (refiner.model_.repetition_rotation == 0) return std::nullopt;
  return refiner;
}

BudgetRefiner::BudgetRefiner(std::shared_ptr<const Program> budget_program, const AccuracyTarget& target)
    : program_(std::move(budget_program)),
      tolerance_(target.tolerance),
      max_budget_(get_max_budget(target)),
      model_(make_budget_error_model(*program_)),
      repetition_count_(count_repetitions(*program_)) {
  state_.last_budget = max_budget_;
}

uint64_t BudgetRefiner::select_next_budget(uint64_t term_budget) const {
  const uint64_t next_budget = term_budget == 0 ? kFirstBudget : kBudgetRatio * term_budget;
  return kMinLastBudgetRatio * next_budget <= state_.last_budget ? next_budget : state_.last_budget;
}

// Returns the number of repetitions after which a level may end, if it misses the tolerance after `trusted_count`.
uint64_t BudgetRefiner::select_repetition_count(uint64_t term_budget, uint64_t trusted_count) const {
  const auto count = static_cast<double>(trusted_count);
  const double min_count = term_budget == state_.last_budget
                               ? count + 1
                               : 2 * count + std::ceil(kComparedRotation / model_.repetition_rotation);
  return tolerance_ > 0 && min_count < static_cast<double>(repetition_count_) ? static_cast<uint64_t>(min_count)
                                                                              : repetition_count_;
}

// Error bars fall about with the root of the budget.
size_t BudgetRefiner::predict_trusted_count(uint64_t term_budget) const {
  if (!has_estimates()) return repetition_count_;
  const double gain = std::sqrt(static_cast<double>(term_budget) / static_cast<double>(levels_.front().term_budget));
  return count_trusted_repetitions(reported_result_.refinement.error_estimates, gain * tolerance_);
}

double BudgetRefiner::predict_level_cost(uint64_t term_budget, size_t trusted_count) const {
  return state_.cost.predict_cost(*program_, term_budget, select_repetition_count(term_budget, trusted_count));
}

double BudgetRefiner::predict_next_cost() const {
  return predict_level_cost(get_next_budget(), predict_trusted_count(get_next_budget()));
}

void BudgetRefiner::update_last_budget() {
  if (!has_estimates() || state_.term_budget == state_.last_budget) return;
  const double ratio = state_.cost.get_evaluation_ratio() / static_cast<double>(program_->initial_states.size());
  const double divisor = ratio < kMinLastBudgetRatio * kMaxEvaluationRatio ? 1 : ratio / kMaxEvaluationRatio;
  const auto budget = static_cast<uint64_t>(static_cast<double>(max_budget_) / divisor);
  state_.last_budget = budget < kMinLastBudgetRatio * state_.term_budget ? state_.term_budget : budget;
}

void BudgetRefiner::start_next_level() {
  state_.term_budget = get_next_budget();
  state_.peak_term_count = 0;
  state_.cost = BudgetLevelCost(state_.term_budget);
  state_.min_repetition_count = levels_.size() + 1 < kMinBudgetLevelCount ? repetition_count_ : 0;
}

std::shared_ptr<const Program> BudgetRefiner::make_level_program(const LevelKey& key) const {
  auto program = std::make_shared<Program>(*program_);
  program->truncation.max_term_count = key.term_budget;
  return program;
}

ErrorEstimates BudgetRefiner::estimate_level_errors(const RunResult* present_result) const {
  std::vector<BudgetLevel> levels;
  if (present_result != nullptr) levels.push_back({state_.term_budget, present_result});
  for (const Level& level : levels_) levels.push_back({level.term_budget, &level.result});
  return estimate_budget_errors(levels, model_);
}

bool BudgetRefiner::record_step(const LevelStep& step, const RunResult& result, bool is_work_exhausted) {
  state_.peak_term_count = std::max(state_.peak_term_count, step.stored_term_count);
  if (step.is_last || result.corrections.empty()) return true;
  if (!step.ends_corrected_repetition) return false;
  if (is_work_exhausted) return true;
  if (state_.min_repetition_count == 0) {
    const size_t trusted_count = count_trusted_repetitions(estimate_level_errors(&result), tolerance_);
    if (trusted_count >= step.repetition_count) return false;
    state_.min_repetition_count = select_repetition_count(state_.term_budget, trusted_count);
  }
  return step.repetition_count >= state_.min_repetition_count &&
         static_cast<double>(step.repetition_count) < (1 - kMinSavedShare) * static_cast<double>(repetition_count_);
}

bool BudgetRefiner::has_estimates() const { return levels_.size() >= kMinBudgetLevelCount; }

void BudgetRefiner::end_level(RunResult result, bool is_work_exhausted) {
  const bool is_corrected = !result.corrections.empty();
  const bool is_saturated =
      static_cast<double>(state_.peak_term_count) < kSaturatedShare * static_cast<double>(state_.term_budget);
  state_.saturated_level_count = is_corrected && is_saturated ? state_.saturated_level_count + 1 : 0;
  if (is_corrected) levels_.insert(levels_.begin(), {state_.term_budget, std::move(result)});
  update_reported_result();
  update_last_budget();
  if (has_estimates() && reported_result_.steps.size() == repetition_count_ &&
      count_trusted_repetitions(reported_result_.refinement.error_estimates, tolerance_) == repetition_count_) {
    state_.stop_reason = "tolerance";
  } else if (is_work_exhausted) {
    state_.stop_reason = "max_work";
  } else if (is_corrected ? has_estimates() && state_.saturated_level_count >= 2
                          : state_.term_budget >= kMinCorrectedBudget) {
    state_.stop_reason = "no_improvement";
  } else if (state_.term_budget == state_.last_budget) {
    state_.stop_reason = "max_terms";
  }
  reported_result_.refinement.stop_reason = state_.stop_reason;
}

void BudgetRefiner::update_reported_result() {
  if (!has_estimates()) return;
  reported_result_ = levels_.front().result;
  reported_result_.refinement = {.error_estimates = estimate_level_errors(nullptr),
                                 .stop_reason = state_.stop_reason,
                                 .max_term_count = levels_.front().term_budget};
}

BudgetRefiner::Forecast BudgetRefiner::predict_remaining_levels(size_t cutoff_trusted_count) const {
  Forecast forecast{.trusted_count =
                        count_trusted_repetitions(reported_result_.refinement.error_estimates, tolerance_)};
  if (is_finished()) return forecast;
  for (uint64_t budget = state_.term_budget; budget < state_.last_budget;) {
    forecast.final_budget = budget = select_next_budget(budget);
    const size_t trusted_count =
        has_estimates() ? predict_trusted_count(budget) : kTypicalTrustedRatio * cutoff_trusted_count;
    forecast.trusted_count = trusted_count;
    forecast.cost += predict_level_cost(budget, trusted_count);
    if (has_estimates() && trusted_count == repetition_count_) break;
  }
  return forecast;
}

uint64_t BudgetRefiner::count_kept_result_bytes() const {
  uint64_t byte_count = count_result_bytes(reported_result_);
  for (const Level& level : levels_) byte_count += count_result_bytes(level.result);
  return byte_count;
}

nlohmann::json BudgetRefiner::save_state() const {
  nlohmann::json levels = nlohmann::json::array();
  for (const Level& level : levels_)
    levels.push_back({{"term_budget", level.term_budget}, {"result", pack_run_result(level.result)}});
  return {{"state", state_}, {"levels", std::move(levels)}};
}

void BudgetRefiner::restore_state(const nlohmann::json& document) {
  document.at("state").get_to(state_);
  levels_.clear();
  for (const nlohmann::json& level : document.at("levels"))
    levels_.push_back({level.at("term_budget").get<uint64_t>(), unpack_run_result(level.at("result"))});
  update_reported_result();
}

}  // namespace paulimesh
