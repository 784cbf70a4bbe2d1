#pragma once

// One scheduling pass's snapshot of the users, jobs, runs and workers, with the resources that it has assigned so far.
// Every action of the scheduler goes through a Plan, which logs it with the figures that led to it.

#include <deque>
#include <map>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "coordinator/scheduler/cost_model.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/capacity.h"

namespace paulimesh {

// In threads. Smaller differences between the usages of two users decide nothing.
inline constexpr double kUsageResolution = 0.1;
// A shorter run would leave its thread idle for much of the time, while the leader learns of its end and sends the
// next. A shorter job delays the others on a full worker less than it would wait.
inline constexpr double kShortRunSeconds = 0.15;
inline constexpr size_t kListedNewRunCount = 12;  // Of each job.
// A younger attempt is not preempted.
inline constexpr double kMinTimeSliceSeconds = 3;
// A run that ends sooner is neither moved nor suspended, except for a user without usage.
inline constexpr double kMinRemainingSeconds = 5;
// If the work ends sooner, equal shares are not worth suspensions.
inline constexpr double kMinPreemptionMakespanSeconds = 300;

struct JobPlan;

struct UserPlan {
  std::vector<JobPlan*> jobs;  // By priority, then by submission.
  double recent_thread_count = 0;
  double thread_count = 0;
  double thread_seconds = 0;           // What remains of all jobs.
  double unlisted_thread_seconds = 0;  // The part of it in jobs that the pass does not see, like the next.
  uint64_t unlisted_run_count = 0;
  int32_t run_count = 0;             // Those that hold a thread.
  int32_t top_priority = INT32_MIN;  // Of the jobs that are not paused.

  [[nodiscard]] double get_usage() const { return thread_count + recent_thread_count; }
};

struct RunPlan {
  JobPlan* job = nullptr;
  uint32_t index = 0;
  ActiveRun* run = nullptr;          // Null until it starts.
  ActiveAttempt* attempt = nullptr;  // Null while it waits.
  RunCost cost{};
  // From size_runs.
  uint32_t min_worker_count = 1;
  RunSize size{};
  bool is_critical = false;               // It gets `size` before the users take turns.
  bool has_claim = false;                 // It has failed to start in this pass.
  std::vector<uint32_t> thread_counts{};  // By member.

  [[nodiscard]] uint32_t count_threads() const;
  [[nodiscard]] int32_t get_priority() const;
  // See get_fixed_worker_count.
  [[nodiscard]] std::optional<uint32_t> get_fixed_count() const;
  [[nodiscard]] JobCapacity get_capacity(const ClusterState& state) const;
  // Whether the scheduler has given it several workers, which no other such run may use.
  [[nodiscard]] bool is_spread() const;
  [[nodiscard]] bool is_paused() const;
  [[nodiscard]] bool is_running() const { return attempt != nullptr && attempt->directive == Directive::kRun; }
  // After a few discarded attempts a run keeps its work, so that every run advances.
  [[nodiscard]] bool may_discard() const;
  // With the threads that the attempt had at the start of the pass. Infinite if it is unknown.
  [[nodiscard]] double predict_remaining_seconds() const;
};

struct JobPlan {
  ActiveJob* job = nullptr;
  JobHistory* history = nullptr;
  UserPlan* user = nullptr;
  bool awaits_pilot = false;
  // A disk rejects a run's final write. The other runs wait, since each would keep its memory at the same write.
  bool has_rejected_write = false;
  std::vector<RunPlan*> runs{};  // Those that have started, and the next few.
  uint32_t unlisted_run_index = 0;
  size_t unlisted_run_count = 0;
  double thread_seconds = 0;  // What remains of all its runs.

