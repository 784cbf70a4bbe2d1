#include "coordinator/state/planned_stops.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/stalls.h"

namespace paulimesh {
namespace {

// A save counts as failed if one of its files has had no copy target for this long.
constexpr double kCopyTargetTimeoutSeconds = 1;

struct SaveProgress {
  bool is_pending = false;
  std::string failure{};
};

bool has_entered_run(const MemberState& member) {
  return member.report && member.report->phase != AttemptPhase::kStarting;
}

// The run keeps its turn, like one that has lost a worker.
void start_save(ClusterState& state, ActiveAttempt& attempt, const std::string& reason) {
  ActiveRun& run = get_run(state, attempt);
  state.pending_saves.runs[{attempt.plan->job_id, attempt.plan->run_index}].clear();
  if (attempt.directive == Directive::kSuspend) return;
  if (std::ranges::any_of(attempt.members, has_entered_run)) {
    suspend_attempt(state, attempt, reason, nlohmann::json::object());
  } else {
    discard_attempt(state, attempt, reason, nlohmann::json::object());
  }
  run.is_requeued = false;
  run.is_recovering = true;
}

// Saves the runs of `worker`, or all if that is null. The finished runs of all jobs are saved in either case, since the
// leader may stop with the worker.
void start_saves(ClusterState& state, const WorkerState* worker, const std::string& reason) {
  std::vector<uint64_t> attempt_ids;
  for (const auto& [attempt_id, attempt] : state.attempts) {
    if (worker == nullptr || worker->attempt_ids.contains(attempt_id)) attempt_ids.push_back(attempt_id);
  }
  for (const uint64_t attempt_id : attempt_ids) start_save(state, state.attempts.at(attempt_id), reason);
  for (const auto& [job_id, job] : state.active_jobs) {
    for (const uint32_t run_index : job.unsaved_outcomes) state.pending_saves.runs.try_emplace({job_id, run_index});
    for (const auto& [run_index, run] : job.runs) {
      if (run.attempt_id == 0 && run.pending_checkpoint)
        state.pending_saves.runs[{job_id, run_index}] = run.pending_checkpoint->files.front().name;
    }
  }
}

SaveProgress check_attempt_save(const ActiveRun& run, const ActiveAttempt& attempt) {
  if (attempt.directive != Directive::kSuspend) return {};
  if (!run.recovery.stall_reason.empty()) return {.failure = run.recovery.stall_reason};
  for (const MemberState& member : attempt.members) {
    if (member.report && !member.report->message.empty() &&
        (member.report->lacks_disk_space || !member.worker->report.disk_error.empty()))
      return {.failure = member.report->message};
  }
  return {.is_pending = true};
}

// Returns why a run with neither an attempt nor a pending checkpoint is not saved; empty if it is.
std::string describe_save_failure(const ClusterState& state, const ActiveRun& run, const CheckpointRecord* committed,
                                  const std::string& state_file_name) {
  // A commit resets the count.
  if (run.interruption_count > 0) return run.recovery.last_interruption;
  if (!state_file_name.empty() && (committed == nullptr || committed->files.front().name != state_file_name))
    return "its checkpoint was abandoned before it had all its copies";
  return committed == nullptr ? "" : describe_missing_files(state, *committed);
}

// Delays the run's restart until its layer is committed, so that the next attempt knows a holder that stays.
SaveProgress advance_run_save(const ClusterState& state, const JobRecord& record, uint32_t run_index, ActiveRun& run,
                              std::string& state_file_name) {
  if (run.attempt_id != 0) return check_attempt_save(run, state.attempts.at(run.attempt_id));
  if (!run.is_requeued) run.retry_at = state.now;
  if (!run.pending_checkpoint)
    return {.failure =
                describe_save_failure(state, run, find_checkpoint(state, record.id, run_index), state_file_name)};
  state_file_name = run.pending_checkpoint->files.front().name;
  const auto cause = describe_copy_failure(state, record, *run.pending_checkpoint);
  if (cause && state.now > run.pending_since + kCopyTargetTimeoutSeconds) return {.failure = *cause};
  run.retry_at = std::max(run.retry_at, state.now + kCopyTargetTimeoutSeconds);
  return {.is_pending = true};
}

SaveProgress advance_save(const ClusterState& state, ActiveJob& job, uint32_t run_index, std::string& state_file_name) {
  if (const auto run = job.runs.find(run_index); run != job.runs.end())
    return advance_run_save(state, *job.record, run_index, run->second, state_file_name);
  if (std::ranges::count(job.unsaved_outcomes, run_index) == 0) return {};
  if (!job.task_error.empty()) return {.failure = job.task_error};
  job.outcomes_saved_at = 0;  // Makes the next batch due.
  return {.is_pending = true};
}

void advance_saves(ClusterState& state) {
  PendingSaves& saves = state.pending_saves;
  std::erase_if(saves.runs, [&](const auto& entry) {
    const auto& [job_id, run_index] = entry.first;
    const auto job = state.active_jobs.find(job_id);
    const SaveProgress progress = job == state.active_jobs.end()
                                      ? SaveProgress()
                                      : advance_save(state, job->second, run_index, saves.runs.at(entry.first));
    if (progress.is_pending) return false;
    saves.write_count = state.write_count;
    if (!progress.failure.empty()) {
      saves.failure = fmt::format("job {} is not saved: {}", job_id, progress.failure);
      add_event(state, "planned_save_failed", {{"job", job_id}, {"run", run_index}, {"reason", progress.failure}});
    }
    return true;
  });
}

}  // namespace

bool delays_stop(const ClusterState& state, const WorkerState& worker) {
  const bool has_work = !state.active_jobs.empty() || worker.stop_phase == StopPhase::kSaving;
  return worker.report.is_stopping && worker.stop_phase != StopPhase::kReleased && has_work &&
         !state.catalog.is_behind();
}

void save_all_runs(ClusterState& state, const std::string& request_id) {
  if (!request_id.empty() && request_id == state.pending_saves.request_id) return;
  state.pending_saves.request_id = request_id;
  state.pending_saves.failure.clear();
  start_saves(state, nullptr, "to save on request");
}

bool has_completed_saves(const ClusterState& state) {
  return state.pending_saves.runs.empty() && state.durable_write_count >= state.pending_saves.write_count;
}

void update_planned_stops(ClusterState& state) {
  for (auto& [name, worker] : state.workers) {
    if (!worker.report.is_stopping || worker.stop_phase != StopPhase::kNone) continue;
    worker.stop_phase = StopPhase::kSaving;
    // Without a second machine, no run can save later.
    start_saves(state, count_usable_machines(state) < 2 ? nullptr : &worker, fmt::format("since {} stops", name));
  }
  advance_saves(state);
  if (!has_completed_saves(state)) return;
  for (auto& [name, worker] : state.workers) {
    if (worker.stop_phase != StopPhase::kSaving) continue;
    worker.stop_phase = StopPhase::kReleased;
    add_event(state, "worker_released", {{"worker", name}});
  }
}

}  // namespace paulimesh
