#include "coordinator/scheduler/scheduler.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/backlog_listing.h"
#include "coordinator/scheduler/fair_share.h"
#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/resizing.h"
#include "coordinator/scheduler/sizing.h"

// The policy `fair`; docs/operations.md has its summary. The policy `fifo` skips paused jobs.
//
// 1. Forecast. Pilots, or the windows of a term budget, predict each job's work and memory. One run starts at once with
//    one thread and 32 MiB, so a short job does not wait. Long runs wait up to 5 s for the pilots of other new jobs.
//    The users' pilots take turns, and one user's go by `priority`, then by submission.
// 2. Size. The makespan is the least time in which the cluster can finish all active jobs. A run is critical if one
//    thread would need over a quarter of that, and its job has its user's highest priority, paused jobs aside. It gets
//    the fewest threads or whole workers that hold it and end it in time. The cost of spreading is measured on this
//    cluster. A run with 95% of all work gets every worker that shortens it.
// 3. Start. Critical runs go first, the largest on the fastest machines. One user's may take `--critical-fraction`
//    (0.5) of the threads, or what others cannot use. With 0, small jobs end sooner and the whole queue later.
// 4. Reserve. Members reserve 1.3 times the forecast peak, within 85% of their memory. A run that lacks resources
//    claims them. Later runs use them only if they end in time, are small or have no forecast yet, and are evicted once
//    the earlier ones have ended, so a large job cannot starve. The same holds for a run that outgrows its forecast.
//    Users with claims take turns, one run each. A new leader lets the runs that it finds end, except small ones of
//    later jobs. A user without a thread can start a run of under 32 MiB in the last 5% of a worker's memory, also
//    beside a run that has all the rest. A run gets that part only after its allocation has failed on all of its
//    workers, so it can restart once.
// 5. Share. Each remaining thread goes to the user with the least usage: threads held now, plus their average over
//    about a minute, which survives a change of leader. A user's jobs go by `priority`, then by submission. Idle
//    threads are lent to the run that ends last. Runs under 0.15 s go four to a thread, so that a sweep does not wait
//    for the leader.
//
// A suspended run saves a checkpoint and waits as `queued`. When no thread or memory is free:
// - A user without a thread, with less usage than another or a job under 0.15 s: The job starts at once, as an extra
//   run on a full worker; of longer jobs, one for every four threads.
// - A new job of a user without a thread, if all workers have extra runs: It starts as a further extra run, and is
//   discarded after 1 s unless an ordinary slot has become free.
// - A job with a higher priority than its user's running ones: It starts as an extra run too; from 1 s on, those are
//   suspended until it has its threads.
// - A user with over a thread less usage than another, for 1 s: The other's runs are suspended, if the waiting user has
//   almost no usage or a higher priority, or is two threads behind with a makespan over 5 minutes.
// - A run that has lacked memory or workers for 60 s, of a user with less usage than their holder: The holder is
//   suspended after its time slice, unless it ends within 5 minutes. The waiting run then has a slice itself.
//
// A time slice is 60 s, or 20 s for each GB that a member of the larger run holds, to keep saves and restores near a
// tenth of the time. Two jobs that each need the whole cluster thus alternate, and the last ends later than it would in
// sequence.
//
// The run with the lowest priority is suspended first, and then the smallest. Except after a time slice, critical and
// spread runs and those under 3 s old are spared. So are those that end within 5 s, except for a user with almost no
// usage. A resumed run completes a step and computes for twice its restore time before it is evicted again. A priority
// never gains its user more than a fair share.
//
// A run normally ends on the workers on which it started, and no two runs that the scheduler spreads share a worker. A
// run with `resources.workers` shares rather than waits. Other runs leave a spread run's workers unless they end soon.
// A run with little unsaved work is restarted instead of moved.
//
// These situations change a run:
// - A run's corrected forecast exceeds its workers: It gains workers before the step that would fail.
// - It waits for memory: It moves, evicts runs of later or lower-priority jobs, or is suspended. The first job can
//   always take the whole cluster, so there is no deadlock.
// - It ends last, and idle workers would end it 20% sooner: It is resized, at most three times.
// - No worker is idle, there are other runs, and it has far more than it needs: It gives up the rest, except in a
//   time slice. It never returns to workers as small as those that it has outgrown.
// - Its members name a straggler: That worker leaves, or is replaced if the others cannot hold the run. It is avoided
//   for 3 minutes.
// - A worker drains: Runs leave it at their next step, and its files are copied.
// - A worker restarts, or is silent for `--worker-timeout` (3 s), or for half of that with a closed data port: Its runs
//   restart from their checkpoints, and its files are copied again.
// - All workers have restarted: A run with a large checkpoint waits up to 10 s for a member for each term file.
//
// Before a refusal for memory, the step is tried in these ways, since each can need less memory. The first two
// also precede a refusal for the index ceiling.
// 1. From a checkpoint of its own layer.
// 2. Under the uniform map, on all workers. The run keeps that map.
// 3. On the workers that are larger than the one that failed, and on the largest alone, if they may hold the terms.
// 4. From layer 0, once, if the restore fails or an earlier attempt had passed the step.
//
// Identical runs of one user's active jobs are computed once. That excludes jobs with `resources`, `checkpoint`, over
// 10,000 runs or over 1 MiB, results above 32 KiB, runs beyond 200,000, and those from before a change of leader.
//
// With over 400 active jobs, a scheduling pass sees only the front of each user's backlog of jobs that have never
// started: those that start next, those whose pilots are next, and those with a run that may be critical. The estimates
// and messages of the others are refreshed at about 5,000 jobs a second.
//
// `estimated_end_at` assumes that a running job keeps its threads or ends with the makespan. For waiting runs it
// assumes that users share equally and submit nothing more. Under `fifo`, a queued job has none.

