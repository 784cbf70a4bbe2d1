#include "accuracy/refinement/cutoff_refiner.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "accuracy/refinement/level_cost.h"
#include "compiler/passes/path_selection.h"
#include "engine/state/result_codec.h"
#include "engine/state/schedule.h"

namespace paulimesh {

void to_json(nlohmann::json& document, const RefinementLevel& level) {
  document = {{"exponent", level.exponent},
              {"result", pack_run_result(level.result)},
              {"peak_term_counts", level.peak_term_counts}};
}

void from_json(const nlohmann::json& document, RefinementLevel& level) {
  document.at("exponent").get_to(level.exponent);
  level.result = unpack_run_result(document.at("result"));
  document.at("peak_term_counts").get_to(level.peak_term_counts);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RefinerState, level, previous_levels, has_level_ended, exponent_step,
                                                peak_term_count, evaluation_cost, repetition_limit,
                                                max_repetition_limit)

namespace {

constexpr double kFirstCutoffDivisor = 16;    // Of the observable's largest magnitude.
constexpr int32_t kExponentRange = 56;        // Smaller cutoffs are below the rounding error.
constexpr int32_t kMaxCoarserLevelCount = 3;  // A further one could remove the whole observable.
constexpr size_t kComparedLevelCount = 4;
// While the operator grows by less than this factor, the exponent advances in larger steps.
constexpr double kSlowGrowth = 1.25;
constexpr int32_t kMaxExponentStep = 4;
// Growth rates are extrapolated to the term limit only from this share of it on.
constexpr double kMinExtrapolatedShare = 1.0 / 256;
// A repetition may be dropped only if the one before it multiplies the term count by at most this factor.
constexpr double kMaxGrowthBeforeDrop = 4;
constexpr double kErrorMargin = 4;
constexpr double kMinTruncatedNormRatio = 1.1;
// The factors by which halving the cutoff changes the terms and the error bars, for forecasts.
constexpr double kTypicalLevelGrowth = 3;
constexpr double kTypicalLevelGain = 1.75;

// Gives `finer` the estimates of the repetitions that only `coarser` has reached.
void append_later_estimates(const RunResult& coarser, RunResult& finer) {
  const auto append_rows = [](const std::vector<std::vector<double>>& source, std::vector<std::vector<double>>& rows) {
    rows.resize(std::max(rows.size(), source.size()));
    for (size_t row = 0; row < source.size(); ++row) {
      for (size_t index = rows[row].size(); index < source[row].size(); ++index)
        rows[row].push_back(source[row][index]);
    }
  };
  append_rows(coarser.refinement.error_estimates.estimates, finer.refinement.error_estimates.estimates);
  append_rows(coarser.refinement.error_estimates.errors, finer.refinement.error_estimates.errors);
  // A correlator's imaginary parts have no other estimates than these.
  append_rows(coarser.correlator.imaginary_values, finer.correlator.imaginary_values);
}

}  // namespace

CutoffRefiner::CutoffRefiner(std::shared_ptr<const Program> program)
    : program_(std::move(program)),
      target_(program_->accuracy.value()),
      model_{.identity_coefficient = program_->identity_coefficient,
             .has_weight_limit = program_->truncation.limits.has_limit()},
      repetition_count_(count_repetitions(*program_)) {
  double max_magnitude = 0;
  for (const CompiledTerm& term : program_->observable) {
    model_.l1_norm += std::abs(term.coefficient);
    max_magnitude = std::max(max_magnitude, std::abs(term.coefficient));
  }
  for (const CompiledTerm& term : program_->conserved_terms) model_.l1_norm += std::abs(term.coefficient);
  if (max_magnitude > 0) {
    state_.level.exponent = -std::ilogb(max_magnitude / program_->truncation.cutoff / kFirstCutoffDivisor);
  }
  first_exponent_ = state_.level.exponent;
  max_exponent_ = first_exponent_ + kExponentRange;
  state_.repetition_limit = state_.max_repetition_limit = repetition_count_;
  state_.reported_result.values.resize(program_->initial_states.size());
}

std::shared_ptr<const Program> CutoffRefiner::make_level_program(const LevelKey& key) const {
  return std::make_shared<const Program>(scale_cutoffs(*program_, -key.exponent));
}

bool CutoffRefiner::record_step(const LevelStep& step, bool is_work_exhausted) {
  state_.peak_term_count = std::max(state_.peak_term_count, step.stored_term_count);
  state_.evaluation_cost += compute_cutoff_evaluation_cost(step);
  state_.level.peak_term_counts.resize(step.repetition_count, state_.peak_term_count);
  return step.is_last || state_.peak_term_count > target_.max_term_count ||
         (is_work_exhausted && !defers_work_limit()) ||
         (!program_->gradient && step.repetition_count >= state_.repetition_limit);
}

// An incomplete level lacks derivatives, and the first level has no predecessor that could be reported instead. The
// term limit still ends it, since that bounds the memory.
bool CutoffRefiner::defers_work_limit() const { return program_->gradient && state_.previous_levels.empty(); }

// Whether the term limit has ended the present level, and no level so far has the derivatives of all states.
bool CutoffRefiner::needs_coarser_level() const {
  return program_->gradient && state_.previous_levels.empty() && !is_complete(state_.level.result);
}

size_t CutoffRefiner::count_trusted(const ErrorEstimates& estimates) const {
  return count_trusted_repetitions(estimates, target_.tolerance);
}

bool CutoffRefiner::is_complete(const RunResult& result) const {
  return program_->gradient ? result.gradients.size() == result.values.size()
                            : result.steps.size() == repetition_count_;
}

void CutoffRefiner::end_level(RunResult result, bool is_work_exhausted) {
  state_.has_level_ended = true;
  state_.level.result = std::move(result);
  if (needs_coarser_level()) {
    if (state_.level.exponent > first_exponent_ - kMaxCoarserLevelCount) return;
    throw InvalidInput(
        fmt::format("accuracy.max_terms: {} is too small for a gradient; the coarsest cutoff, {}, needs at least {} "
                    "stored terms",
                    target_.max_term_count, std::ldexp(1.0, -state_.level.exponent), state_.peak_term_count));
  }
  std::vector<ComparedRun> runs = {{std::ldexp(1.0, -state_.level.exponent), &state_.level.result}};
  for (const RefinementLevel& level : state_.previous_levels)
    runs.push_back({std::ldexp(1.0, -level.exponent), &level.result});
  const ErrorEstimates estimates = estimate_errors(runs, model_);
  const size_t trusted_count = count_trusted(estimates);
  const size_t completed_count = state_.level.result.steps.size();

  // A finer level is better evidence, unless a limit ended it where the reported one is still within the tolerance.
  RunResult& reported = state_.reported_result;
  const bool is_informative =
      trusted_count < completed_count ||
      completed_count > std::min(count_trusted(reported.refinement.error_estimates), reported.steps.size());
  if (state_.previous_levels.empty() || is_complete(state_.level.result) || (!program_->gradient && is_informative)) {
    const RunResult coarser = std::exchange(reported, state_.level.result);
    reported.refinement = {.cutoff = runs[0].cutoff, .error_estimates = estimates, .stop_reason = {}};
    append_later_estimates(coarser, reported);
  }
  if (!program_->gradient && target_.tolerance > 0) update_repetition_limit(estimates, trusted_count);
  std::string& reason = reported.refinement.stop_reason = select_stop_reason(estimates, is_work_exhausted);
  // A limit may end a level that only served as a further comparison.
  if (!reason.empty() && meets_tolerance(reported, reported.refinement.error_estimates)) reason = "tolerance";
}

bool CutoffRefiner::meets_tolerance(const RunResult& result, const ErrorEstimates& estimates) const {
  return is_complete(result) && count_trusted(estimates) == repetition_count_ &&
         are_gradients_trusted(estimates, target_.tolerance);
}

// Returns the ratio of the term counts of the last two levels, as far as both got, or 1 if it is unknown.
double CutoffRefiner::measure_growth(size_t repetition) const {
  if (state_.previous_levels.empty()) return 1;
  const std::vector<uint64_t>& previous_counts = state_.previous_levels[0].peak_term_counts;
  repetition = std::min(repetition, previous_counts.size() - 1);
  return static_cast<double>(state_.level.peak_term_counts.at(repetition) + 1) /
         static_cast<double>(previous_counts.at(repetition) + 1);
}

// A dropped repetition can return at a far smaller cutoff, and one step of a fast-growing operator could then exceed
// the term limit by orders of magnitude. Such a repetition therefore runs at every level until it exceeds that limit.
bool CutoffRefiner::may_drop_repetition(size_t repetition) const {
  const std::vector<uint64_t>& counts = state_.level.peak_term_counts;
  return repetition >= 2 && static_cast<double>(counts.at(repetition - 1)) <=
                                kMaxGrowthBeforeDrop * static_cast<double>(counts.at(repetition - 2));
}

// Drops the repetitions whose error would exceed the tolerance even if each level that fits the term limit halved it.
// That is an extrapolation, so they return once all earlier ones are trusted within the limit.
void CutoffRefiner::update_repetition_limit(const ErrorEstimates& estimates, size_t trusted_count) {
  const size_t completed_count = state_.level.result.steps.size();
  if (state_.peak_term_count > target_.max_term_count) {
    // A repetition whose last step exceeded the limit is complete, but each further level would exceed it by more.
    state_.max_repetition_limit = std::ranges::count_if(
        state_.level.peak_term_counts, [&](uint64_t term_count) { return term_count <= target_.max_term_count; });
  }
  state_.repetition_limit = state_.max_repetition_limit;
  if (trusted_count < completed_count) {
    const uint64_t kept_count = completed_count + (may_drop_repetition(completed_count) ? 0 : 1);
    state_.repetition_limit = std::min(state_.repetition_limit, kept_count);
  }
  const auto max_term_count = static_cast<double>(target_.max_term_count);
  const double string_count = count_possible_strings(*program_);
  if (string_count <= max_term_count) return;
  for (size_t repetition = trusted_count + 1; repetition < completed_count; ++repetition) {
    auto term_count = static_cast<double>(state_.level.peak_term_counts[repetition]);
    const double growth = measure_growth(repetition);
    if (term_count < kMinExtrapolatedShare * max_term_count || growth < kSlowGrowth) continue;
    if (!may_drop_repetition(repetition)) continue;
    double error = find_max_error(estimates, repetition);
    while (term_count < max_term_count) {
      term_count *= growth;
      error /= 2;
    }
    if (error > kErrorMargin * target_.tolerance) {
      state_.repetition_limit = repetition;
      return;
    }
  }
}

bool CutoffRefiner::is_improvement_possible(size_t repetition) const {
  const StepRecord& step = state_.level.result.steps[repetition];
  if (state_.level.exponent >= max_exponent_ || step.truncated_l1 == 0) return false;
  if (!model_.has_weight_limit || state_.previous_levels.size() < kComparedLevelCount) return true;
  // If several levels added terms without lowering the truncated norm, the weight limit removes that norm.
  const auto has_lower_count = [&](const RefinementLevel& level) {
    // A level that ended before `repetition` is no evidence.
    return repetition < level.result.steps.size() && level.result.steps[repetition].term_count < step.term_count;
  };
  return !std::ranges::all_of(state_.previous_levels, has_lower_count) ||
         state_.previous_levels.back().result.steps[repetition].truncated_norm_squared >
             kMinTruncatedNormRatio * step.truncated_norm_squared;
}

std::string CutoffRefiner::select_stop_reason(const ErrorEstimates& estimates, bool is_work_exhausted) const {
  // The next finer level has already exceeded the term limit.
  if (state_.level.exponent < first_exponent_) return "max_terms";
  const RunResult& result = state_.level.result;
  const bool is_limited = is_work_exhausted || state_.peak_term_count > target_.max_term_count;
  if (meets_tolerance(result, estimates)) {
    // A gradient has no rigorous bound, and a value whose error is not bounded needs all comparisons.
    const bool is_bounded = !program_->gradient && result.steps.back().truncated_l1 <= target_.tolerance;
    const bool is_compared =
        state_.previous_levels.size() == kComparedLevelCount && is_complete(state_.previous_levels[0].result);
    return is_bounded || is_limited || is_compared ? "tolerance" : "";
  }
  if (is_work_exhausted && (!defers_work_limit() || is_complete(result))) return "max_work";
  if (target_.tolerance == 0) {
    if (is_limited) return "max_terms";
    const bool can_improve = program_->gradient && !model_.has_weight_limit
                                 ? state_.level.exponent < max_exponent_
                                 : is_improvement_possible(repetition_count_ - 1);
    return can_improve ? "" : "no_improvement";
  }
  const size_t trusted_count = count_trusted(estimates);
  if (program_->gradient ? is_limited : trusted_count >= state_.repetition_limit) return "max_terms";
  if (!program_->gradient && trusted_count == result.steps.size()) return "";  // The dropped repetitions are due.
  // Truncated tangents are in no norm, so a smaller cutoff may improve the derivatives of exact values.
  const bool is_only_gradient_missing = trusted_count == repetition_count_ && !model_.has_weight_limit;
  if (is_only_gradient_missing ? state_.level.exponent >= max_exponent_
                               : !is_improvement_possible(std::min<size_t>(trusted_count, repetition_count_ - 1))) {
    return "no_improvement";
  }
  // The operator can saturate at any term count, so only running the next level shows whether it fits the term limit.
  return "";
}

void CutoffRefiner::start_next_level() {
  if (!state_.has_level_ended) return;
  state_.peak_term_count = 0;
  state_.evaluation_cost = 0;
  state_.has_level_ended = false;
  if (needs_coarser_level()) {
    state_.level = {.exponent = state_.level.exponent - 1, .result = {}, .peak_term_counts = {}};
    return;
  }
  const bool is_growth_slow =
      !state_.previous_levels.empty() && measure_growth(state_.level.result.steps.size() - 1) < kSlowGrowth;
  state_.exponent_step = is_growth_slow ? std::min(2 * state_.exponent_step, kMaxExponentStep) : 1;
  RefinementLevel level = {
      .exponent = state_.level.exponent + state_.exponent_step, .result = {}, .peak_term_counts = {}};
  state_.previous_levels.insert(state_.previous_levels.begin(), std::exchange(state_.level, std::move(level)));
  if (state_.previous_levels.size() > kComparedLevelCount) state_.previous_levels.pop_back();
}

uint64_t CutoffRefiner::get_last_peak_term_count() const {
  if (state_.has_level_ended) return state_.peak_term_count;
  if (state_.previous_levels.empty() || state_.previous_levels[0].peak_term_counts.empty()) return 0;
  return state_.previous_levels[0].peak_term_counts.back();
}

// A correction samples the small terms, so its cost grows about with their root.
double CutoffRefiner::measure_evaluation_rate() const {
  double root_sum = 1;
  for (const uint64_t term_count : state_.level.peak_term_counts)
    root_sum += std::sqrt(static_cast<double>(term_count));
  return state_.evaluation_cost / root_sum;
}

double CutoffRefiner::compute_repetition_cost(double stored_term_count, double evaluation_rate) const {
  return static_cast<double>(count_passes(*program_) * get_first_repetition(*program_).size()) *
             compute_cutoff_step_cost(*program_, stored_term_count) +
         evaluation_rate * std::sqrt(stored_term_count);
}

double CutoffRefiner::predict_next_cost() const {
  const std::vector<uint64_t>& counts = state_.level.peak_term_counts;
  const double evaluation_rate = measure_evaluation_rate();
  double cost = 0;
  for (size_t index = 0; index < std::min<size_t>(counts.size(), state_.repetition_limit); ++index)
    cost += compute_repetition_cost(kTypicalLevelGrowth * static_cast<double>(counts[index]), evaluation_rate);
  return cost;
}

// Simulates the further levels, each of which multiplies the terms like the last one.
double CutoffRefiner::predict_remaining_cost(size_t min_repetition_count) const {
  const ErrorEstimates& estimates = state_.reported_result.refinement.error_estimates;
  if (is_finished() || estimates.errors.empty()) return 0;
  const auto max_term_count = static_cast<double>(target_.max_term_count);
  const double string_count = count_possible_strings(*program_);
  double gradient_error = 0;
  for (const auto& errors : estimates.gradient_errors) {
    for (const double error : errors) gradient_error = std::max(gradient_error, error);
  }
  struct Repetition {
    double term_count;
    double growth;
    double excess_error;  // Over the tolerance.
  };
  std::vector<Repetition> repetitions;
  const std::vector<uint64_t>& counts = state_.level.peak_term_counts;
  for (size_t index = 0; index < std::min<size_t>(counts.size(), state_.repetition_limit); ++index) {
    const double growth = state_.previous_levels.empty() ? kTypicalLevelGrowth : measure_growth(index);
    repetitions.push_back({std::max(static_cast<double>(counts[index]), 1.0),
                           std::pow(std::max(growth, 1.0), 1.0 / state_.exponent_step),
                           std::max(find_max_error(estimates, index), gradient_error) / target_.tolerance});
  }
  const double evaluation_rate = measure_evaluation_rate();
  double cost = 0;
  for (int32_t exponent = state_.level.exponent; exponent < max_exponent_ && repetitions.size() > min_repetition_count;
       ++exponent) {
    bool is_limited = false;
    for (size_t index = 0; index < repetitions.size(); ++index) {
      Repetition& repetition = repetitions[index];
      const bool is_dropped = !program_->gradient && target_.tolerance > 0 && index > 0 &&
                              repetitions[index - 1].excess_error > 1 &&
                              repetition.term_count >= kMinExtrapolatedShare * max_term_count &&
                              std::log2(repetition.excess_error / kErrorMargin) * std::log(repetition.growth) >
                                  std::log(max_term_count / repetition.term_count);
      if (!is_dropped) {
        repetition.term_count = std::min(repetition.term_count * repetition.growth, string_count);
        repetition.excess_error /= kTypicalLevelGain;
        cost += compute_repetition_cost(repetition.term_count, evaluation_rate);
        is_limited = repetition.term_count > max_term_count;
      }
      if (is_dropped || is_limited) repetitions.resize(index);
    }
    const auto is_trusted = [](const Repetition& repetition) { return repetition.excess_error <= 1; };
    if ((is_limited && (program_->gradient || target_.tolerance == 0)) || std::ranges::all_of(repetitions, is_trusted))
      break;
  }
  return cost;
}

uint64_t CutoffRefiner::count_kept_result_bytes() const {
  const auto count_level_bytes = [](const RefinementLevel& level) {
    return count_result_bytes(level.result) + level.peak_term_counts.size() * sizeof(uint64_t);
  };
  uint64_t byte_count = count_result_bytes(state_.reported_result) + count_level_bytes(state_.level);
  for (const RefinementLevel& level : state_.previous_levels) byte_count += count_level_bytes(level);
  return byte_count;
}

void CutoffRefiner::save_state(nlohmann::json& document) const {
  document["refiner"] = state_;
  document["reported_result"] = pack_run_result(state_.reported_result);
}

void CutoffRefiner::restore_state(const nlohmann::json& document) {
  document.at("refiner").get_to(state_);
  state_.reported_result = unpack_run_result(document.at("reported_result"));
}

}  // namespace paulimesh
