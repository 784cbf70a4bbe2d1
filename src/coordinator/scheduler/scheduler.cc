#include "coordinator/scheduler/scheduler.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/fair_share.h"
#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/resizing.h"
#include "coordinator/scheduler/sizing.h"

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

// Starts the runs whose turn has already come: those that lost their attempt, and those that were blocked, in that
// order.
void start_overdue_runs(Plan& plan) {
  std::multimap<double, RunPlan*> runs;
  for (const JobPlan& job : plan.jobs) {
    JobHistory& history = *job.history;
    bool is_blocked = false;
    for (RunPlan* run : job.runs) {
      if (history.blocked_since && history.blocked_run_index == run->index && is_ready(plan, *run)) {
        is_blocked = job.get_record().priority == job.user->jobs.front()->get_record().priority;
        if (is_blocked) runs.emplace(*history.blocked_since, run);
      } else if (run->run != nullptr && !run->run->is_requeued && is_ready(plan, *run)) {
        runs.emplace(-run->cost.thread_seconds, run);
      }
    }
    if (!is_blocked && job.get_record().priority == job.user->jobs.front()->get_record().priority)
      history.blocked_since.reset();
  }
  for (const auto& [order, run] : runs) {
    try_start_run(plan, *run, run->run != nullptr && !run->run->is_requeued ? HUGE_VAL : run->size.thread_count);
  }
}

void start_first_run(Plan& plan) {
  RunPlan* first_run = nullptr;
  bool is_busy = !plan.state.attempts.empty();
  for (RunPlan& run : plan.runs) {
    is_busy |= run.run != nullptr && run.run->is_recovering && run.run->pause_reason.empty();
    if (run.job->job->runs.empty()) run.job->job->wait_reason = WaitReason::kEarlierJobs;
    if (is_ready(plan, run) && (first_run == nullptr ||
                                run.job->get_record().sequence_number < first_run->job->get_record().sequence_number)) {
      first_run = &run;
    }
  }
  if (first_run != nullptr && !is_busy) try_start_run(plan, *first_run, 0);
}

// Assumes that the job keeps its threads, unless it would then end after the makespan, and that a run which waits for
// other pilots gets its size.
std::optional<double> estimate_running_seconds(const Plan& plan, const JobPlan& job) {
  if (!has_attempt(*job.job)) return std::nullopt;
  double capacity = 0;
  double seconds = 0;
  double min_seconds = 0;
  for (const RunPlan* run : job.runs) {
    const bool has_size = run->attempt != nullptr && !(run->is_critical && awaits_other_pilots(plan, *run));
    RunSize size = has_size ? get_attempt_size(*run->attempt) : run->size;
    seconds = std::max(seconds, predict_seconds(run->cost, size));
    capacity += run->attempt != nullptr ? size.thread_count * size.speed : 0;
    size.thread_count = std::max(size.thread_count,
                                 size.worker_count * plan.cluster_size.thread_count / plan.cluster_size.worker_count);
    min_seconds = std::max(min_seconds, predict_seconds(run->cost, size));
  }
  return std::max(min_seconds, std::min(std::max(seconds, job.thread_seconds / capacity), plan.makespan_seconds));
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
  const RunSize& cluster = plan.cluster_size;

  for (const auto& [name, user] : plan.users) {
    double thread_seconds = 0;
    for (const JobPlan* job : user.jobs) {
      thread_seconds += job->thread_seconds;
      job->job->estimated_end_at.reset();
      const auto is_known = [](const RunPlan* run) { return run->cost.is_known; };
      if (cluster.worker_count == 0 || std::ranges::none_of(job->runs, is_known)) continue;
      std::optional<double> seconds = estimate_running_seconds(plan, *job);
      if (!seconds && plan.is_fair) {
        // While this user does `thread_seconds`, each other user does as much, or all of theirs.
        const size_t finished_count = std::ranges::lower_bound(user_seconds, thread_seconds) - user_seconds.begin();
        const double total_seconds =
            prefix_seconds[finished_count] + thread_seconds * static_cast<double>(user_seconds.size() - finished_count);
        seconds = total_seconds / (cluster.thread_count * cluster.speed);
        for (const RunPlan* run : job->runs) seconds = std::max(*seconds, predict_seconds(run->cost, run->size));
      }
      if (seconds) job->job->estimated_end_at = plan.state.now + *seconds;
    }
  }
}

}  // namespace

void schedule_jobs(ClusterState& state) {
  decay_calibrations(state);
  update_histories(state);
  apply_forecast_reports(state);
  Plan plan(state);
  const std::vector<RunPlan*> critical_runs = size_runs(plan);
  for (RunPlan& run : plan.runs) {
    if (run.attempt != nullptr) plan.add_attempt(run);
  }
  maintain_attempts(plan);
  start_overdue_runs(plan);
  if (plan.is_fair) {
    resize_attempts(plan);
    for (RunPlan* run : critical_runs) {
      if (is_ready(plan, *run)) try_start_run(plan, *run, run->size.thread_count - 1);
    }
    share_threads(plan);
    order_forecasts(plan);
  } else {
    start_first_run(plan);
  }
  apply_thread_counts(plan);
  update_usage(plan);
  estimate_ends(plan);
}

}  // namespace paulimesh
