#pragma once

// What the scheduler remembers between passes. None of it is stored: a new leader measures it again.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/messages.h"

namespace paulimesh {

// Moving sums over measured steps.
struct Calibration {
  double measured_seconds = 0;
  double predicted_seconds = 0;

  void add_sample(double decay, double measured, double predicted) {
    measured_seconds = decay * measured_seconds + measured;
    predicted_seconds = decay * predicted_seconds + predicted;
  }
  // `prior_factor` counts as one second of measurements.
  [[nodiscard]] double get_factor(double prior_factor = 1) const {
    return (std::max(measured_seconds, 0.0) + prior_factor) / (predicted_seconds + 1);
  }
};

// Compares the time that a run's steps take with the cost model.
struct RunHistory {
  uint64_t attempt_id = 0;
  size_t worker_count = 1;
  // At the last step boundary that the attempt reported.
  uint64_t step_index = 0;
  uint64_t layer = 0;
  double work = 0;
  double step_started_at = 0;
  double step_thread_seconds = 0;  // Since then.
  Calibration computation;         // From the steps on one worker.
  Calibration overhead;            // From the steps on several.
};

struct JobHistory {
  uint64_t revision = 0;
  std::optional<ForecastReport> forecast;
  std::map<uint32_t, RunHistory> runs;
  double overhead_factor = 1;  // The cluster's, for the runs that have not measured their own.
  // Sums over the runs that finished under this leader.
  double finished_work = 0;
  double finished_scale = 0;
  std::optional<double> last_run_work;
  std::optional<double> precedence;   // A time; see memory_planner.cc.
  int32_t precedence_priority = 0;    // The priority for which `precedence` was set.
  std::vector<std::string> run_keys;  // Into SchedulerState::identical_runs; empty if the job shares no runs.
};

struct RunReference {
  std::string job_id;
  uint32_t run_index = 0;
  auto operator<=>(const RunReference&) const = default;
};

// One user's unfinished runs that have the same result.
struct IdenticalRuns {
  std::set<RunReference> runs;
  std::optional<RunReference> source;  // The one that started last.
};

struct SchedulerState {
  std::map<std::string, JobHistory> jobs;  // The active ones.
  std::unordered_map<std::string, IdenticalRuns> identical_runs;
  size_t identical_run_count = 0;            // In all of them.
  Calibration overhead;                      // Of all spread runs; it mostly reflects the network.
  std::map<std::string, double> slow_until;  // By worker: until then it is avoided as a straggler.
  double fair_start_at = 0;                  // The last time that a run got a thread in its user's turn.
  double usage_stored_at = 0;
};

}  // namespace paulimesh
