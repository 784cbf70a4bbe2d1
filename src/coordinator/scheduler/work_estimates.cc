#include "coordinator/scheduler/work_estimates.h"

#include <algorithm>

#include "engine/work_forecaster.h"

namespace paulimesh {
namespace {

constexpr double kDefaultRunWork = 1;
// From this many finished runs on, their mean replaces the pilot's forecast.
constexpr uint32_t kMinSampleRunCount = 8;
// Within a step, the remaining work is assumed to fall no further than to this part of the forecast.
constexpr double kMinForecastFraction = 0.25;
constexpr double kMinStepSeconds = 0.15;  // Threads that make a step shorter than this wait much at barriers.

double estimate_mean_run_work(const ActiveJob& job) {
  if (has_pilot_forecast(job) && job.timed_run_count < kMinSampleRunCount) return job.pilot->mean_run_work;
  return job.timed_run_count > 0 ? job.finished_work / job.timed_run_count : kDefaultRunWork;
}

}  // namespace

double get_speed(const WorkerState& worker) { return worker.pilot_work / worker.pilot_seconds; }

void update_forecasts(ClusterState& state) {
  for (ActiveJob* job : state.planned_jobs) {
    for (auto& [run_index, run] : job->runs) {
      const AttemptReport& progress = run.progress;
      if (progress.step_work <= 0 || progress.step_index == run.forecast_step_index) continue;
      if (compute_work(progress.statistics, progress.step_index) < kMinForecastWork) continue;
      if (progress.step_index < kMinForecastStepCount && has_pilot_forecast(*job)) continue;
      run.forecast_work = progress.remaining_work;
      run.forecast_step_index = progress.step_index;
      run.forecast_thread_seconds = run.thread_seconds;
    }
  }
}

bool has_pilot_forecast(const ActiveJob& job) { return job.pilot && job.pilot->max_run_work > 0; }

bool has_forecast(const ActiveJob& job) {
  return has_pilot_forecast(job) || job.timed_run_count > 0 ||
         std::ranges::any_of(job.runs, [](const auto& entry) { return entry.second.forecast_work.has_value(); });
}

size_t count_new_runs(const ActiveJob& job) {
  return job.end_run_index - std::min<size_t>(job.end_run_index, job.runs.size() + job.outcomes.size());
}

double estimate_run_work(const ActiveJob& job, const ActiveRun& run) {
  if (!run.forecast_work) return std::max(estimate_mean_run_work(job), run.thread_seconds);
  const double step_seconds = run.thread_seconds - run.forecast_thread_seconds;
  // If the present step is far longer than the forecast, the next one will be too.
  const double next_step_work = run.progress.step_index + 1 < run.progress.step_count ? step_seconds : 0;
  return std::max({*run.forecast_work - step_seconds, kMinForecastFraction * *run.forecast_work, next_step_work});
}

double estimate_next_run_work(const ActiveJob& job) {
  return count_new_runs(job) == 1 ? estimate_max_new_run_work(job) : estimate_mean_run_work(job);
}

double estimate_max_new_run_work(const ActiveJob& job) {
  const double mean_work = estimate_mean_run_work(job);
  return has_pilot_forecast(job) && job.timed_run_count < kMinSampleRunCount ? job.pilot->max_run_work : mean_work;
}

double estimate_job_work(const ActiveJob& job) {
  double work = static_cast<double>(count_new_runs(job)) * estimate_next_run_work(job);
  for (const auto& [run_index, run] : job.runs) work += estimate_run_work(job, run);
  return work;
}

double estimate_span_seconds(double work, uint64_t step_count, double capacity) {
  return std::max(work / capacity, std::min(work, kMinStepSeconds * static_cast<double>(step_count)));
}

}  // namespace paulimesh
