#include "coordinator/scheduler/scheduler.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/scheduler/memory_planner.h"
#include "coordinator/scheduler/quotas.h"
#include "coordinator/scheduler/rebalancing.h"
#include "coordinator/scheduler/thread_planner.h"

namespace paulimesh {
namespace {

// Gives every active job, and no other, a history of its present revision.
void update_histories(ClusterState& state) {
  SchedulerState& scheduler = state.scheduler;
  std::erase_if(scheduler.jobs, [&](const auto& entry) {
    const auto job = state.active_jobs.find(entry.first);
    if (job != state.active_jobs.end() && job->second.record->revision == entry.second.revision) return false;
    remove_identical_runs(scheduler, entry.first, entry.second);
    return true;
  });
  std::vector<std::pair<ActiveJob*, JobHistory*>> jobs;
  auto history = scheduler.jobs.begin();
  for (auto& [job_id, job] : state.active_jobs) {
    history = scheduler.jobs.try_emplace(history, job_id);
    history->second.revision = job.record->revision;
    add_identical_runs(scheduler, job, history->second);
    jobs.emplace_back(&job, &(history++)->second);
  }
  for (const auto& [job, job_history] : jobs) {
    for (const uint32_t run_index : update_history(state, *job, *job_history)) {
      share_outcome(state, *job, *job_history, run_index);
    }
  }
}

// The loss of such a run's work would delay the end of the whole queue, so its workers save more often.
void mark_critical_attempts(Plan& plan) {
  for (const RunPlan& run : plan.runs) {
    if (run.attempt == nullptr || run.attempt->saves_early || !run.is_critical) continue;
    run.attempt->saves_early = true;
    mark_members_changed(plan.state, *run.attempt);
  }
}

// Assumes that the job keeps its threads. A run that has yet to get its planned workers gets them.
std::optional<double> estimate_running_seconds(const Plan& plan, const JobPlan& job) {
  double thread_count = 0;
  double seconds = 0;
  for (const RunPlan* run : job.runs) {
    if (run->attempt == nullptr) continue;
    const double run_thread_count = std::max<double>(run->count_threads(), run->quota);
    const size_t worker_count = std::max<size_t>(run->thread_counts.size(), run->worker_count);
    seconds = std::max(seconds, predict_seconds(run->cost, run_thread_count, worker_count));
    thread_count += run_thread_count;
  }
  if (thread_count == 0) return std::nullopt;
  return std::max(seconds, job.thread_seconds / std::min(thread_count, plan.thread_count));
}

// For queued jobs: the users with work left share the cluster equally, and nobody submits more.
void estimate_ends(Plan& plan) {
  std::vector<double> user_seconds;
  for (const auto& [name, user] : plan.users) {
    double& seconds = user_seconds.emplace_back();
    for (const JobPlan* job : user.jobs) seconds += job->thread_seconds;
  }
  std::ranges::sort(user_seconds);
  std::vector<double> prefix_seconds(user_seconds.size() + 1);
  std::partial_sum(user_seconds.begin(), user_seconds.end(), prefix_seconds.begin() + 1);
  const bool has_queue_model = plan.state.options.policy == SchedulingPolicy::kFairShare;

  for (const auto& [name, user] : plan.users) {
    double thread_seconds = 0;
    for (const JobPlan* job : user.jobs) {
      thread_seconds += job->thread_seconds;
      job->job->estimated_end_at.reset();
      if (plan.worker_count == 0 || !has_measured_cost(*job->history)) continue;
      std::optional<double> seconds = estimate_running_seconds(plan, *job);
      if (!seconds && has_queue_model) {
        // While this user does `thread_seconds`, each other user does as much, or all of theirs.
        const size_t finished_count = std::ranges::lower_bound(user_seconds, thread_seconds) - user_seconds.begin();
        const double total_seconds =
            prefix_seconds[finished_count] + thread_seconds * static_cast<double>(user_seconds.size() - finished_count);
        const RunPlan* run = job->runs.empty() ? job->next_run : job->runs.front();
        seconds = std::max(total_seconds / plan.thread_count,
                           run != nullptr ? predict_seconds(run->cost, plan.thread_count, run->worker_count) : 0);
      }
      if (seconds) job->job->estimated_end_at = plan.state.now + *seconds;
    }
  }
}

}  // namespace

void schedule_jobs(ClusterState& state) {
  age_overhead(state);
  update_histories(state);
  apply_forecast_reports(state);
  Plan plan(state);
  assign_quotas(plan);
  for (RunPlan& run : plan.runs) {
    if (run.attempt != nullptr) plan.add_attempt(run);
  }
  const bool is_fair = state.options.policy == SchedulingPolicy::kFairShare;
  plan_memory(plan);
  if (is_fair) rebalance_attempts(plan);
  plan_threads(plan);
  grant_headroom(plan);
  mark_critical_attempts(plan);
  if (is_fair) order_forecasts(plan);
  estimate_ends(plan);
}

}  // namespace paulimesh
