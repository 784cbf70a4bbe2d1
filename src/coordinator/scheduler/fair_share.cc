#include "coordinator/scheduler/fair_share.h"

#include <algorithm>
#include <queue>

#include "coordinator/scheduler/placement.h"

namespace paulimesh {
namespace {

constexpr double kUsageTimeConstantSeconds = 60;
constexpr double kUsageStoreIntervalSeconds = 5;
// While runs start more often than this, the user with the least usage gets a thread soon without a suspension.
constexpr double kSuspensionDelaySeconds = 1;

// The extra runs on a full worker, for every four threads. Longer runs leave the last one to short jobs and to probes.
constexpr double kMaxExtraRunCount = 4;
constexpr double kProbeSeconds = 1;

RunPlan* find_ready_run(const Plan& plan, const JobPlan& job) {
  const auto run = std::ranges::find_if(job.runs, [&](const RunPlan* item) { return is_ready(plan, *item); });
  return run != job.runs.end() ? *run : nullptr;
}

bool can_use_thread(const RunPlan& run) {
  return run.is_running() && run.count_threads() + 1 <= run.cost.get_max_thread_count();
}

// Members advance in lock-step, so they gain threads together.
bool try_add_threads(Plan& plan, RunPlan& run) {
  const auto has_whole_thread = [&](const MemberState& member) {
    return plan.get_worker(member.worker).free_thread_count >= 1;
  };
  if (!can_use_thread(run) || !std::ranges::all_of(run.attempt->members, has_whole_thread)) return false;
  for (size_t index = 0; index < run.thread_counts.size(); ++index) {
    ++run.thread_counts[index];
    --plan.get_worker(run.attempt->members[index].worker).free_thread_count;
    ++run.job->user->thread_count;
  }
  return true;
}

// Where a user's next thread goes. The jobs before `start_index` have no run to start, and those before `growth_index`
// none that can use another thread.
struct UserCursor {
  UserPlan* user = nullptr;
  size_t start_index = 0;
  size_t growth_index = 0;
};

// Runs are most efficient on one thread each, so all jobs of a priority start their runs before any gets more threads.
bool assign_thread(Plan& plan, UserCursor& cursor) {
  const std::vector<JobPlan*>& jobs = cursor.user->jobs;
  for (; cursor.growth_index < jobs.size(); ++cursor.growth_index) {
    const JobPlan& job = *jobs[cursor.growth_index];
    for (; cursor.start_index < jobs.size() &&
           jobs[cursor.start_index]->get_record().priority == job.get_record().priority;
         ++cursor.start_index) {
      RunPlan* run = find_ready_run(plan, *jobs[cursor.start_index]);
      if (run != nullptr && try_start_run(plan, *run, 0)) return true;
    }
    if (std::ranges::any_of(job.runs, [&](RunPlan* run) { return try_add_threads(plan, *run); })) return true;
  }
  return false;
}

// Among users with equal usage, the higher priority goes first.
auto get_turn_order(const UserPlan* user) {
  const JobRecord& first_job = user->jobs.front()->get_record();
  return std::tuple(std::floor(user->get_usage() / kUsageResolution), user->recent_thread_count > 0,
                    -first_job.priority, first_job.sequence_number);
}

bool is_outranked(const RunPlan& run, const JobPlan& job) {
  const UserPlan& user = *job.user;
  if (run.job->user == &user) return run.get_priority() < job.get_record().priority;
  return user.get_usage() + (user.thread_count == 0 ? 1 : 1 + 2 * kUsageResolution) < run.job->user->get_usage();
}

bool may_preempt(const Plan& plan, const JobPlan& job, const RunPlan& run) {
  const ClusterState& state = plan.state;
  if (!run.is_running() || !is_outranked(run, job) || run.is_critical || run.is_spread() || !is_steady(*run.attempt) ||
      state.now < run.attempt->started_at + kMinTimeSliceSeconds || is_resuming(plan, run) ||
      (run.job->user != job.user && state.now < state.scheduler.run_started_at + kSuspensionDelaySeconds)) {
    return false;
  }
  if (job.user->get_usage() < kUsageResolution) return true;
  // Without a higher priority, the margin in runs keeps two users from suspending each other's runs in turn.
  return run.predict_remaining_seconds() > kMinRemainingSeconds &&
         (run.get_priority() < job.get_record().priority || (plan.makespan_seconds > kMinPreemptionMakespanSeconds &&
                                                             run.job->user->run_count > job.user->thread_count + 1));
}

// Returns the run with the lowest priority, and then with the smallest checkpoint; on `worker`, unless that is null.
RunPlan* find_victim(Plan& plan, const JobPlan& job, const WorkerPlan* worker) {
  RunPlan* victim = nullptr;
  const auto consider_run = [&](RunPlan& run) {
    const auto get_rank = [](const RunPlan& item) { return std::pair(item.get_priority(), item.run->memory_bytes); };
    if (may_preempt(plan, job, run) && (victim == nullptr || get_rank(run) < get_rank(*victim))) victim = &run;
  };
  if (worker == nullptr) std::ranges::for_each(plan.runs, consider_run);
  for (size_t index = 0; worker != nullptr && index < worker->members.size(); ++index)
    consider_run(*worker->members[index].first);
  return victim;
}

// Suspends a run on the worker of `run`, if `run` could use its thread. One suspension there is pending at a time.
bool suspend_colocated_run(Plan& plan, const RunPlan& run) {
  if (!can_use_thread(run) || run.thread_counts.size() != 1 || !is_steady(*run.attempt) ||
      run.predict_remaining_seconds() < kMinRemainingSeconds) {
    return false;
  }
  const WorkerPlan& worker = plan.get_worker(run.attempt->members.front().worker);
  if (!std::ranges::all_of(worker.members, [](const auto& entry) { return entry.first->is_running(); })) return true;
  RunPlan* victim = find_victim(plan, *run.job, &worker);
  if (victim != nullptr) plan.suspend_run(*victim, "for another job's turn");
  return victim != nullptr;
}

// A probe is the first run of a new job that may be short, on a cluster whose workers all have extra runs already.
bool try_start_probe(Plan& plan, RunPlan& run) {
  const auto takes_extra_run = [](const WorkerPlan& worker) { return worker.is_usable && has_free_thread(worker, -1); };
  if (run.cost.is_known || run.run != nullptr || run.job->user->thread_count > 0 ||
      get_job_age_seconds(plan, *run.job) > kProbeSeconds || std::ranges::any_of(plan.workers, takes_extra_run) ||
      !try_start_run(plan, run, kMaxExtraRunCount)) {
    return false;
  }
  run.attempt->is_probe = true;
  return true;
}

// A probe that has not ended in time stays only as an ordinary extra run.
void end_probes(Plan& plan) {
  for (RunPlan& run : plan.runs) {
    if (!run.is_running() || !run.attempt->is_probe || plan.state.now < run.attempt->started_at + kProbeSeconds)
      continue;
    run.attempt->is_probe = false;
    if (!has_free_thread(plan.get_worker(run.attempt->members.front().worker), -2))
      plan.discard_run(run, "to wait for its turn, since it is not short");
  }
}

void start_extra_run(Plan& plan, RunPlan& run) {
  const JobPlan& job = *run.job;
  const UserPlan& user = *job.user;
  const bool is_small_job = run.cost.is_known && job.thread_seconds < kShortRunSeconds;
  if (is_small_job && user.thread_count == 0 && try_start_run(plan, run, kMaxExtraRunCount)) return;
  if (try_start_probe(plan, run)) return;
  const bool has_priority =
      job.job->runs.empty() && job.get_record().priority > user.jobs.back()->get_record().priority;
  const auto justifies_extra_run = [&](const RunPlan& other) {
    return other.attempt != nullptr && (other.job->user == &user ? has_priority : user.thread_count == 0) &&
           is_outranked(other, job);
  };
  if ((user.thread_count == 0 || has_priority) && std::ranges::any_of(plan.runs, justifies_extra_run) &&
      try_start_run(plan, run, 1))
    return;
  if (plan.state.now < job.job->waiting_since + kSuspensionDelaySeconds) return;
  // The new run does not wait for the victim's save.
  RunPlan* victim = find_victim(plan, job, nullptr);
  if (victim != nullptr && try_start_run(plan, run, user.get_usage() < kUsageResolution ? 3 : 2) &&
      victim->is_running()) {
    plan.suspend_run(*victim, "for another job's turn");
  }
}

// Serves only the user's first job that lacks a thread.
void preempt_for_user(Plan& plan, const UserPlan& user) {
  for (const JobPlan* job : user.jobs) {
    if (std::ranges::any_of(job->runs, [&](const RunPlan* run) { return suspend_colocated_run(plan, *run); })) return;
    if (RunPlan* run = find_ready_run(plan, *job)) return start_extra_run(plan, *run);
  }
}

double get_member_seconds(const std::pair<RunPlan*, size_t>& entry) {
  const auto& [run, index] = entry;
  return run->attempt->members[index].share * run->cost.thread_seconds / run->thread_counts[index];
}

// Takes the threads that a worker lacks from the members that end first.
void remove_excess_threads(WorkerPlan& worker) {
  for (; worker.free_thread_count <= -1 && worker.owner == nullptr; ++worker.free_thread_count) {
    const auto& [run, index] = *std::ranges::min_element(worker.members, {}, [](const auto& entry) {
      return std::pair(entry.first->thread_counts[entry.second] == 1, get_member_seconds(entry));
    });
    if (run->thread_counts[index] == 1) return;
    --run->thread_counts[index];
    run->job->user->thread_count -= run->is_running();
  }
}

// Idle threads go, without charge, to the members that end last.
void add_idle_threads(WorkerPlan& worker) {
  for (; worker.free_thread_count >= 1 && !worker.members.empty(); --worker.free_thread_count) {
    const auto& [run, index] = *std::ranges::max_element(worker.members, {}, [](const auto& entry) {
      const double max_count = entry.first->cost.get_max_thread_count() / entry.first->thread_counts.size();
      return std::pair(entry.first->thread_counts[entry.second] < max_count, get_member_seconds(entry));
    });
    ++run->thread_counts[index];
  }
}

}  // namespace

void share_threads(Plan& plan) {
  end_probes(plan);
  std::ranges::for_each(plan.workers, remove_excess_threads);
  const auto is_later = [](const UserCursor& left, const UserCursor& right) {
    return get_turn_order(left.user) > get_turn_order(right.user);
  };
  std::priority_queue<UserCursor, std::vector<UserCursor>, decltype(is_later)> queue;
  std::vector<UserPlan*> users;
  for (auto& [name, user] : plan.users) queue.push({users.emplace_back(&user)});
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
  if (plan.start_count > 0) plan.state.scheduler.run_started_at = plan.state.now;
  if (worker != plan.workers.end()) return;
  std::ranges::sort(users, {}, get_turn_order);
  for (const UserPlan* user : users) preempt_for_user(plan, *user);
}

void apply_thread_counts(Plan& plan) {
  for (WorkerPlan& worker : plan.workers) {
    add_idle_threads(worker);
    for (const auto& [run, index] : worker.members) {
      ActiveAttempt& attempt = *run->attempt;
      // The loss of a critical run's work would delay the end of the whole queue.
      if (run->is_critical && run->size.thread_count > worker.thread_count / 2 &&
          !std::exchange(attempt.saves_early, true))
        mark_members_changed(plan.state, attempt);
      const uint32_t thread_count = run->thread_counts[index];
      if (std::exchange(attempt.members[index].thread_count, thread_count) != thread_count)
        mark_worker_changed(plan.state, *worker.worker);
    }
  }
}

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

}  // namespace paulimesh