namespace paulimesh {
namespace {

// Removes the histories of the jobs that have ended or restarted, and gives every listed job one.
void update_histories(ClusterState& state) {
  SchedulerState& scheduler = state.scheduler;
  for (const std::string& job_id : std::exchange(scheduler.deactivated_job_ids, {})) {
    if (const auto node = scheduler.jobs.extract(job_id)) remove_identical_runs(scheduler, job_id, node.mapped());
  }
  std::vector<std::pair<ActiveJob*, JobHistory*>> jobs;
  for (const auto& [job_id, job] : state.listed_jobs) {
    JobHistory& history = scheduler.jobs[job_id];
    history.revision = job->record->revision;
    add_identical_runs(scheduler, *job, history);
    jobs.emplace_back(job, &history);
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

  const auto predict_queue_seconds = [&](double total_seconds) {
    return plan.makespan_seconds * total_seconds / std::max(prefix_seconds.back(), kShortRunSeconds);
  };
  // While one user does `thread_seconds`, each other user does as much, or all of theirs.
  const auto add_other_users = [&](double thread_seconds) {
    const size_t finished_count = std::ranges::lower_bound(user_seconds, thread_seconds) - user_seconds.begin();
    return prefix_seconds[finished_count] + thread_seconds * static_cast<double>(user_seconds.size() - finished_count);
  };

  for (const auto& [name, user] : plan.users) {
    const auto backlog = plan.state.scheduler.backlogs.find(name);
    double thread_seconds = 0;
    double started_seconds = 0;  // Of the jobs outside the backlog.
    for (const JobPlan* job : user.jobs) {
      thread_seconds += job->thread_seconds;
      if (job->job->listing != JobListing::kScheduled) continue;
      if (!job->job->backlog_entry) started_seconds += job->thread_seconds;
      job->job->estimated_end_at.reset();
      const auto is_known = [](const RunPlan* run) { return run->cost.is_known; };
      if (plan.cluster_size.worker_count == 0 || std::ranges::none_of(job->runs, is_known) ||
          !(plan.is_fair || has_attempt(*job->job)))
        continue;
      const double total_seconds = plan.is_fair ? add_other_users(thread_seconds) : job->thread_seconds;
      job->job->estimated_end_at =
          plan.state.now + estimate_job_seconds(plan, *job, predict_queue_seconds(total_seconds));
    }
    if (backlog == plan.state.scheduler.backlogs.end()) continue;
    refresh_backlog(plan.state, backlog->second, [&](double backlog_seconds) {
      return predict_queue_seconds(add_other_users(started_seconds + backlog_seconds));
    });
  }
}

}  // namespace

void schedule_jobs(ClusterState& state) {
  if (!state.scheduler.first_pass_at) state.scheduler.first_pass_at = state.now;
  decay_calibrations(state);
  update_histories(state);
  apply_forecast_reports(state);
  Plan plan(state);
  const std::vector<RunPlan*> critical_runs = size_runs(plan);
  state.scheduler.makespan_seconds = plan.makespan_seconds;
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
