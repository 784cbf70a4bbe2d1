#include "coordinator/scheduler/preemption.h"

#include <algorithm>

#include "coordinator/scheduler/thread_planner.h"

namespace paulimesh {
namespace {

// While runs end more often than this, the user with the least usage gets a thread soon without a suspension.
constexpr double kSuspensionDelaySeconds = 1;
constexpr double kMinRemainingSeconds = 5;  // A run that ends sooner is suspended only for a user without usage.

bool has_low_usage(const UserPlan& user) { return user.get_usage() < kUsageResolution; }

bool ends_soon(const RunPlan& run) {
  return has_measured_cost(*run.job->history) &&
         predict_seconds(run.cost, run.count_threads(), run.thread_counts.size()) < kMinRemainingSeconds;
}

bool is_outranked(const RunPlan& run, const JobPlan& job) {
  const UserPlan& user = *job.user;
  if (run.job->user == &user) return run.job->get_record().priority < job.get_record().priority;
  return user.get_usage() + (user.thread_count == 0 ? 1 : 1 + 2 * kUsageResolution) < run.job->user->get_usage();
}

bool may_suspend(const ClusterState& state, const RunPlan& run, const JobPlan& job) {
  if (!is_outranked(run, job) || run.quota > 0 || run.is_spread() || !is_steady(*run.attempt) ||
      state.now < run.attempt->started_at + kMinTimeSliceSeconds) {
    return false;
  }
  if (run.job->user != job.user && state.now < state.scheduler.fair_start_at + kSuspensionDelaySeconds) return false;
  if (has_low_usage(*job.user)) return true;
  // Without a higher priority, the margin in runs keeps two users from suspending each other's runs in turn.
  return !ends_soon(run) && (run.job->get_record().priority < job.get_record().priority ||
                             run.job->user->run_count > job.user->thread_count + 1);
}

// Returns the run with the lowest priority, and then with the smallest checkpoint.
RunPlan* find_victim(const ClusterState& state, const std::vector<RunPlan*>& runs, const JobPlan& job) {
  const auto get_rank = [](const RunPlan* run) {
    return std::pair(run->job->get_record().priority, run->run->memory_bytes);
  };
  RunPlan* victim = nullptr;
  for (RunPlan* run : runs) {
    if (may_suspend(state, *run, job) && (victim == nullptr || get_rank(run) < get_rank(victim))) victim = run;
  }
  return victim;
}

void suspend_victim(Plan& plan, RunPlan& victim) {
  plan.requeue_run(victim, "for another job's turn");
  --victim.job->user->thread_count;
  --victim.job->user->run_count;
}

// Suspends a run on the worker of `run`, if `run` could use its thread. One suspension there is pending at a time.
bool suspend_neighbor(Plan& plan, const RunPlan& run) {
  if (run.attempt == nullptr || run.thread_counts.size() != 1 || run.count_threads() + 1 > run.cost.max_thread_count ||
      !is_steady(*run.attempt) || ends_soon(run)) {
    return false;
  }
  std::vector<RunPlan*> neighbors;
  for (const auto& entry : plan.get_worker(run.attempt->members.front().worker).members)
    neighbors.push_back(entry.first);
  const auto is_stopping = [](const RunPlan* other) { return other->attempt->directive == Directive::kSuspend; };
  if (std::ranges::any_of(neighbors, is_stopping)) return true;
  RunPlan* victim = find_victim(plan.state, neighbors, *run.job);
  if (victim != nullptr) suspend_victim(plan, *victim);
  return victim != nullptr;
}

void start_extra_run(Plan& plan, RunPlan& run, const std::vector<RunPlan*>& running) {
  const JobPlan& job = *run.job;
  const UserPlan& user = *job.user;
  const bool is_small_job = has_measured_cost(*job.history) && job.thread_seconds < kShortRunSeconds;
  if (is_small_job && user.thread_count == 0 && try_start_run(plan, run, 2)) return;
  const bool has_priority = job.runs.empty() && job.get_record().priority > user.jobs.back()->get_record().priority;
  const auto justifies_extra_run = [&](const RunPlan* other) {
    return (other->job->user == &user ? has_priority : user.thread_count == 0) && is_outranked(*other, job);
  };
  if ((user.thread_count == 0 || has_priority) && std::ranges::any_of(running, justifies_extra_run) &&
      try_start_run(plan, run, 1)) {
    return;
  }
  if (job.job->wait_reason == WaitReason::kMemory ||
      plan.state.now < job.job->waiting_since + kSuspensionDelaySeconds) {
    return;
  }
  // The new run does not wait for the victim's save.
  RunPlan* victim = find_victim(plan.state, running, job);
  if (victim != nullptr && try_start_run(plan, run, has_low_usage(user) ? 3 : 2)) suspend_victim(plan, *victim);
}

}  // namespace

void preempt_runs(Plan& plan, const std::vector<UserPlan*>& users) {
  std::vector<RunPlan*> running;
  for (RunPlan& run : plan.runs) {
    if (run.attempt != nullptr) running.push_back(&run);
  }
  for (const UserPlan* user : users) {
    // Only the user's first job that lacks a thread is served.
    for (JobPlan* job : user->jobs) {
      if (std::ranges::any_of(job->runs, [&](const RunPlan* run) { return suspend_neighbor(plan, *run); })) break;
      RunPlan* run = find_next_run(plan, *job);
      if (run == nullptr) continue;
      start_extra_run(plan, *run, running);
      break;
    }
  }
}

}  // namespace paulimesh
