#include "engine/refinement/cutoff_refiner.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "compiler/passes/path_selection.h"
#include "engine/state/result_codec.h"
#include "engine/state/run_statistics.h"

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
                                                peak_term_count, repetition_limit, max_repetition_limit, work,
                                                step_offset, layer_offset, previous_statistics)

namespace {

constexpr uint32_t kFormatVersion = 1;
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

}  // namespace

CutoffRefiner::CutoffRefiner(std::shared_ptr<const Program> program)
    : program_(std::move(program)),
      target_(program_->accuracy.value()),
      model_{.identity_coefficient = program_->identity_coefficient,
             .has_weight_limit = program_->truncation.limits.has_limit()},
      repetition_count_(std::ranges::count(program_->steps, true, &GrowthStep::ends_repetition)) {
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

std::shared_ptr<const Program> CutoffRefiner::make_level_program() const {
  return std::make_shared<const Program>(scale_cutoffs(*program_, -state_.level.exponent));
}

bool CutoffRefiner::record_step(const Progress& progress, const RunResult& result) {
  state_.work += static_cast<double>(progress.stored_term_count);
  state_.peak_term_count = std::max(state_.peak_term_count, progress.stored_term_count);
  state_.level.peak_term_counts.resize(result.steps.size(), state_.peak_term_count);
  return progress.step_index == progress.step_count || state_.peak_term_count > target_.max_term_count ||
         (is_work_exhausted() && !defers_work_limit()) ||
         (!program_->gradient && result.steps.size() >= state_.repetition_limit);
}

// An incomplete level lacks derivatives, and the first level has no predecessor that could be reported instead. The
// term limit still ends it, since that bounds the memory.
bool CutoffRefiner::defers_work_limit() const {
  return program_->gradient && state_.previous_levels.empty() && program_->arithmetic_version >= 5;
}

// Whether the term limit has ended the present level, and no level so far has the derivatives of all states.
bool CutoffRefiner::needs_coarser_level() const {
  return program_->gradient && state_.previous_levels.empty() && !is_complete(state_.level.result) &&
         program_->arithmetic_version >= 6;
}

bool CutoffRefiner::is_work_exhausted() const { return target_.max_work && state_.work > *target_.max_work; }

size_t CutoffRefiner::count_trusted(const ErrorEstimates& estimates) const {
  return count_trusted_repetitions(estimates, target_.tolerance);
}

bool CutoffRefiner::is_complete(const RunResult& result) const {
  return program_->gradient ? result.gradients.size() == result.values.size()
                            : result.steps.size() == repetition_count_;
}

void CutoffRefiner::end_level(RunResult result) {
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
      trusted_count < completed_count || completed_count > count_trusted(reported.refinement.error_estimates);
  if (state_.previous_levels.empty() || is_complete(state_.level.result) || (!program_->gradient && is_informative)) {
    reported = state_.level.result;
    reported.refinement = {.cutoff = runs[0].cutoff, .error_estimates = estimates, .stop_reason = {}};
  }
  if (!program_->gradient) update_repetition_limit(estimates, trusted_count);
  std::string& reason = reported.refinement.stop_reason = select_stop_reason(estimates);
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
  if (program_->arithmetic_version < 5) return true;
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
    state_.max_repetition_limit = std::ranges::count_if(state_.level.peak_term_counts, [&](uint64_t term_count) {
      return term_count <= target_.max_term_count || program_->arithmetic_version < 5;
    });
  }
  state_.repetition_limit = state_.max_repetition_limit;
  if (trusted_count < completed_count) {
    const uint64_t kept_count = completed_count + (may_drop_repetition(completed_count) ? 0 : 1);
    state_.repetition_limit = std::min(state_.repetition_limit, kept_count);
  }
  const auto max_term_count = static_cast<double>(target_.max_term_count);
  const double string_count = std::ldexp(1.0, static_cast<int>(program_->initial_basis->modes.size()));
  if (string_count <= max_term_count) return;
  for (size_t repetition = trusted_count + 1; repetition < completed_count; ++repetition) {
    auto term_count = static_cast<double>(state_.level.peak_term_counts[repetition]);
    const double growth = measure_growth(repetition);
    if (term_count < kMinExtrapolatedShare * max_term_count || growth < kSlowGrowth) continue;
    if (!may_drop_repetition(repetition)) continue;
    double error = 0;
    for (const auto& errors : estimates.errors) error = std::max(error, errors[repetition]);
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

std::string CutoffRefiner::select_stop_reason(const ErrorEstimates& estimates) const {
  // The next finer level has already exceeded the term limit.
  if (state_.level.exponent < first_exponent_) return "max_terms";
  const RunResult& result = state_.level.result;
  const bool is_limited = is_work_exhausted() || state_.peak_term_count > target_.max_term_count;
  if (meets_tolerance(result, estimates)) {
    // A gradient has no rigorous bound, and a value whose error is not bounded needs all comparisons.
    const bool is_bounded = !program_->gradient && result.steps.back().truncated_l1 <= target_.tolerance;
    const bool is_compared =
        state_.previous_levels.size() == kComparedLevelCount && is_complete(state_.previous_levels[0].result);
    return is_bounded || is_limited || is_compared ? "tolerance" : "";
  }
  if (is_work_exhausted() && (!defers_work_limit() || is_complete(result))) return "max_work";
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
  if (program_->arithmetic_version >= 5) return "";
  // Older versions extrapolate whether it exceeds the term limit before the first repetition that is not trusted.
  const size_t required_repetition = program_->gradient ? repetition_count_ - 1 : trusted_count;
  const double next_term_count = static_cast<double>(state_.level.peak_term_counts[required_repetition]) *
                                 std::sqrt(measure_growth(required_repetition));
  return next_term_count > static_cast<double>(target_.max_term_count) ? "max_terms" : "";
}

void CutoffRefiner::start_next_level(const Progress& progress, const RunStatistics& statistics) {
  state_.step_offset += progress.step_index;
  state_.layer_offset += progress.layer;
  add_statistics(state_.previous_statistics, statistics);
  state_.peak_term_count = 0;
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

void CutoffRefiner::update_totals(const Progress& progress, const RunStatistics& statistics) {
  progress_ = progress;
  progress_.step_index += state_.step_offset;
  progress_.layer += state_.layer_offset;
  progress_.step_count += state_.has_level_ended ? progress_.step_index : state_.step_offset;
  progress_.layer_count += state_.has_level_ended ? progress_.layer : state_.layer_offset;
  statistics_ = state_.previous_statistics;
  add_statistics(statistics_, statistics);
  if (!is_finished()) return;
  progress_.step_count = progress_.step_index;
  progress_.layer_count = progress_.layer;
}

uint64_t CutoffRefiner::count_kept_result_bytes() const {
  const auto count_level_bytes = [](const RefinementLevel& level) {
    return count_result_bytes(level.result) + level.peak_term_counts.size() * sizeof(uint64_t);
  };
  uint64_t byte_count = count_result_bytes(state_.reported_result) + count_level_bytes(state_.level);
  for (const RefinementLevel& level : state_.previous_levels) byte_count += count_level_bytes(level);
  return byte_count;
}

CapacityError CutoffRefiner::convert_refusal(CapacityError error) const {
  error.step_index += state_.step_offset;
  error.layer += state_.layer_offset;
  error.message = fmt::format("at cutoff {}, {}; a lower accuracy.max_terms stops the job before that",
                              std::ldexp(1.0, -state_.level.exponent), error.message);
  return error;
}

std::string CutoffRefiner::save_state(std::string_view level_state) const {
  return nlohmann::json{{"format_version", kFormatVersion},
                        {"refiner", state_},
                        {"reported_result", pack_run_result(state_.reported_result)},
                        {"level_state", level_state}}
      .dump();
}

std::string CutoffRefiner::restore_state(std::string_view text) {
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    if (document.at("format_version") != kFormatVersion) {
      throw std::runtime_error(fmt::format("the checkpoint has format_version {}; expected {}",
                                           document["format_version"].dump(), kFormatVersion));
    }
    document.at("refiner").get_to(state_);
    state_.reported_result = unpack_run_result(document.at("reported_result"));
    return document.at("level_state").get<std::string>();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
}

}  // namespace paulimesh
