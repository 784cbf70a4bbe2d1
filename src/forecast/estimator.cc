#include "forecast/estimator.h"

#include <algorithm>

#include "forecast/job_forecaster.h"
#include "forecast/thread_speedup.h"
#include "job/local_run.h"

namespace paulimesh {
namespace {

// Predictions are within about 2x for a job with up to this many times the terms of its largest pilot.
constexpr double kMaxExtrapolationFactor = 100;
// Smaller pilots are cheap, and fixed costs dominate their time and memory.
constexpr double kSufficientPilotSeconds = 0.5;
constexpr size_t kMaxSampleCount = 32;
// A run with a tolerance holds the results of several cutoffs; see Propagation::count_state_result_bytes.
constexpr uint64_t kToleranceResultCount = 7;

bool is_extrapolation_reliable(const PilotSeries& series) {
  return series.can_extrapolate() && series.shows_power_law() &&
         series.predict_cost(series.get_target_cutoff()).term_count <=
             kMaxExtrapolationFactor * series.get_pilots().back().term_count;
}

EstimateMethod select_method(const PilotSeries& series) {
  if (series.is_target_reached()) return EstimateMethod::kMeasured;
  if (!series.can_extrapolate()) return EstimateMethod::kLowerBound;
  return is_extrapolation_reliable(series) ? EstimateMethod::kExtrapolated : EstimateMethod::kUncertain;
}

// Runs execute concurrently, and share the threads that remain.
double predict_job_speedup(double thread_count, double run_count, double term_count) {
  return thread_count <= run_count ? thread_count
                                   : run_count * predict_thread_speedup(thread_count / run_count, term_count);
}

}  // namespace

Estimate estimate_job(const Job& job, const LocalOptions& options, const PilotLimits& limits) {
  PilotSettings settings{.limits = limits, .thread_count = options.thread_count, .max_sample_count = kMaxSampleCount};
  if (options.report_progress) {
    settings.report_progress = [&](const Progress& progress) {
      options.report_progress({progress.layer, progress.layer_count, progress.term_count, 0, 1});
    };
  }
  MemoryBudget budget(options.memory_bytes);
  PilotSeries series(job, std::move(settings), budget);
  series.run_pilots([&] {
    const bool is_sufficient =
        is_extrapolation_reliable(series) && series.get_pilots().back().thread_seconds >= kSufficientPilotSeconds;
    return is_sufficient ? 0 : limits.seconds;
  });
  Estimate estimate;
  if (series.get_pilots().empty()) return estimate;

  const auto result_bytes = static_cast<double>(LocalRun::kResultCopyCount * series.get_result_bytes() *
                                                (job.accuracy ? kToleranceResultCount : 1));
  const auto make_job_cost = [&](const CutoffCost& cost, double seconds) {
    const double required_bytes = cost.required_bytes + result_bytes;
    const double spare_bytes = std::max(static_cast<double>(options.memory_bytes) - required_bytes, 0.0);
    return JobCost{.cutoff = cost.cutoff,
                   .stored_term_count = cost.term_count,
                   .term_count = cost.term_count * cost.orbit_size,
                   .required_bytes = required_bytes,
                   .memory_bytes = required_bytes + std::min(cost.cache_bytes, spare_bytes),
                   .seconds = seconds};
  };
  for (const CutoffCost& pilot : series.get_pilots()) {
    const double speedup = predict_thread_speedup(series.select_thread_count(pilot.term_count), pilot.term_count);
    estimate.pilots.push_back(make_job_cost(pilot, pilot.thread_seconds / speedup));
  }
  estimate.method = select_method(series);
  const CutoffCost cost =
      series.predict_cost(series.can_extrapolate() ? series.get_target_cutoff() : series.get_pilots().back().cutoff);
  const double speedup =
      predict_job_speedup(options.thread_count, static_cast<double>(count_runs(job)), cost.term_count);
  estimate.cost = make_job_cost(cost, sum_thread_seconds(job, make_job_forecast(job, series, HUGE_VAL)) / speedup);
  estimate.cost.cutoff = series.get_target_cutoff();
  if (job.accuracy && job.accuracy->tolerance > 0) estimate.trusted_repetition_count = series.predict_trusted_count();
  return estimate;
}

}  // namespace paulimesh
