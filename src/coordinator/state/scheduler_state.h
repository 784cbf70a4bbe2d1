#pragma once

// What the scheduler remembers between passes. None of it is stored: a new leader measures it again.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "forecast/run_forecast.h"

namespace paulimesh {

// Exponentially weighted sums over measured steps.
struct Calibration {
  double measured_seconds = 0;
  double predicted_seconds = 0;

  void add_sample(double measured, double predicted) {
    measured_seconds += measured;
    predicted_seconds += predicted;
  }
};

// One for each term of the cost model: computation, exchange and latency.
using Calibrations = std::array<Calibration, 3>;

// Runs with cutoffs, by RunForecast::has_gradient and has_orbits, and then those with the layer rule and with term
// budgets.
inline constexpr size_t kRunKindCount = 6;

struct RunHistory {
  // The step in progress.
  uint64_t epoch = 0;
  uint64_t step_index = 0;
  double step_started_at = 0;
  double step_thread_seconds = 0;  // The attempt's thread count, integrated since `step_started_at`.

  // When the scheduler first tried to start the run: its `blocked_since`, or else its start. 0 until this leader has.
  double scheduled_at = 0;
  bool was_blocked = false;
  bool has_time_slice = false;       // It was overdue when its last attempt started; see scheduler/time_slices.h.
  bool has_outgrown_memory = false;  // Its last attempt was stopped because no placement had enough memory.
  uint32_t discard_count = 0;
  Calibrations calibrations{};
  // The members' corrections of the forecast; they outlast the attempt.
  double work_factor = 1;
  std::optional<double> operator_bytes;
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

struct JobHistory {
  uint64_t revision = 0;
  std::optional<JobForecast> forecast;  // Set when the pilot has ended.
  double forecast_at = 0;
  std::map<uint32_t, RunHistory> runs;
  // Of the runs that finished under this leader.
  uint32_t finished_run_count = 0;
  double finished_thread_seconds = 0;
  double last_run_thread_seconds = 0;
  // Set while a run whose turn has come lacks memory or workers. Runs that end before `backfill_deadline` may use what
  // it claims.
  std::optional<double> blocked_since;
  uint32_t blocked_run_index = 0;
  // Orders the blocked runs: `blocked_since`, or the later start of an earlier blocked run of the same user.
  double turn_started_at = 0;
  double backfill_deadline = 0;
  // One of its runs was discarded while a disk rejected its final write, so it discards no such run of another job.
  bool has_discarded_write = false;
  // By run index: the elements of SchedulerState::identical_runs. Empty if the job shares no runs.
  std::vector<std::pair<const std::string, IdenticalRuns>*> run_groups;

  [[nodiscard]] const RunForecast* find_forecast(uint32_t run_index) const {
    return forecast && !forecast->truncations.empty() ? &forecast->get_run(run_index) : nullptr;
  }
};

struct ActiveJob;

// The negated priority, and the sequence number.
using QueueOrder = std::pair<int32_t, uint64_t>;
inline constexpr QueueOrder kFirstQueueOrder{INT32_MIN, 0};

// What a pass needs of a job that it does not see.
struct BacklogEntry {
  QueueOrder order;
  uint32_t run_count = 0;
  double thread_seconds = 0;
  double longest_run_seconds = 0;  // 0 without a forecast.
  bool awaits_pilot = false;
};

// One user's jobs that have never started; see backlogs.h.
struct UserBacklog {
  std::map<QueueOrder, ActiveJob*> jobs;
  std::map<QueueOrder, ActiveJob*> pilot_jobs;                       // Those that await a pilot.
  std::map<std::pair<double, QueueOrder>, ActiveJob*> jobs_by_size;  // By the negated `longest_run_seconds`.
  uint64_t run_count = 0;
  double thread_seconds = 0;
  QueueOrder refresh_cursor = kFirstQueueOrder;
  double refreshed_thread_seconds = 0;  // Of the jobs before the cursor.
};

// How a pass treats a job. Each value includes the previous ones.
enum class JobListing : uint8_t {
  kUnlisted,
  kObserved,   // It can get a pilot.
  kSized,      // Its critical runs can start.
  kScheduled,  // All of its runs can.
};

struct SchedulerState {
  std::map<std::string, JobHistory> jobs;                    // The active ones that have been listed.
  std::vector<std::string> deactivated_job_ids;              // Their histories have yet to be removed.
  std::map<std::string, UserBacklog, std::less<>> backlogs;  // By user; none is empty.
  double makespan_seconds = 0;                               // Of the last pass.
  std::unordered_map<std::string, IdenticalRuns> identical_runs;
  size_t identical_run_count = 0;  // In all of them.
  std::array<Calibrations, kRunKindCount> kind_calibrations{};
  std::array<Calibration, kRunKindCount>
      kind_forecast_sums{};                  // Of the pilots' seconds for one nominal second of work.
  std::map<std::string, double> slow_until;  // By worker: until then it is avoided as a straggler.
  double run_started_at = 0;                 // The last time that a run started on a free thread.
  double usage_stored_at = 0;
  std::optional<double> first_pass_at;
};

}  // namespace paulimesh
