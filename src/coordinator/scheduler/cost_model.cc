#include "coordinator/scheduler/cost_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "coordinator/state/attempts.h"
#include "engine/work_forecaster.h"

namespace paulimesh {
namespace {

// Each doubling of a run's workers adds this part to its work, and this wait to each layer. See journal/scheduler.md.
constexpr double kSpreadWorkFraction = 0.5;
constexpr double kSpreadLayerSeconds = 0.01;
constexpr double kMovedBytesPerSecond = 1e8;  // Of each member.
constexpr double kStoredTermsPerThread = 100'000;
// Measurements outweigh a pilot's forecast once they cover this part of the run.
constexpr double kForecastWeight = 0.1;
// A step's time loses a factor e of its weight over this part of the attempt's age.
constexpr double kRateMemoryFraction = 0.2;
// Without new measurements, the cluster's overhead returns to the model's with this time constant.
constexpr double kOverheadMemorySeconds = 3600;

double get_seconds_per_work(const JobHistory& history) {
  return has_profile(history) ? history.forecast->seconds_per_work : 1;
}

// Returns the size of the run over that of a run with the job's finest cutoff.
double get_run_scale(const JobHistory& history, uint32_t run_index) {
  if (!has_profile(history)) return 1;
  const ForecastReport& forecast = *history.forecast;
  return forecast.cutoff_scales[run_index / forecast.point_count % forecast.cutoff_scales.size()];
}

double interpolate_work(const ForecastReport& forecast, uint64_t step_index) {
  const std::vector<double>& works = forecast.cumulative_works;
  const double position = static_cast<double>(std::min(step_index, forecast.step_count) * (works.size() - 1)) /
                          static_cast<double>(forecast.step_count);
  const size_t index = std::min(static_cast<size_t>(position), works.size() - 2);
  return std::lerp(works[index], works[index + 1], position - static_cast<double>(index));
}

// Returns the work of a run of scale 1. The pilot counts as one finished run.
double estimate_full_work(const JobHistory& history) {
  if (has_profile(history)) {
    return (history.forecast->cumulative_works.back() + history.finished_work) / (1 + history.finished_scale);
  }
  return history.finished_scale > 0 ? history.finished_work / history.finished_scale : 1;
}

// Returns the work from the start of the present step on, and that of the step.
std::pair<double, double> estimate_remaining_work(const JobHistory& history, double scale,
                                                  const AttemptReport& progress) {
  const double total_work = scale * estimate_full_work(history);
  const double completed_work = compute_work(progress.statistics, progress.step_index);
  if (!has_profile(history)) {
    const bool has_growth_forecast = progress.step_work > 0 && completed_work >= kMinForecastWork;
    const double work = has_growth_forecast ? progress.remaining_work : total_work;
    return {work, std::min(work, progress.step_work)};
  }
  const ForecastReport& forecast = *history.forecast;
  const auto get_work = [&](uint64_t step_index) {
    return total_work * interpolate_work(forecast, step_index) / forecast.cumulative_works.back();
  };
  const double expected_work = get_work(progress.step_index);
  const double prior_work = kForecastWeight * total_work;
  // A run that a new leader knows only from its checkpoint has no statistics.
  const double correction = progress.step_count == 0 ? 1 : (completed_work + prior_work) / (expected_work + prior_work);
  return {correction * (total_work - expected_work), correction * (get_work(progress.step_index + 1) - expected_work)};
}

double get_max_thread_count(const JobHistory& history, double scale, const AttemptReport& progress) {
  // A worker of release 0.2.0 reports only `term_count`.
  const uint64_t term_count = progress.stored_term_count > 0 ? progress.stored_term_count : progress.term_count;
  const double peak_term_count = has_profile(history) ? scale * history.forecast->peak_stored_term_count : 0;
  return std::max(1.0, std::max(peak_term_count, static_cast<double>(term_count)) / kStoredTermsPerThread);
}

void record_steps(ClusterState& state, const JobHistory& job, const ActiveRun& run, RunHistory& history) {
  const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  const AttemptReport& progress = run.progress;
  history.step_thread_seconds += count_threads(attempt) * (state.now - state.updated_at);
  history.worker_count = attempt.members.size();
  // Starting, restoring and moving say nothing about the later steps.
  const bool is_measured = history.attempt_id == run.attempt_id && progress.attempt_id == run.attempt_id &&
                           is_steady(attempt) && progress.step_index >= history.step_index;
  if (is_measured && progress.step_index == history.step_index) return;
  const double work = compute_work(progress.statistics, progress.step_index);
  const double seconds = state.now - history.step_started_at;
  if (is_measured && seconds > 0 && history.step_started_at > attempt.epoch_started_at) {
    const bool is_spread = attempt.members.size() > 1;
    const RunCost cost{.thread_seconds = std::max(0.0, work - history.work) * get_seconds_per_work(job) *
                                         (is_spread ? history.computation.get_factor() : 1),
                       .layer_count = static_cast<double>(progress.layer - history.layer),
                       .max_thread_count = get_max_thread_count(job, 0, progress)};
    const double decay = std::exp(-seconds / (kRateMemoryFraction * (state.now - attempt.started_at)));
    const double thread_count = history.step_thread_seconds / seconds;
    const double base_seconds = predict_seconds(cost, thread_count, 1);
    const double overhead_seconds = predict_seconds(cost, thread_count, attempt.members.size()) - base_seconds;
    if (is_spread) {
      history.overhead.add_sample(decay, seconds - base_seconds, overhead_seconds);
      state.scheduler.overhead.add_sample(1, seconds - base_seconds, overhead_seconds);
    } else {
      history.computation.add_sample(decay, seconds, base_seconds);
    }
  }
  history.attempt_id = progress.attempt_id;
  history.step_index = progress.step_index;
  history.layer = progress.layer;
  history.work = work;
  history.step_started_at = state.now;
  history.step_thread_seconds = 0;
}

}  // namespace

bool has_profile(const JobHistory& history) { return history.forecast && !history.forecast->cumulative_works.empty(); }

double predict_seconds(const RunCost& cost, double thread_count, size_t worker_count) {
  const double seconds = cost.thread_seconds / std::clamp(thread_count, 1.0, cost.max_thread_count);
  return seconds + cost.overhead_factor * std::log2(std::max<size_t>(worker_count, 1)) *
                       (kSpreadWorkFraction * seconds + kSpreadLayerSeconds * cost.layer_count);
}

double predict_move_seconds(const ClusterState& state, const ActiveAttempt& attempt) {
  uint64_t bytes = 0;
  for (const MemberState& member : attempt.members) {
    if (member.report) bytes = std::max(bytes, member.report->memory_bytes);
  }
  // A network on which spreading costs little also moves terms quickly.
  return 1 + std::clamp(state.scheduler.overhead.get_factor(), 0.1, 1.0) * static_cast<double>(bytes) /
                 kMovedBytesPerSecond;
}

bool has_measured_cost(const JobHistory& history) {
  return has_profile(history) || history.last_run_work ||
         std::ranges::any_of(history.runs, [](const auto& entry) { return entry.second.work >= kMinForecastWork; });
}

RunCost estimate_run_cost(const JobHistory& history, uint32_t run_index, const ActiveRun* run) {
  static const AttemptReport no_progress;
  const AttemptReport& progress = run != nullptr ? run->progress : no_progress;
  const double scale = get_run_scale(history, run_index);
  const auto [work, step_work] = estimate_remaining_work(history, scale, progress);
  const auto entry = history.runs.find(run_index);
  const RunHistory run_history = entry != history.runs.end() ? entry->second : RunHistory();
  const double seconds_per_work = get_seconds_per_work(history) * run_history.computation.get_factor();
  const double overhead_factor = run_history.overhead.get_factor(history.overhead_factor);
  const double step_thread_seconds = run_history.step_thread_seconds /
                                     (1 + overhead_factor * kSpreadWorkFraction * std::log2(run_history.worker_count));
  // Half of a step that has outlasted its forecast is assumed to remain.
  const double step_seconds = std::max(step_work * seconds_per_work - step_thread_seconds, step_thread_seconds / 2);
  const uint64_t layer_count = has_profile(history) ? history.forecast->layer_count : progress.layer_count;
  const double forecast_bytes = has_profile(history) ? scale * history.forecast->peak_bytes : 0;
  return {.thread_seconds = (work - step_work) * seconds_per_work + step_seconds,
          .layer_count = static_cast<double>(layer_count - std::min(layer_count, progress.layer)),
          .peak_bytes = std::max(forecast_bytes, run != nullptr ? static_cast<double>(run->memory_bytes) : 0),
          .max_thread_count = get_max_thread_count(history, scale, progress),
          .overhead_factor = overhead_factor,
          .step_thread_seconds = step_seconds};
}

double estimate_max_run_seconds(const JobHistory& history) {
  return estimate_full_work(history) * get_seconds_per_work(history);
}

double estimate_last_run_seconds(const JobHistory& history) {
  return history.last_run_work.value_or(0) * get_seconds_per_work(history);
}

double estimate_mean_run_seconds(const JobHistory& history) {
  if (!has_profile(history)) return estimate_max_run_seconds(history);
  const std::vector<double>& scales = history.forecast->cutoff_scales;
  return estimate_max_run_seconds(history) * std::reduce(scales.begin(), scales.end()) /
         static_cast<double>(scales.size());
}

void age_overhead(ClusterState& state) {
  state.scheduler.overhead.add_sample(std::exp((state.updated_at - state.now) / kOverheadMemorySeconds), 0, 0);
}

std::vector<uint32_t> update_history(ClusterState& state, const ActiveJob& job, JobHistory& history) {
  history.overhead_factor = state.scheduler.overhead.get_factor();
  for (const auto& [run_index, run] : job.runs) {
    RunHistory& run_history = history.runs[run_index];
    if (run.attempt_id != 0) record_steps(state, history, run, run_history);
  }
  std::vector<uint32_t> finished_indices;
  std::erase_if(history.runs, [&](const auto& entry) {
    const auto outcome = job.outcomes.find(entry.first);
    if (outcome != job.outcomes.end()) {
      history.last_run_work = compute_work(outcome->second->statistics, entry.second.step_index);
      history.finished_work += *history.last_run_work;
      history.finished_scale += get_run_scale(history, entry.first);
      finished_indices.push_back(entry.first);
    }
    return !job.runs.contains(entry.first);
  });
  return finished_indices;
}

}  // namespace paulimesh
