#pragma once

// The remaining work of runs and jobs, in the unit of engine/work_forecaster.h.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns the work that one thread of the worker does in a second.
double get_speed(const WorkerState& worker);

// Takes the runs' new forecasts from their progress.
void update_forecasts(ClusterState& state);
bool has_pilot_forecast(const ActiveJob& job);
// Whether the job's estimates rest on a measurement.
bool has_forecast(const ActiveJob& job);
size_t count_new_runs(const ActiveJob& job);

double estimate_run_work(const ActiveJob& job, const ActiveRun& run);
// For the runs that have not started: the work of the next one, and that of the largest.
double estimate_next_run_work(const ActiveJob& job);
double estimate_max_new_run_work(const ActiveJob& job);
double estimate_job_work(const ActiveJob& job);

// Returns the least time for `work` in `step_count` steps, on threads that do `capacity` work per second.
double estimate_span_seconds(double work, uint64_t step_count, double capacity);

}  // namespace paulimesh
