#include "coordinator/scheduler/thread_planner.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/preemption.h"

namespace paulimesh {
namespace {

constexpr double kUsageTimeConstantSeconds = 60;
constexpr double kUsageStoreIntervalSeconds = 5;
constexpr size_t kMaxStartCountPerPass = 512;
// A user with this many runs waiting for memory starts no more, since each would only add a checkpoint.
constexpr size_t kMaxMemoryWaitCount = 4;
constexpr size_t kShortRunsPerThread = 4;

bool is_short(const Plan& plan, const RunPlan& run) {
  return run.attempt->is_short && plan.state.now < run.attempt->started_at + kMinTimeSliceSeconds;
}

// An attempt that is being suspended keeps a thread until its step ends, without charge. The short runs of a thread
// that is not full hold none.
void charge_first_threads(Plan& plan) {
  for (WorkerPlan& worker : plan.workers) {
    std::map<const JobPlan*, size_t> short_run_counts;
    for (const auto& [run, member_index] : worker.members) {
      if (run->attempt->directive == Directive::kSuspend) continue;
      if (is_short(plan, *run) && ++short_run_counts[run->job] % kShortRunsPerThread != 0) {
        ++worker.free_thread_count;
      } else {
        ++run->job->user->thread_count;
        ++run->job->user->run_count;
      }
    }
  }
}

void fill_thread_with_short_runs(Plan& plan, RunPlan& first, const Placement& placement) {
  JobPlan& job = *first.job;
  WorkerPlan& worker = plan.get_worker(placement.front().worker);
  first.attempt->is_short = true;
  size_t count = std::ranges::count_if(
      worker.members, [&](const auto& entry) { return entry.first->job == &job && is_short(plan, *entry.first); });
  for (; count % kShortRunsPerThread != 0 && job.next_run != nullptr; ++count) {
    if (std::cmp_less(std::min(worker.free_bytes, worker.unclaimed_bytes), placement.front().memory_bytes)) return;
    RunPlan& run = *job.next_run;
    plan.start_run(run, placement);
    run.attempt->is_short = true;
    ++worker.free_thread_count;
  }
}

void add_thread(Plan& plan, RunPlan& run, size_t member_index) {
  ++run.thread_counts[member_index];
  --plan.get_worker(run.attempt->members[member_index].worker).free_thread_count;
  ++run.job->user->thread_count;
}

void assign_reserved_threads(Plan& plan, RunPlan& run) {
  for (size_t index = 0; index < run.attempt->members.size(); ++index) {
    const MemberState& member = run.attempt->members[index];
    while (run.thread_counts[index] < get_reserved_thread_count(run, member) &&
           plan.get_worker(member.worker).free_thread_count > 0) {
      add_thread(plan, run, index);
    }
  }
}

void assign_quota_threads(Plan& plan) {
  std::vector<RunPlan*> runs;
  for (RunPlan& run : plan.runs) {
    if (run.quota > 0) runs.push_back(&run);
  }
  std::ranges::stable_sort(runs, std::greater(), [](const RunPlan* run) { return run->cost.thread_seconds; });
  for (RunPlan* run : runs) {
    const bool is_running = run->attempt != nullptr && run->attempt->directive == Directive::kRun;
    if (is_running || (run == find_next_run(plan, *run->job) && try_start_run(plan, *run, 0))) {
      assign_reserved_threads(plan, *run);
    }
  }
}

// Members advance in lock-step, so they gain threads together.
bool add_thread_to_members(Plan& plan, RunPlan& run) {
  const auto has_free_thread = [&](const MemberState& member) {
    return plan.get_worker(member.worker).free_thread_count > 0;
  };
  if (run.attempt == nullptr || run.attempt->directive == Directive::kSuspend ||
      run.count_threads() + 1 > run.cost.max_thread_count ||
      !std::ranges::all_of(run.attempt->members, has_free_thread)) {
    return false;
  }
  for (size_t index = 0; index < run.attempt->members.size(); ++index) add_thread(plan, run, index);
  return true;
}

// Where a user's next thread goes. The earlier jobs, and the earlier runs of this one, cannot use another.
struct UserCursor {
  UserPlan* user = nullptr;
  size_t job_index = 0;
  size_t run_index = 0;
};

bool assign_thread(Plan& plan, UserCursor& cursor) {
  UserPlan& user = *cursor.user;
  for (; cursor.job_index < user.jobs.size(); ++cursor.job_index, cursor.run_index = 0) {
    JobPlan& job = *user.jobs[cursor.job_index];
    for (; cursor.run_index < job.runs.size(); ++cursor.run_index) {
      if (add_thread_to_members(plan, *job.runs[cursor.run_index])) return true;
    }
    if (RunPlan* run = find_next_run(plan, job); run != nullptr && try_start_run(plan, *run, 0)) {
      plan.state.scheduler.fair_start_at = plan.state.now;
      return true;
    }
    if (job.job->wait_reason == WaitReason::kMemory) ++user.memory_wait_count;
  }
  return false;
}

// Among users with equal usage, the higher priority goes first.
auto get_turn_order(const UserPlan* user) {
  const JobRecord& first_job = user->jobs.front()->get_record();
  return std::tuple(std::floor(user->get_usage() / kUsageResolution), user->recent_thread_count > 0,
                    -first_job.priority, first_job.sequence_number);
}

// The user with the least usage gets the next thread, until no user can use one efficiently.
void share_threads(Plan& plan) {
  const auto is_later = [](const UserCursor& left, const UserCursor& right) {
    return get_turn_order(left.user) > get_turn_order(right.user);
  };
  std::priority_queue<UserCursor, std::vector<UserCursor>, decltype(is_later)> queue;
  std::vector<UserPlan*> users;
  for (auto& [name, user] : plan.users) queue.push({users.emplace_back(&user)});
  // Free threads only become fewer during a pass.
  auto worker = plan.workers.begin();
  while (!queue.empty() && worker != plan.workers.end()) {
    if (!worker->is_usable || worker->free_thread_count <= 0) {
      ++worker;
      continue;
    }
    UserCursor cursor = queue.top();
    queue.pop();
    if (assign_thread(plan, cursor)) queue.push(cursor);
  }
  if (worker != plan.workers.end()) return;
  std::ranges::sort(users, {}, get_turn_order);
  preempt_runs(plan, users);
}

void start_first_run(Plan& plan) {
  RunPlan* first_run = nullptr;
  bool is_busy = !plan.state.attempts.empty();
  for (JobPlan& job : plan.jobs) {
    is_busy |= !job.runs.empty() && job.runs.front()->run->is_recovering && job.runs.front()->run->pause_reason.empty();
    if (job.runs.empty()) job.job->wait_reason = WaitReason::kEarlierJobs;
    RunPlan* run = find_next_run(plan, job);
    if (run != nullptr &&
        (first_run == nullptr || job.get_record().sequence_number < first_run->job->get_record().sequence_number)) {
      first_run = run;
    }
  }
  if (first_run != nullptr && !is_busy) try_start_run(plan, *first_run, 0);
}

// Threads that would idle go, without charge, to the members with the largest operator for each thread.
void apply_thread_counts(Plan& plan, WorkerPlan& worker) {
  for (; worker.free_thread_count > 0 && !worker.members.empty(); --worker.free_thread_count) {
    const auto& [run, index] = *std::ranges::max_element(worker.members, {}, [](const auto& entry) {
      const auto& [member_run, member_index] = entry;
      return member_run->cost.max_thread_count / member_run->thread_counts.size() /
             member_run->thread_counts[member_index];
    });
    ++run->thread_counts[index];
  }
  for (const auto& [run, index] : worker.members) {
    const uint32_t thread_count = run->thread_counts[index];
    if (std::exchange(run->attempt->members[index].thread_count, thread_count) != thread_count) {
      mark_worker_changed(plan.state, *worker.worker);
    }
  }
}

// The averages are stored, so that a new leader continues with them.
void update_usage(Plan& plan) {
  ClusterState& state = plan.state;
  std::map<std::string, double>& recent_counts = state.cluster.recent_thread_counts;
  const double weight = 1 - std::exp((state.updated_at - state.now) / kUsageTimeConstantSeconds);
  for (auto& [name, recent_count] : recent_counts) {
    const auto user = plan.users.find(name);
    recent_count += weight * ((user == plan.users.end() ? 0 : user->second.thread_count) - recent_count);
  }
  // While etcd is unavailable, these writes do not accumulate.
  if (recent_counts.empty() || state.now < state.scheduler.usage_stored_at + kUsageStoreIntervalSeconds ||
      !state.write_error.empty()) {
    return;
  }
  state.scheduler.usage_stored_at = state.now;
  std::erase_if(recent_counts, [&](const auto& entry) {
    return entry.second < kUsageResolution && !plan.users.contains(entry.first);
  });
  queue_put(state, kClusterKey, encode_record(state.cluster));
}

}  // namespace

RunPlan* find_next_run(Plan& plan, JobPlan& job) {
  for (RunPlan* run : job.runs) {
    if (run->attempt != nullptr || run->run->pending_outcome || !run->run->pause_reason.empty()) continue;
    // A run that has started goes before the new ones.
    return run->run->is_requeued && is_ready(plan.state, *run) ? run : nullptr;
  }
  plan.update_next_run(job);
  return job.next_run != nullptr && is_ready(plan.state, *job.next_run) ? job.next_run : nullptr;
}

bool try_start_run(Plan& plan, RunPlan& run, int32_t extra_run_limit) {
  if (plan.start_count >= kMaxStartCountPerPass) return false;
  UserPlan& user = *run.job->user;
  Placement placement;
  if (user.memory_wait_count < kMaxMemoryWaitCount) placement = find_placement(plan, make_start_request(plan, run));
  const bool has_thread = std::ranges::any_of(placement, [&](const Assignment& assignment) {
    const WorkerPlan& worker = plan.get_worker(assignment.worker);
    const bool is_reserved = run.is_critical && count_unreserved_threads(worker, run) >= 1;
    return is_reserved || worker.free_thread_count + extra_run_limit * ((worker.thread_count + 3) / 4) > 0;
  });
  if (!has_thread) {
    // It is this run's turn, so from now on the memory planner reserves memory for it.
    if (placement.empty() && run.run != nullptr) run.run->is_requeued = false;
    // In its user's turn a thread is free somewhere, but not the memory beside it.
    const bool lacks_memory = placement.empty() || (extra_run_limit == 0 && run.quota == 0);
    run.job->job->wait_reason = lacks_memory ? WaitReason::kMemory : WaitReason::kThreads;
    return false;
  }
  const JobHistory& history = *run.job->history;
  const bool is_short_run =
      placement.size() == 1 && run.run == nullptr && history.last_run_work &&
      std::max(estimate_last_run_seconds(history), estimate_max_run_seconds(history)) < kShortRunSeconds;
  plan.start_run(run, placement);
  user.thread_count += placement.size();
  ++user.run_count;
  ++plan.start_count;
  if (is_short_run) fill_thread_with_short_runs(plan, run, placement);
  return true;
}

void plan_threads(Plan& plan) {
  charge_first_threads(plan);
  if (plan.state.options.policy == SchedulingPolicy::kFirstInFirstOut) {
    start_first_run(plan);
  } else {
    assign_quota_threads(plan);
    share_threads(plan);
  }
  for (WorkerPlan& worker : plan.workers) apply_thread_counts(plan, worker);
  update_usage(plan);
}

}  // namespace paulimesh
