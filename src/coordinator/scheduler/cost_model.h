#pragma once

// What runs cost, and how long they take on a given set of workers. Every decision of the scheduler uses these figures.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// What remains of a run.
struct RunCost {
  double thread_seconds = 0;  // On one worker.
  double layer_count = 0;
  double peak_bytes = 0;
  double max_thread_count = 1;     // The operator is too small for more.
  double overhead_factor = 1;      // Of the time that spreading costs this run, over the model's.
  double step_thread_seconds = 0;  // The part of `thread_seconds` before the attempt can be resized or suspended.
};

double predict_seconds(const RunCost& cost, double thread_count, size_t worker_count);
// Returns the time in which the attempt's terms are moved, or saved and loaded.
double predict_move_seconds(const ClusterState& state, const ActiveAttempt& attempt);

// Whether a pilot has forecast the job's steps.
bool has_profile(const JobHistory& history);
// Whether the job's costs rest on a measurement.
bool has_measured_cost(const JobHistory& history);
// `run` is null for a run that has not started.
RunCost estimate_run_cost(const JobHistory& history, uint32_t run_index, const ActiveRun* run);
// Of the job's runs before they start: the mean, and that of the finest cutoff.
double estimate_mean_run_seconds(const JobHistory& history);
double estimate_max_run_seconds(const JobHistory& history);
// Of the run that finished last; 0 if there is none.
double estimate_last_run_seconds(const JobHistory& history);

// Call it once in each pass.
void age_overhead(ClusterState& state);
// Calibrates the job's costs with its runs' latest steps, and with the runs that have finished. Returns the latter.
std::vector<uint32_t> update_history(ClusterState& state, const ActiveJob& job, JobHistory& history);

}  // namespace paulimesh
