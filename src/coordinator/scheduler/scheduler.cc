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
// order. Among the latter, the users take turns.
void start_overdue_runs(Plan& plan) {
  const auto has_lost_attempt = [](const RunPlan& run) { return run.run != nullptr && !run.run->is_requeued; };
  std::multimap<std::pair<double, double>, RunPlan*> runs;
  for (const JobPlan& job : plan.jobs) {
    JobHistory& history = *job.history;
    bool is_blocked = false;
    for (RunPlan* run : job.runs) {
      if (history.blocked_since && history.blocked_run_index == run->index && is_ready(plan, *run)) {
        is_blocked = true;
        // Under `fifo`, start_first_run keeps the order of the blocked runs.
        if (job.has_top_priority() && (plan.is_fair || has_lost_attempt(*run)))
          runs.emplace(std::pair(history.turn_started_at, *history.blocked_since), run);
      } else if (has_lost_attempt(*run) && is_ready(plan, *run)) {
        runs.emplace(std::pair(-run->cost.thread_seconds, 0.0), run);
      }
    }
    if (!is_blocked && job.has_top_priority()) history.blocked_since.reset();
  }
  for (const auto& [order, run] : runs) {
    try_start_run(plan, *run, has_lost_attempt(*run) ? HUGE_VAL : run->size.thread_count);
  }
}

// Starts the earliest run that a worker can take, unless another advances or is about to restart. A run for which its
// job counts as paused delays no other.
void start_first_run(Plan& plan) {
  std::vector<RunPlan*> ready_runs;
  size_t stalled_attempt_count = 0;
  bool awaits_restart = false;
  const bool has_paused_runs = std::ranges::any_of(plan.runs, is_paused_at_final_write);
  for (RunPlan& run : plan.runs) {
    ActiveJob& job = *run.job->job;
    if (job.runs.empty()) job.wait_reason = WaitReason::kEarlierJobs;
    if (is_ready(plan, run)) {
      ready_runs.push_back(&run);
    } else if (run.run != nullptr && !run.run->recovery.stall_reason.empty()) {
      stalled_attempt_count += run.attempt != nullptr;
    } else if (has_paused_runs && run.job->has_rejected_write) {
      // The disks are known to be full, so the queue does not wait for each run's stall timeout.
      stalled_attempt_count += run.attempt != nullptr && run.run->recovery.blocked_since;
    } else if (run.run != nullptr) {
      awaits_restart |= run.run->is_recovering && !run.is_paused() && job.task_error.empty();
    }
  }
  if (awaits_restart || plan.state.attempts.size() > stalled_attempt_count) return;
  std::ranges::sort(ready_runs, {},
                    [](const RunPlan* run) { return std::pair(run->job->get_record().sequence_number, run->index); });
  // A run that waits for the memory of paused runs delays no other either.
  for (RunPlan* run : ready_runs) {
    if (try_start_run(plan, *run, 0) || (run->has_claim && !has_paused_runs)) return;
  }
}

// `queue_seconds` is the time by which the job's waiting runs have had their turns and ended.
double estimate_job_seconds(const Plan& plan, const JobPlan& job, double queue_seconds) {
  double seconds = job.unlisted_run_count > 0 ? queue_seconds : 0;
  for (const RunPlan* run : job.runs) {
    const bool has_size = run->attempt != nullptr && !(run->is_critical && awaits_other_pilots(plan, *run));
    const RunSize size = has_size ? get_attempt_size(*run->attempt) : run->size;
    // A run that would end after the makespan gains the threads of its workers as the others end.
    RunSize whole_size = size;
    whole_size.thread_count = std::max(size.thread_count, plan.get_whole_size(size.worker_count).thread_count);
    seconds = std::max({seconds, run->attempt == nullptr ? queue_seconds : 0, predict_seconds(run->cost, whole_size),
                        std::min(predict_seconds(run->cost, size), plan.makespan_seconds)});
  }
  return seconds;
}

// Assumes that the users with work left share the cluster equally, and that nobody submits more.
void estimate_ends(Plan& plan) {
  std::vector<double> user_seconds;
  user_seconds.reserve(plan.users.size());
  for (const auto& [name, user] : plan.users) user_seconds.push_back(user.thread_seconds);
  std::ranges::sort(user_seconds);
  std::vector<double> prefix_seconds(user_seconds.size() + 1);
  std::partial_sum(user_seconds.begin(), user_seconds.end(), prefix_seconds.begin() + 1);

  for (const auto& [name, user] : plan.users) {
    double thread_seconds = 0;
    for (const JobPlan* job : user.jobs) {
      thread_seconds += job->thread_seconds;
      job->job->estimated_end_at.reset();
      const auto is_known = [](const RunPlan* run) { return run->cost.is_known; };
      if (plan.cluster_size.worker_count == 0 || std::ranges::none_of(job->runs, is_known) ||
          !(plan.is_fair || has_attempt(*job->job)))
        continue;
      // While this user does `thread_seconds`, each other user does as much, or all of theirs.
      const size_t finished_count = std::ranges::lower_bound(user_seconds, thread_seconds) - user_seconds.begin();
      const double total_seconds = plan.is_fair
                                       ? prefix_seconds[finished_count] +
                                             thread_seconds * static_cast<double>(user_seconds.size() - finished_count)
                                       : job->thread_seconds;
      const double queue_seconds =
          plan.makespan_seconds * total_seconds / std::max(prefix_seconds.back(), kShortRunSeconds);
      job->job->estimated_end_at = plan.state.now + estimate_job_seconds(plan, *job, queue_seconds);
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
