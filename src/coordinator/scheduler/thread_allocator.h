#pragma once

// One scheduling pass's accounts of the users' threads. Every member of an attempt begins the pass with one thread.

#include <map>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "coordinator/scheduler/placement.h"

namespace paulimesh {

// Returns each user's active jobs by priority, then by submission.
std::map<std::string_view, std::vector<ActiveJob*>> group_jobs_by_user(ClusterState& state);

struct UserAccount {
  std::vector<ActiveJob*> jobs;  // By priority, then by submission.
  double recent_thread_count = 0;
  uint32_t thread_count = 0;
  uint32_t run_count = 0;  // Those that hold a thread.
  size_t memory_wait_count = 0;

  [[nodiscard]] double get_usage() const { return thread_count + recent_thread_count; }
};

class ThreadAllocator {
 public:
  ThreadAllocator(ClusterState& state, ClusterLoad& load);

  std::map<std::string_view, UserAccount>& get_users() { return users_; }
  UserAccount& get_user(const ActiveJob& job) { return users_.at(job.record->user); }
  [[nodiscard]] std::vector<RunningAttempt> list_attempts() const;
  [[nodiscard]] uint32_t get_thread_count(const MemberState& member) const;
  [[nodiscard]] uint32_t get_thread_count(const ActiveAttempt& attempt) const;
  // Whether any usable worker has one.
  bool has_free_thread();

  // Returns the run that the job starts next, if it has one that is ready.
  std::optional<uint32_t> find_next_run(ActiveJob& job) const;
  // Starts it, unless that would leave its worker with more than `extra_run_limit` runs for each four threads beyond
  // its thread count. Otherwise sets the job's `wait_reason`.
  std::optional<RunningAttempt> start_next_run(ActiveJob& job, int32_t extra_run_limit);
  // Adds a free thread to each member that has the least part of its worker, or to none, and charges the user.
  bool add_threads(const RunningAttempt& running);
  // Adds a thread that would idle, without charge.
  void add_spare_thread(const MemberState& member) { ++extra_thread_counts_[&member]; }

 private:
  void enter_members(WorkerLoad& worker);
  void fill_thread_with_short_runs(const RunningAttempt& first, const Placement& placement);

  ClusterState& state_;
  ClusterLoad& load_;
  std::map<std::string_view, UserAccount> users_;
  std::unordered_map<const MemberState*, uint32_t> extra_thread_counts_;
  std::map<std::pair<const WorkerState*, const ActiveJob*>, size_t> short_run_counts_;
  size_t full_worker_count_ = 0;
  size_t start_count_ = 0;
};

}  // namespace paulimesh