  [[nodiscard]] const JobRecord& get_record() const { return *job->record; }
  [[nodiscard]] bool has_top_priority() const { return get_record().priority >= user->top_priority; }
};

struct WorkerPlan {
  WorkerState* worker = nullptr;
  bool is_usable = false;
  bool is_slow = false;
  double speed = 1;
  double thread_count = 0;
  double free_thread_count = 0;
  double plannable_bytes = 0;
  double free_bytes = 0;     // Plannable and not reserved.
  double claimed_bytes = 0;  // By blocked runs; see JobHistory::blocked_since.
  double backfill_deadline = HUGE_VAL;
  double backlog_seconds = 0;                          // The time in which all threads finish the members' work.
  const RunPlan* owner = nullptr;                      // The spread run among its members.
  std::vector<std::pair<RunPlan*, size_t>> members{};  // With the index of the member.

  [[nodiscard]] double get_capacity() const { return speed * thread_count; }
};

class Plan {
 public:
  explicit Plan(ClusterState& cluster_state);
  Plan(const Plan&) = delete;
  Plan& operator=(const Plan&) = delete;

  WorkerPlan& get_worker(const WorkerState* worker) { return workers[worker_indices_.at(worker)]; }
  [[nodiscard]] const WorkerPlan& get_worker(const WorkerState* worker) const {
    return workers[worker_indices_.at(worker)];
  }
  // Returns the size of `worker_count` average workers.
  [[nodiscard]] RunSize get_whole_size(uint32_t worker_count) const {
    return {worker_count, worker_count * cluster_size.thread_count / cluster_size.worker_count, cluster_size.speed};
  }
  // Charges the run's attempt to its workers and its user, with the threads of the run's size.
  void add_attempt(RunPlan& run);
  void start_run(RunPlan& run, const Placement& placement);
  void resize_run(RunPlan& run, const Placement& placement, const std::string& reason);
  // After either, the run waits for its user's turn. A discarded attempt loses its unsaved work.
  void suspend_run(RunPlan& run, const std::string& reason);
  void discard_run(RunPlan& run, const std::string& reason);

  ClusterState& state;
  const bool is_fair;
  std::vector<WorkerPlan> workers;
  std::map<std::string_view, UserPlan> users;
  std::deque<JobPlan> jobs;
  std::deque<RunPlan> runs;
  RunSize cluster_size{0, 0, 0};  // Of the usable workers.
  // The least time in which the cluster can finish all active jobs, with the overhead of the runs that must spread.
  double makespan_seconds = 0;
  size_t pending_pilot_count = 0;
  size_t start_count = 0;

 private:
  void add_job(ActiveJob& job, JobHistory& history);
  bool list_next_run(JobPlan& job);
  void account_members(RunPlan& run, int32_t sign);
  [[nodiscard]] nlohmann::json describe_decision(const RunPlan& run, const Placement& placement);

  std::unordered_map<const WorkerState*, size_t> worker_indices_;
};

// Returns the time since the job's submission. If that was just before this leader's first pass, it counts from then.
double get_job_age_seconds(const Plan& plan, const JobPlan& job);
// Whether the run waits, and nothing but resources keeps it from starting.
bool is_ready(const Plan& plan, const RunPlan& run);
// Whether the run is long enough to wait for the pilots of the jobs that were submitted with it.
bool awaits_other_pilots(const Plan& plan, const RunPlan& run);
// Whether so little of the attempt's work is unsaved that repeating it is better than waiting for a save.
bool is_cheap_to_restart(const Plan& plan, const RunPlan& run);
// Whether the run was evicted before, and its present attempt has yet to complete a step and to compute for longer than
// its restore took. Evicting it again could starve it.
bool is_resuming(const Plan& plan, const RunPlan& run);
// The order of precedence for memory.
std::tuple<double, uint64_t, uint32_t> get_start_order(const RunPlan* run);
// Returns the member's reservation, with what the worker has added to it.
double get_reserved_bytes(const MemberState& member);
// Returns the size of the run on `placement`, if it gets at most `max_thread_count` threads.
RunSize get_placement_size(const Placement& placement, double max_thread_count);

}  // namespace paulimesh
