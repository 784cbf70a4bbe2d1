#include "coordinator/scheduler/thread_planner.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <span>

#include "coordinator/scheduler/long_runs.h"
#include "coordinator/scheduler/preemption.h"
#include "coordinator/scheduler/thread_allocator.h"

namespace paulimesh {
namespace {

constexpr double kUsageTimeConstantSeconds = 60;
constexpr double kUsageResolution = 0.25;  // Smaller differences in usage move no threads.
constexpr double kMinStoredUsage = 0.01;
constexpr double kUsageStoreIntervalSeconds = 5;

// Where a user's next thread goes. The earlier jobs, and the earlier runs of this one, cannot use another.
struct UserCursor {
  UserAccount* user = nullptr;
  std::span<LongRun> long_runs;
  size_t job_index = 0;
  uint32_t run_index = 0;
};

// Among users with equal usage, the higher priority goes first.
auto get_turn_order(const UserAccount& user) {
  const JobRecord& first_job = *user.jobs.front()->record;
  return std::tuple(user.thread_count + std::floor(user.recent_thread_count / kUsageResolution) * kUsageResolution,
                    std::min(user.recent_thread_count, kUsageResolution), -first_job.priority,
                    first_job.sequence_number);
}

bool assign_thread_to_job(ClusterState& state, ThreadAllocator& allocator, UserCursor& cursor) {
  UserAccount& user = *cursor.user;
  ActiveJob& job = *user.jobs[cursor.job_index];
  for (auto entry = job.runs.lower_bound(cursor.run_index); entry != job.runs.end(); ++entry) {
    cursor.run_index = entry->first;
    ActiveRun& run = entry->second;
    if (run.attempt_id == 0) continue;
    ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
    if (allocator.get_thread_count(attempt) + 1 <= get_efficient_thread_count(run) &&
        allocator.add_threads({&job, &run, &attempt})) {
      return true;
    }
  }
  if (job.runs.empty()) job.wait_reason = WaitReason::kThreads;
  if (allocator.start_next_run(job, 0)) {
    state.fair_start_at = state.now;
    return true;
  }
  if (job.wait_reason == WaitReason::kMemory) ++user.memory_wait_count;
  return false;
}

bool assign_thread(ClusterState& state, ThreadAllocator& allocator, UserCursor& cursor) {
  for (; !cursor.long_runs.empty(); cursor.long_runs = cursor.long_runs.subspan(1)) {
    if (assign_thread_to_long_run(state, allocator, cursor.long_runs.front())) return true;
  }
  for (; cursor.job_index < cursor.user->jobs.size(); ++cursor.job_index, cursor.run_index = 0) {
    if (assign_thread_to_job(state, allocator, cursor)) return true;
  }
  return false;
}

// The user with the least usage gets the next thread, until no user can use one efficiently.
void share_threads(ClusterState& state, ThreadAllocator& allocator, const std::vector<LongRun>& long_runs) {
  std::map<std::string_view, std::vector<LongRun>> long_runs_by_user;
  for (const LongRun& run : long_runs) long_runs_by_user[run.job->record->user].push_back(run);
  const auto is_later = [](const UserCursor& left, const UserCursor& right) {
    return get_turn_order(*left.user) > get_turn_order(*right.user);
  };
  std::priority_queue<UserCursor, std::vector<UserCursor>, decltype(is_later)> queue;
  for (auto& [name, user] : allocator.get_users()) queue.push({&user, long_runs_by_user[name]});
  while (!queue.empty() && allocator.has_free_thread()) {
    UserCursor cursor = queue.top();
    queue.pop();
    if (assign_thread(state, allocator, cursor)) queue.push(cursor);
  }
}

std::vector<UserAccount*> list_users_in_turn_order(ThreadAllocator& allocator) {
  std::vector<UserAccount*> users;
  users.reserve(allocator.get_users().size());
  for (auto& [name, user] : allocator.get_users()) users.push_back(&user);
  std::ranges::sort(users, {}, [](const UserAccount* user) { return get_turn_order(*user); });
  return users;
}

void start_first_run(ClusterState& state, ThreadAllocator& allocator) {
  ActiveJob* first_job = nullptr;
  bool is_busy = !allocator.list_attempts().empty();
  for (auto& [job_id, job] : state.active_jobs) {
    is_busy |=
        !job.runs.empty() && job.runs.begin()->second.is_recovering && job.runs.begin()->second.pause_reason.empty();
    if (job.runs.empty()) job.wait_reason = WaitReason::kEarlierJobs;
    if (allocator.find_next_run(job) &&
        (first_job == nullptr || job.record->sequence_number < first_job->record->sequence_number)) {
      first_job = &job;
    }
  }
  if (first_job != nullptr && !is_busy) allocator.start_next_run(*first_job, 0);
}

// Threads that would idle go to the members with the most terms for each thread.
void distribute_spare_threads(ClusterLoad& load, ThreadAllocator& allocator) {
  for (WorkerLoad& worker : load.workers) {
    worker.spare_thread_count = worker.free_thread_count;
    for (; worker.free_thread_count > 0 && !worker.members.empty(); --worker.free_thread_count) {
      const auto& [running, member] = *std::ranges::max_element(worker.members, {}, [&](const auto& entry) {
        const auto term_count = static_cast<double>(entry.first.run->progress.term_count + 1);
        return term_count * std::max(entry.second->share, 0.01) / allocator.get_thread_count(*entry.second);
      });
      allocator.add_spare_thread(*member);
    }
  }
}

void apply_thread_counts(ClusterState& state, ClusterLoad& load, const ThreadAllocator& allocator) {
  for (WorkerLoad& worker : load.workers) {
    for (const auto& [running, member] : worker.members) {
      const uint32_t thread_count = allocator.get_thread_count(*member);
      if (std::exchange(member->thread_count, thread_count) != thread_count) mark_worker_changed(state, *worker.worker);
    }
  }
}

// The averages are stored, so that a new leader continues with them.
void update_usage(ClusterState& state, ThreadAllocator& allocator) {
  std::map<std::string, double>& recent_counts = state.cluster.recent_thread_counts;
  const double weight = 1 - std::exp((state.updated_at - state.now) / kUsageTimeConstantSeconds);
  for (auto& [name, recent_count] : recent_counts) {
    const auto user = allocator.get_users().find(name);
    recent_count += weight * ((user == allocator.get_users().end() ? 0 : user->second.thread_count) - recent_count);
  }
  // While etcd is unavailable, these writes do not accumulate.
  if (recent_counts.empty() || state.now < state.usage_stored_at + kUsageStoreIntervalSeconds ||
      !state.write_error.empty()) {
    return;
  }
  state.usage_stored_at = state.now;
  std::erase_if(recent_counts, [&](const auto& entry) {
    return entry.second < kMinStoredUsage && !allocator.get_users().contains(entry.first);
  });
  queue_put(state, kClusterKey, encode_record(state.cluster));
}

}  // namespace

void plan_threads(ClusterState& state, ClusterLoad& load) {
  ThreadAllocator allocator(state, load);
  if (state.options.policy == SchedulingPolicy::kFirstInFirstOut) {
    start_first_run(state, allocator);
  } else {
    std::vector<LongRun> long_runs = list_long_runs(state, load, allocator);
    assign_critical_threads(state, load, allocator, long_runs);
    share_threads(state, allocator, long_runs);
    if (!allocator.has_free_thread()) preempt_runs(state, load, allocator, list_users_in_turn_order(allocator));
  }
  distribute_spare_threads(load, allocator);
  apply_thread_counts(state, load, allocator);
  update_usage(state, allocator);
}

}  // namespace paulimesh
