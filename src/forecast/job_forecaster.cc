#include "forecast/job_forecaster.h"

#include <algorithm>

#include "engine/layers/layer_plan.h"
#include "engine/state/schedule.h"
#include "forecast/budget_forecaster.h"
#include "forecast/small_runs.h"

namespace paulimesh {
namespace {

constexpr double kPilotTimeFraction = 0.015;
constexpr double kPlannedSeconds = 1.2;
constexpr double kMaxSeconds = 4;  // For pilots that do not show the power law yet.
constexpr size_t kMaxSampleCount = 8;
// Of the job's work over that of the last pilot. Below the range no further pilot pays, and above it there is no
// forecast.
constexpr double kMinExtrapolationFactor = 5;
constexpr double kMaxExtrapolationFactor = 1e8;
// Half of the runs of a Trotter error have half the time step, and this many times the work of the others.
constexpr double kHalfStepWorkFactor = 4;

RunForecast make_run_forecast(const PilotSeries& series, const CutoffCost& cost) {
  const Program& program = series.get_program();
  const uint64_t step_count = count_passes(program) * program.steps.size();
  RunForecast run{.thread_seconds = cost.thread_seconds,
                  .peak_stored_term_count = cost.term_count,
                  .operator_bytes = std::max(cost.required_bytes - series.get_table_bytes(), 0.0),
                  .table_bytes = series.get_table_bytes() + series.get_program_bytes(),
                  .step_count = step_count,
                  .layer_count = get_scheduled_step(program, step_count).first_layer,
                  .has_orbits = program.symmetry.get_order() > 1,
                  .has_gradient = program.gradient,
                  .time_fractions = {0},
                  .term_fractions = {0},
                  .seconds_per_work = cost.thread_seconds / cost.work,
                  .has_layer_rule = cost.term_count >= static_cast<double>(program.min_layer_term_count) &&
                                    layers::plan_layers(program).has_value()};
  for (const double work : cost.segment_works) run.time_fractions.push_back(run.time_fractions.back() + work);
  for (double& fraction : run.time_fractions) fraction /= run.time_fractions.back();
  for (const double term_count : cost.segment_term_counts)
    run.term_fractions.push_back(std::min(term_count / cost.term_count, 1.0));
  return run;
}

RunForecast scale_run_forecast(RunForecast run, const SampleSize& size) {
  run.thread_seconds *= size.work_ratio;
  run.peak_stored_term_count *= size.term_ratio;
  run.operator_bytes *= size.term_ratio;
  return run;
}

}  // namespace

JobForecast make_job_forecast(const Job& job, const PilotSeries& series, double max_term_count) {
  JobForecast forecast{.point_count = static_cast<uint32_t>(job.parameter_points.size()),
                       .has_tolerance = job.accuracy.has_value(),
                       .observable_count = static_cast<uint32_t>(job.observables.size())};
  const SmallRuns small_runs =
      find_small_runs(series.get_sample_sizes(), forecast.observable_count, forecast.point_count);
  forecast.small_ranges = small_runs.ranges;
  const double largest_factor = job.accuracy && job.accuracy->estimates_trotter_error ? kHalfStepWorkFactor : 1;
  const double min_cutoff = series.can_extrapolate() ? 0 : series.get_pilots().back().cutoff;
  for (const Truncation& truncation : job.truncations) {
    const double cutoff = job.accuracy ? series.get_target_cutoff() : get_effective_cutoff(truncation);
    RunForecast run = make_run_forecast(series, series.predict_cost(std::max(cutoff, min_cutoff), max_term_count));
    const double mean_seconds = run.thread_seconds * series.get_mean_work_ratio() * (1 + largest_factor) / 2;
    run.thread_seconds *= largest_factor;
    forecast.truncations.push_back(
        {run, mean_seconds, small_runs.ranges.empty() ? RunForecast() : scale_run_forecast(run, small_runs.max_size)});
  }
  return forecast;
}

double sum_thread_seconds(const Job& job, const JobForecast& forecast) {
  double seconds = 0;
  for (const TruncationForecast& truncation : forecast.truncations) seconds += truncation.mean_thread_seconds;
  return seconds * static_cast<double>(count_runs(job)) / static_cast<double>(job.truncations.size());
}

JobForecast forecast_job(const Job& job, double machine_speed, MemoryBudget& budget,
                         const std::atomic<bool>& is_cancelled) {
  if (std::optional<JobForecast> forecast = forecast_budget_job(job, budget, is_cancelled)) return std::move(*forecast);
  const double max_term_count = job.accuracy ? static_cast<double>(job.accuracy->max_term_count) : HUGE_VAL;
  PilotSeries series(job,
                     {.limits = {.seconds = kMaxSeconds},
                      .read_seconds = read_thread_seconds,
                      .max_sample_count = kMaxSampleCount,
                      .cancelled = &is_cancelled},
                     budget);
  const auto compute_extrapolation_factor = [&] {
    return series.predict_cost(series.get_target_cutoff(), max_term_count).work / series.get_pilots().back().work;
  };
  series.run_pilots([&] {
    if (!series.can_extrapolate() || !series.shows_power_law()) return kMaxSeconds;
    if (compute_extrapolation_factor() < kMinExtrapolationFactor) return 0.0;
    const double job_seconds = sum_thread_seconds(job, make_job_forecast(job, series, max_term_count));
    // With corrections, pilots of the same size take about twice as long.
    return std::min(kPilotTimeFraction * job_seconds, (job.computes_corrections ? 2 : 1) * kPlannedSeconds);
  });
  if (series.get_pilots().empty()) return {};
  if (!series.is_target_reached() &&
      (!series.can_extrapolate() || compute_extrapolation_factor() > kMaxExtrapolationFactor)) {
    return {};
  }
  JobForecast forecast = make_job_forecast(job, series, max_term_count);
  for (auto& [run, mean_seconds, small_run] : forecast.truncations) {
    for (double* seconds : {&run.thread_seconds, &run.seconds_per_work, &mean_seconds, &small_run.thread_seconds,
                            &small_run.seconds_per_work})
      *seconds *= machine_speed;
  }
  return forecast;
}

}  // namespace paulimesh
