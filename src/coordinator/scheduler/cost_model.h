#pragma once

// What remains of each run, and how long it takes at a given size. Finished steps calibrate the model.

#include <array>
#include <cmath>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

struct RunCost {
  bool is_known = false;                 // Whether a pilot, a finished run or the run's own steps support the figures.
  double thread_seconds = 0;             // In the unit of RunForecast::thread_seconds.
  double step_thread_seconds = 0;        // The part of it before the attempt can be resized or suspended.
  double replicated_thread_seconds = 0;  // The part of it that each worker computes whole.
  double unsaved_thread_seconds = HUGE_VAL;  // What a restart would repeat.
  double layer_count = 0;
  double stored_term_count = 0;  // At the peak, like the next two.
  double operator_bytes = 0;
  double table_bytes = 0;
  // What counts against the index ceilings at the peak. Unlike `stored_term_count`, it has no weight for term budgets.
  double indexed_term_count = 0;
  double bytes_per_term = 64;  // Of the operator. The default is typical.
  // The model's coefficients: seconds for each unit of `thread_seconds`; and for each doubling of the workers, the
  // added fraction of the computation and the added seconds of a layer.
  std::array<double, 3> coefficients{};

  // Returns the thread count beyond which the operator is too small to gain.
  [[nodiscard]] double get_max_thread_count() const;
};

struct RunSize {
  uint32_t worker_count = 1;
  double thread_count = 1;  // On all of the workers.
  double speed = 1;         // The mean WorkerIdentity::machine_speed of the threads.

  void add_worker(double added_thread_count, double added_speed);
};

RunSize get_attempt_size(const ActiveAttempt& attempt);
double predict_seconds(const RunCost& cost, const RunSize& size);
// The time by which runs are sized. It allows for a forecast that is too low, since moves are expensive.
double predict_seconds_with_margin(const RunCost& cost, const RunSize& size);
// Returns the time in which a resize moves the attempt's terms.
double predict_move_seconds(const RunCost& cost, const ActiveAttempt& attempt);

bool awaits_pilot(const ClusterState& state, const ActiveJob& job, const JobHistory& history);
RunCost estimate_run_cost(const ClusterState& state, const ActiveJob& job, const JobHistory& history,
                          uint32_t run_index);
// Returns the mean `thread_seconds` of the job's runs before they start.
double estimate_mean_thread_seconds(const JobHistory& history);

void record_forecast(ClusterState& state, const JobForecast& forecast);
// Call it once in each pass.
void decay_calibrations(ClusterState& state);
// Records the latest steps of the job's runs, and the runs that have finished. Returns the indices of the latter.
std::vector<uint32_t> update_history(ClusterState& state, const ActiveJob& job, JobHistory& history);

}  // namespace paulimesh
