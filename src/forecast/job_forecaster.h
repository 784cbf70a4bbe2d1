#pragma once

#include <atomic>

#include "forecast/pilot_series.h"
#include "forecast/run_forecast.h"

namespace paulimesh {

// Returns the forecast that the pilots of `series` give for this machine. A tolerance stops at `max_term_count`.
JobForecast make_job_forecast(const Job& job, const PilotSeries& series, double max_term_count);

// Returns the time of all runs of `job`.
double sum_thread_seconds(const Job& job, const JobForecast& forecast);

// Runs pilots on the calling thread, for about 1.5% of the job's time and at most a few seconds, on a machine with
// `machine_speed`. They stop early once `is_cancelled` is set. Throws InvalidInput.
JobForecast forecast_job(const Job& job, double machine_speed, MemoryBudget& budget,
                         const std::atomic<bool>& is_cancelled);

}  // namespace paulimesh
