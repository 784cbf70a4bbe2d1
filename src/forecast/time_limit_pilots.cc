#include "forecast/time_limit_pilots.h"

#include <algorithm>
#include <cmath>

#include "forecast/job_pilot.h"
#include "forecast/pilot.h"
#include "forecast/time_limit.h"

namespace paulimesh {
namespace {

// The sequence of the budgets of BudgetRefiner. A limit includes those that it is kMinLimitOverBudget times as large
// as. journal/level-costs.md has the measurements of all these constants.
constexpr uint64_t kFirstSequenceBudget = 625;
constexpr uint64_t kSequenceBudgetRatio = 4;
constexpr uint64_t kMinLimitOverBudget = 2;
// Below this limit a job has only cutoffs, whose time predicts nothing about the far more accurate budgets.
constexpr uint64_t kMinLimitWithBudgets = 5'000;
constexpr uint64_t kFirstSequenceLimitWithBudgets = 10'000;
constexpr double kMaxCutoffLimitRatio = 12;  // A larger one needs a pilot in between.
constexpr double kMinPilotGain = 1.5;
constexpr double kLimitSearchFactor = 1.02;

constexpr double kPlannedShareOfTime = 0.9;
constexpr double kDeadlineShareOfTime = 0.98;
// A pilot that the job cannot replace by an earlier one must leave it time.
constexpr double kEarlyDeadlineShareOfTime = 0.5;
// A level with x times the terms takes x^kLevelTimeExponent times as long. A higher limit also repeats this share of
// the time of the last level.
constexpr double kLevelTimeExponent = 1.1;
constexpr double kRepeatedLevelShare = 0.3;
// The share of the time that grows with the limit: of the other levels in the first pilot with budgets, and of a first
// pilot without budgets. No later pilot repeats the rest.
constexpr double kGrowingOtherLevelShare = 0.1;
constexpr double kGrowingFirstPilotShare = 0.4;
constexpr double kUnpilotedShareOfTime = 1.0 / 16;  // The largest limit needs no pilot if it nominally takes no longer.
constexpr size_t kMaxReusedRunCount = 64;           // A state takes up to about 1 MB.

// Returns the least budget of the sequence that a run with `term_limit` does not have.
uint64_t find_missing_budget(uint64_t term_limit) {
  uint64_t budget = kFirstSequenceBudget;
  while (budget == term_limit || kMinLimitOverBudget * budget <= term_limit) budget *= kSequenceBudgetRatio;
  return budget;
}

// Returns the part of the time of a pilot that grows with the limit, if later pilots reuse its levels.
double measure_last_level_seconds(const JobPilot& pilot, const std::optional<JobPilot>& previous_pilot) {
  if (pilot.reports_term_budget && !(previous_pilot && previous_pilot->reports_term_budget))
    return std::lerp(pilot.last_budget_seconds, pilot.cost.seconds, kGrowingOtherLevelShare);
  return (previous_pilot ? 1 : kGrowingFirstPilotShare) * pilot.cost.seconds;
}

uint64_t keep_limit_without_gain(uint64_t pilot_limit, uint64_t limit, uint64_t max_limit) {
  const bool has_gain = static_cast<double>(limit) >= kMinPilotGain * static_cast<double>(pilot_limit);
  return has_gain || limit == max_limit ? limit : pilot_limit;
}

uint64_t convert_seconds(Job& job, const LocalOptions& options, double seconds) {
  job.accuracy.value().max_seconds = seconds;
  return convert_time_limit(job, options.thread_count, static_cast<double>(options.memory_bytes));
}

// The pilots are most of the job, so their progress is the elapsed share of `max_seconds`.
auto make_elapsed_time_reporter(const LocalOptions& options, double start_seconds, double max_seconds) {
  return [&options, start_seconds, max_seconds](JobProgress progress) {
    const double share = std::min((read_wall_seconds() - start_seconds) / max_seconds, 1.0);
    progress.layer = static_cast<uint64_t>(share * static_cast<double>(progress.layer_count));
    progress.finished_run_count = 0;
    options.report_progress(progress);
  };
}

}  // namespace

uint64_t select_next_budget_limit(uint64_t pilot_limit, double time_ratio, uint64_t max_limit) {
  const auto predict_level_time = [&](uint64_t term_count) {
    return std::pow(static_cast<double>(term_count) / static_cast<double>(pilot_limit), kLevelTimeExponent);
  };
  const uint64_t budget = find_missing_budget(pilot_limit);
  const auto includes_budget = [&](uint64_t limit) { return kMinLimitOverBudget * budget <= limit; };
  uint64_t limit = pilot_limit;
  while (limit < max_limit && !(includes_budget(limit) && budget > pilot_limit)) {
    const auto next_limit =
        std::min(static_cast<uint64_t>(std::ceil(kLimitSearchFactor * static_cast<double>(limit))), max_limit);
    const double budget_time = includes_budget(next_limit) ? predict_level_time(budget) : 0;
    if (kRepeatedLevelShare + budget_time + predict_level_time(next_limit) > time_ratio ||
        kMinLimitOverBudget * kSequenceBudgetRatio * budget <= next_limit)
      break;
    limit = next_limit;
  }
  if (includes_budget(limit) && budget > pilot_limit) return budget;
  return keep_limit_without_gain(pilot_limit, limit, max_limit);
}

uint64_t select_next_cutoff_limit(uint64_t pilot_limit, double time_ratio, uint64_t max_limit) {
  const auto term_count = static_cast<double>(pilot_limit);
  const double ratio = std::pow(std::max(time_ratio - kRepeatedLevelShare, 1.0), 1 / kLevelTimeExponent);
  const double limit = std::min(ratio * term_count, static_cast<double>(max_limit));
  if (limit >= kMaxCutoffLimitRatio * term_count) return kSequenceBudgetRatio * pilot_limit;
  return keep_limit_without_gain(pilot_limit, static_cast<uint64_t>(limit), max_limit);
}

PilotedTermLimit run_time_limit_pilots(Job job, const LocalOptions& options) {
  const double max_seconds = job.accuracy.value().max_seconds.value();
  const double start_seconds = read_wall_seconds();
  const uint64_t max_limit = convert_seconds(job, options, HUGE_VAL);
  if (convert_seconds(job, options, kUnpilotedShareOfTime * max_seconds) == max_limit) return {max_limit};
  const uint64_t nominal_limit = convert_seconds(job, options, max_seconds);

  std::vector<std::string> states(count_runs(job) <= kMaxReusedRunCount ? count_runs(job) : 0);
  const bool reuses_levels = !states.empty();
  LocalOptions pilot_options = options;
  pilot_options.series_states = reuses_levels ? &states : nullptr;
  pilot_options.report_progress = nullptr;
  if (reuses_levels && options.report_progress)
    pilot_options.report_progress = make_elapsed_time_reporter(options, start_seconds, max_seconds);

  const bool starts_with_budgets =
      !reuses_levels && nominal_limit >= kSequenceBudgetRatio * kFirstSequenceLimitWithBudgets;
  uint64_t limit = std::min(starts_with_budgets ? kFirstSequenceLimitWithBudgets : kFirstSequenceBudget, max_limit);
  PilotedTermLimit result{std::max<uint64_t>(limit / kSequenceBudgetRatio, 1)};
  for (std::optional<JobPilot> previous_pilot;;) {
    set_term_limit(*job.accuracy, limit);
    const double deadline_share = previous_pilot && reuses_levels ? kDeadlineShareOfTime : kEarlyDeadlineShareOfTime;
    std::optional<JobPilot> pilot;
    try {
      pilot = run_job_pilot(job, pilot_options, start_seconds + deadline_share * max_seconds);
    } catch (const InvalidInput&) {
      // The limit can be too small for any cutoff to complete a gradient.
      if (!job.gradient || previous_pilot || limit == max_limit) throw;
      result.term_limit = limit = std::min(kSequenceBudgetRatio * limit, max_limit);
      continue;
    }
    result.seconds = read_wall_seconds() - start_seconds;
    if (!pilot) return result;
    result.term_limit = limit;
    result.series_states = states;
    if (!pilot->is_limited_by_terms) return result;

    const double seconds = reuses_levels ? measure_last_level_seconds(*pilot, previous_pilot) : pilot->cost.seconds;
    previous_pilot = pilot;
    const double time_ratio = (kPlannedShareOfTime * max_seconds - result.seconds) / seconds;
    limit = pilot->reports_term_budget ? select_next_budget_limit(limit, time_ratio, max_limit)
                                       : select_next_cutoff_limit(limit, time_ratio, max_limit);
    if (reuses_levels && !job.gradient && result.term_limit < kMinLimitWithBudgets) {
      const bool has_ample_time = limit >= kSequenceBudgetRatio * result.term_limit;
      limit = std::min(has_ample_time ? kFirstSequenceLimitWithBudgets : kMinLimitWithBudgets, max_limit);
    }
    if (limit == result.term_limit) return result;
    if (!reuses_levels && limit != kSequenceBudgetRatio * result.term_limit) return {limit, result.seconds};
  }
}

}  // namespace paulimesh
