#pragma once

// One scheduling pass's view of the users, jobs, runs and workers, with the resources that it has assigned so far.

#include <deque>
#include <map>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "coordinator/scheduler/cost_model.h"
#include "coordinator/state/attempts.h"

namespace paulimesh {

// In threads. Smaller differences between the usages of two users decide nothing.
inline constexpr double kUsageResolution = 0.1;

struct JobPlan;

struct UserPlan {
  std::vector<JobPlan*> jobs;  // By priority, then by submission.
  double recent_thread_count = 0;
  uint32_t thread_count = 0;
  uint32_t run_count = 0;  // Those that hold a thread.
  size_t memory_wait_count = 0;

  [[nodiscard]] double get_usage() const { return thread_count + recent_thread_count; }
};

struct RunPlan {
  JobPlan* job = nullptr;
  uint32_t index = 0;
  ActiveRun* run = nullptr;          // Null until it starts.
  ActiveAttempt* attempt = nullptr;  // Null while it waits.
  RunCost cost{};
  // From assign_quotas.
  uint32_t required_worker_count = 1;  // For its peak memory.
  uint32_t desired_worker_count = 1;   // The fewest that also end it within the horizon.
  uint32_t worker_count = 1;           // The same within its user's fair share.
  double quota = 0;                    // The threads that it gets before the users take turns.
  bool is_critical = false;
  std::vector<uint32_t> thread_counts{};  // By member.

  [[nodiscard]] uint32_t count_threads() const;
  // Whether the scheduler has given it several workers, which no other such run may use.
  [[nodiscard]] bool is_spread() const;
};

struct JobPlan {
  ActiveJob* job = nullptr;
  JobHistory* history = nullptr;
  UserPlan* user = nullptr;
  std::vector<RunPlan*> runs{};  // Those that have started.
  RunPlan* next_run = nullptr;   // The next new one, if one may start.
  size_t new_run_count = 0;
  double thread_seconds = 0;  // What remains of all its runs.

  [[nodiscard]] const JobRecord& get_record() const { return *job->record; }
};

struct WorkerPlan {
  WorkerState* worker = nullptr;
  bool is_usable = false;
  bool is_slow = false;
  bool has_leader = false;
  int32_t thread_count = 0;
  int32_t free_thread_count = 0;
  double reserved_thread_count = 0;   // For its members' quotas.
  double backlog_seconds = 0;         // What remains of its members' work, for each thread.
  int64_t free_bytes = 0;             // Neither in use nor promised to an attempt.
  int64_t unclaimed_bytes = 0;        // Not needed by the runs that the memory planner has handled so far.
  double peak_bytes = 0;              // The sum of its members' forecasts.
  const RunPlan* owner = nullptr;     // The spread run among its members.
  const RunPlan* claimant = nullptr;  // The spread run that the memory planner has given it to.
  std::vector<std::pair<RunPlan*, size_t>> members{};  // With the index of the member.
};

class Plan {
 public:
  explicit Plan(ClusterState& cluster_state);
  Plan(const Plan&) = delete;
  Plan& operator=(const Plan&) = delete;

  WorkerPlan& get_worker(const WorkerState* worker) { return workers[worker_indices_.at(worker)]; }
  // Enters the members of the run's attempt in the workers' accounts, with one thread each.
  void add_attempt(RunPlan& run);
  // Sets the job's `next_run`, which changes when it or an identical run starts.
  void update_next_run(JobPlan& job);
  void start_run(RunPlan& run, const Placement& placement);
  void resize_run(RunPlan& run, const Placement& placement, const std::string& reason);
  // The run then waits for its user's turn, like a new one.
  void requeue_run(RunPlan& run, const std::string& reason);

  ClusterState& state;
  std::vector<WorkerPlan> workers;
  std::map<std::string_view, UserPlan> users;
  std::deque<JobPlan> jobs;
  std::deque<RunPlan> runs;
  // Of the usable workers.
  uint32_t worker_count = 0;
  double thread_count = 0;
  double plannable_bytes = 0;
  // The least time in which the cluster can finish all active jobs, with the overhead of the runs that must spread.
  double horizon_seconds = 0;
  bool is_contended = false;  // The runs need more threads than there are.
  size_t start_count = 0;

 private:
  void add_job(ActiveJob& job, JobHistory& history);
  void account_members(RunPlan& run, int32_t sign);

  std::unordered_map<const WorkerState*, size_t> worker_indices_;
};

// Whether the run waits, and nothing but resources keeps it from starting.
bool is_ready(const ClusterState& state, const RunPlan& run);
// What the member uses, or may use without asking.
int64_t get_reserved_bytes(const ActiveAttempt& attempt, const MemberState& member);
// Returns the member's part of the run's quota.
double get_reserved_thread_count(const RunPlan& run, const MemberState& member);

}  // namespace paulimesh
