#include "coordinator/state/crashes.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/isolation.h"
#include "coordinator/state/worker_eligibility.h"
#include "protocol/control_messages.h"

namespace paulimesh {

PAULIMESH_JSON_FIELDS(RunCrashes, attempt_ids, machines)
PAULIMESH_JSON_FIELDS(CrashHistory, step_indices, shared_attempt_ids, attempt_ids, machines, runs, last_crash,
                      needs_exclusive_workers)

namespace {

constexpr size_t kMaxCrashCount = 3;
constexpr size_t kMaxSharedCrashCount = 2;

bool has_other_machine(const ClusterState& state, const ActiveJob& job, const std::string& machine) {
  return std::ranges::any_of(state.workers, [&](const auto& entry) {
    const WorkerState& worker = entry.second;
    return worker.is_up && !worker.record.is_draining && worker.get_identity().machine != machine &&
           can_run_job(worker, job);
  });
}

void skip_pilot(ClusterState& state, const LostTask& task) {
  const auto history = state.scheduler.jobs.find(task.job_id);
  if (history != state.scheduler.jobs.end() && !history->second.forecast) history->second.forecast.emplace();
}

bool has_passed_step(const ActiveJob& job, uint32_t run_index, uint64_t step_index) {
  const auto run = job.runs.find(run_index);
  if (run != job.runs.end()) return run->second.max_step_index > step_index;
  // A new leader does not know a run without a checkpoint until it starts again.
  return job.outcomes.contains(run_index) || run_index >= job.end_run_index;
}

// Lowers the count to the highest one of the runs that are left in `step_indices`.
void remove_crashes_of_advanced_runs(CrashHistory& history) {
  std::erase_if(history.runs, [&](const auto& entry) { return !history.step_indices.contains(entry.first); });
  size_t max_count = 0;
  history.machines.clear();
  for (const auto& [run_index, crashes] : history.runs) {
    max_count = std::max(max_count, crashes.attempt_ids.size());
    history.machines.insert(crashes.machines.begin(), crashes.machines.end());
  }
  while (history.attempt_ids.size() > max_count) history.attempt_ids.erase(history.attempt_ids.begin());
}

void store_crash_history(ClusterState& state, ActiveJob& job) {
  nlohmann::json crashes = job.crashes.step_indices.empty() ? nlohmann::json() : nlohmann::json(job.crashes);
  if (crashes == job.record->crashes) return;
  job.record->crashes = std::move(crashes);
  store_job(state, *job.record);
}

void requeue_other_jobs(ClusterState& state, const ActiveJob& job) {
  std::set<uint64_t> attempt_ids;
  std::set<WorkerState*> new_workers;  // They have yet to report the job's attempt.
  for (const auto& [run_index, run] : job.runs) {
    if (run.attempt_id == 0) continue;
    for (const MemberState& member : state.attempts.at(run.attempt_id).members) {
      attempt_ids.insert(member.worker->attempt_ids.begin(), member.worker->attempt_ids.end());
      // A worker without a later heartbeat may have crashed together with those that made the job a suspect.
      if (!member.report && member.worker->heartbeat_at > job.crashes.exclusive_since)
        new_workers.insert(member.worker);
    }
  }
  for (const uint64_t attempt_id : attempt_ids) {
    const ActiveAttempt& attempt = state.attempts.at(attempt_id);
    if (attempt.plan->job_id == job.record->id) continue;
    discard_attempt(state, attempt, "to leave a worker to a job that may have crashed workers",
                    nlohmann::json::object());
    // Otherwise a job that crashes a worker before its next heartbeat would never be the only suspect.
    for (WorkerState* worker : new_workers) worker->removed_attempt_jobs.erase(attempt_id);
  }
}

}  // namespace

void load_crash_history(ActiveJob& job) {
  if (!job.record->crashes.is_null()) job.crashes = job.record->crashes.get<CrashHistory>();
}

void record_lost_tasks(const ClusterState& state, WorkerState& worker) {
  worker.lost_tasks.clear();
  for (const uint64_t attempt_id : worker.attempt_ids) {
    const ActiveAttempt& attempt = state.attempts.at(attempt_id);
    const AttemptPlan& plan = *attempt.plan;
    const ActiveRun& run = state.active_jobs.at(plan.job_id).runs.at(plan.run_index);
    // The next update still applies the members' last reports.
    uint64_t step_index = run.max_step_index;
    for (const MemberState& member : attempt.members) {
      if (member.report) step_index = std::max(step_index, member.report->step_index);
    }
    worker.lost_tasks.push_back(
        {plan.job_id, plan.job_revision, attempt_id, plan.run_index, step_index, attempt.started_at});
  }
  for (const ForecastOrder& pilot : worker.pilots) worker.lost_tasks.push_back({pilot.job_id, pilot.job_revision});
}

void attribute_crash(ClusterState& state, WorkerState& worker, const std::optional<CrashReport>& crash) {
  std::vector<LostTask> tasks = std::exchange(worker.lost_tasks, {});
  const auto removed_attempt_jobs = std::exchange(worker.removed_attempt_jobs, {});
  if (!crash) return;
  const bool has_job_id = !crash->job_id_prefix.empty();
  std::erase_if(tasks, [&](const LostTask& task) {
    return has_job_id && (!task.job_id.starts_with(crash->job_id_prefix) || (task.attempt_id == 0) != crash->is_pilot);
  });
  std::set<std::string> job_ids;
  for (const LostTask& task : tasks) job_ids.insert(task.job_id);
  // The worker may have been dead already when the leader removed an attempt.
  for (const auto& [attempt_id, job_id] : removed_attempt_jobs) {
    if (!has_job_id) job_ids.insert(job_id);
  }
  add_event(state, "worker_crashed", {{"worker", worker.get_name()}, {"cause", crash->cause}, {"jobs", job_ids}});
  const bool has_pilot = std::ranges::count(tasks, 0, &LostTask::attempt_id) > 0;
  std::set<std::string> counted_job_ids;
  for (const LostTask& task : tasks) {
    const auto job = state.active_jobs.find(task.job_id);
    if (job == state.active_jobs.end() || job->second.record->revision != task.job_revision) continue;
    skip_pilot(state, task);
    if (task.attempt_id == 0 || has_passed_step(job->second, task.run_index, task.max_step_index)) continue;
    CrashHistory& history = job->second.crashes;
    const bool is_shared = job_ids.size() > 1 || has_pilot;
    // One fault can crash all runs of a sweep, so the first crashes of its runs count as one.
    const bool is_counted = is_shared || history.attempt_ids.empty() || history.step_indices.contains(task.run_index);
    // An earlier leader may have seen a higher step.
    history.step_indices[task.run_index] = std::max(history.step_indices[task.run_index], task.max_step_index);
    if (!is_shared) {
      history.runs[task.run_index].attempt_ids.insert(task.attempt_id);
      history.runs[task.run_index].machines.insert(worker.get_identity().machine);
    }
    if (!is_counted || !counted_job_ids.insert(task.job_id).second) continue;
    // The fault that counted last may also have ended an older attempt, or a worker that has been silent since then.
    const bool is_new_fault =
        std::min(task.started_at, worker.heartbeat_at) >= (is_shared ? history.exclusive_since : history.counted_at);
    if (is_shared) {
      if (!is_new_fault) continue;
      history.shared_attempt_ids.insert(task.attempt_id);
      if (!history.needs_exclusive_workers) history.exclusive_since = state.now;
      history.needs_exclusive_workers = history.shared_attempt_ids.size() >= kMaxSharedCrashCount;
      continue;
    }
    if (is_new_fault && history.attempt_ids.insert(task.attempt_id).second) history.counted_at = state.now;
    history.machines.insert(worker.get_identity().machine);
    history.last_crash = fmt::format("{} ({})", worker.get_name(), crash->cause);
    // The fault may be the machine's, so the job has to try another.
    if (history.attempt_ids.size() > 1 && history.machines.size() == 1 &&
        has_other_machine(state, job->second, worker.get_identity().machine)) {
      isolate_worker(state, worker, IsolationCause::kCrashes, "crashing repeatedly");
    }
  }
}

std::optional<std::string> update_crash_history(ClusterState& state, ActiveJob& job) {
  CrashHistory& history = job.crashes;
  if (history.step_indices.empty()) return std::nullopt;
  const auto has_advanced = [&](const auto& entry) { return has_passed_step(job, entry.first, entry.second); };
  if (std::erase_if(history.step_indices, has_advanced) > 0) remove_crashes_of_advanced_runs(history);
  if (history.step_indices.empty()) history = {};
  store_crash_history(state, job);
  if (history.attempt_ids.size() >= kMaxCrashCount &&
      (history.machines.size() > 1 || !has_other_machine(state, job, *history.machines.begin()))) {
    return fmt::format("the job has crashed a worker {} times without advancing, last {}; `resume` tries it again",
                       history.attempt_ids.size(), history.last_crash);
  }
  if (history.needs_exclusive_workers) requeue_other_jobs(state, job);
  return std::nullopt;
}

}  // namespace paulimesh
