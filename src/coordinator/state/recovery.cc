#include "coordinator/state/recovery.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/crashes.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/isolation.h"
#include "coordinator/state/pausing.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/series_states.h"
#include "coordinator/state/stalls.h"
#include "coordinator/state/unstable_workers.h"

namespace paulimesh {
namespace {

constexpr uint32_t kMaxFailureCount = 3;
constexpr double kMinRetrySeconds = 0.1;
constexpr double kMaxRetrySeconds = 10;
// After one member is interrupted, the others get this long to report a cause.
constexpr double kCauseDelaySeconds = 0.25;
constexpr double kOrderTimeoutFactor = 10;  // Of the worker timeout.
constexpr double kMinSuspensionSeconds = 1;

const MemberState* find_phase(const ActiveAttempt& attempt, AttemptPhase phase) {
  const auto member = std::ranges::find_if(
      attempt.members, [&](const MemberState& item) { return item.report && item.report->phase == phase; });
  return member == attempt.members.end() ? nullptr : &*member;
}

// An attempt may end before a resize takes effect; the members that were to join then do not count.
bool has_ended_in(const ActiveAttempt& attempt, AttemptPhase phase) {
  const MemberState* first = find_phase(attempt, phase);
  return first != nullptr && std::ranges::all_of(attempt.members, [&](const MemberState& member) {
           return (member.is_joining && first->report->epoch < attempt.plan->epoch) ||
                  (member.report && (member.report->phase == phase || member.report->phase == AttemptPhase::kLeft));
         });
}

void update_progress(const ClusterState& state, JobRecord& record, ActiveRun& run, ActiveAttempt& attempt) {
  const AttemptReport* latest = nullptr;
  uint64_t memory_bytes = 0;
  for (const MemberState& member : attempt.members) {
    if (!member.report || member.report->phase == AttemptPhase::kStarting) continue;
    const AttemptReport& report = *member.report;
    memory_bytes += report.required_memory_bytes;
    if (report.step_count > 0 && (latest == nullptr || report.step_index > latest->step_index)) latest = &report;
  }
  if (latest == nullptr) return;
  run.progress = *latest;
  record.layer_count = latest->layer_count;
  run.max_step_index = std::max(run.max_step_index, latest->step_index);
  if (!is_steady(attempt)) return;
  attempt.steady_at = attempt.steady_at.value_or(state.now);
  run.memory_bytes = memory_bytes;
  if (run.refusal) return;
  run.message.clear();
  if (latest->step_index <= run.limiting_step_index) return;
  run.min_memory_bytes = run.insufficient_memory_bytes = 0;
  run.fallbacks.error.reset();
  run.fallbacks.deferred.reset();
  run.fallbacks.stop_step_index.reset();
  run.fallbacks.ignores_checkpoint = false;
}

void release_departed_members(ClusterState& state, ActiveAttempt& attempt) {
  if (!has_completed_resize(attempt)) return;
  std::vector<const WorkerState*> workers;
  for (const MemberState& member : attempt.members) {
    if (member.report && member.report->phase == AttemptPhase::kLeft) workers.push_back(member.worker);
  }
  for (const WorkerState* worker : workers) remove_member(state, attempt, *worker);
}

void end_attempt(ClusterState& state, ActiveRun& run) {
  remove_attempt(state, run.attempt_id);
  run.attempt_id = 0;
  run.waiting_since = state.now;
}

void start_recovery(ClusterState& state, JobRecord& record, uint32_t run_index, ActiveRun& run,
                    const std::string& reason) {
  run.is_recovering = true;
  run.message = "recovering: " + reason;
  ++record.recovery_count;
  store_job(state, record);
  add_event(state, "recovery_started", {{"job", record.id}, {"run", run_index}, {"reason", reason}});
}

void recover_run(ClusterState& state, ActiveJob& job, uint32_t run_index, const std::string& reason) {
  ActiveRun& run = job.runs.at(run_index);
  if (run.interruption_count > 0) {
    run.retry_at = state.now + std::min(kMinRetrySeconds * std::exp2(run.interruption_count), kMaxRetrySeconds);
  }
  ++run.interruption_count;
  track_interruption(state, run, state.attempts.at(run.attempt_id), reason);
  exclude_unstable_worker(state, job, run);
  end_attempt(state, run);
  job.record->is_computing = has_attempt(job);
  start_recovery(state, *job.record, run_index, run, reason);
}

std::string describe_report(const MemberState& member) {
  return fmt::format("{}: {}", member.worker->get_name(), member.report->message);
}

// Whether every member has ended, or has reported since the first call for the attempt.
bool has_reports_after_failure(const ClusterState& state, ActiveAttempt& attempt) {
  if (!attempt.interrupted_at) attempt.interrupted_at = state.now;
  return std::ranges::all_of(attempt.members, [&](const MemberState& member) {
    return (member.report && has_ended(member.report->phase)) ||
           member.worker->heartbeat_at > *attempt.interrupted_at + kCauseDelaySeconds;
  });
}

// Returns why the attempt cannot go on, once it is clear which of its workers are alive.
std::optional<std::string> find_interruption(ClusterState& state, ActiveAttempt& attempt) {
  if (!attempt.lost_worker.empty()) return fmt::format("worker {} was lost", attempt.lost_worker);
  const MemberState* interrupted = find_phase(attempt, AttemptPhase::kInterrupted);
  if (interrupted == nullptr) {
    const auto silent = std::ranges::find_if(attempt.members, [](const MemberState& member) { return !member.report; });
    const double deadline = attempt.epoch_started_at + kOrderTimeoutFactor * state.options.worker_timeout_seconds;
    if (silent == attempt.members.end() || state.now < deadline) return std::nullopt;
    return fmt::format("worker {} did not take up its order", silent->worker->get_name());
  }
  if (!has_reports_after_failure(state, attempt)) return std::nullopt;
  isolate_unreachable_worker(state, attempt);
  return describe_report(*interrupted);
}

const ResultFile* find_final_result_file(const ActiveAttempt& attempt) {
  for (const MemberState& member : attempt.members) {
    if (!member.report) continue;
    const std::optional<ResultFile>& file = member.report->result_file;
    if (file && file->is_final) return &*file;
  }
  return nullptr;
}

// Handles an attempt that has finished its run, or the replay of a refused run.
void complete_run(ClusterState& state, ActiveJob& job, uint32_t run_index, const MemberState& member) {
  ActiveRun& run = job.runs.at(run_index);
  const ResultFile* result_file = find_final_result_file(state.attempts.at(run.attempt_id));
  if (result_file == nullptr && (run.result_attempt_id != run.attempt_id || run.result->operator_digest.empty())) {
    return recover_run(state, job, run_index, "the result did not arrive");
  }
  const bool is_refused = member.report->phase == AttemptPhase::kStopped;
  const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index);
  const bool has_operator = checkpoint != nullptr && checkpoint->step_index == member.report->step_index;
  const bool keeps_operator = job.record->settings.keep_operator;
  if (!has_operator && (is_refused ? ++run.unsaved_refusal_count <= kMaxFailureCount : keeps_operator)) {
    return recover_run(state, job, run_index, "the final operator was not saved: " + describe_report(member));
  }
  RunOutcome outcome{result_file == nullptr ? *run.result : RunResult(), member.report->statistics,
                     is_refused ? run.refusal : std::nullopt};
  job.results.final_files.erase(run_index);
  if (result_file != nullptr) job.results.final_files[run_index] = *result_file;
  if (has_operator && run.pending_checkpoint && (keeps_operator || is_refused || checkpoint->is_series_state)) {
    run.pending_outcome = std::move(outcome);
    run.recovery = {};
    return end_attempt(state, run);
  }
  add_outcome(state, job, run_index, std::move(outcome));
}

// Whether a worker, live or not, has more than `memory_bytes`.
bool has_larger_worker(const ClusterState& state, uint64_t memory_bytes) {
  return std::ranges::any_of(
      state.workers, [&](const auto& entry) { return entry.second.get_identity().memory_bytes > memory_bytes; });
}

// Handles a last replay that has failed with `error` before the refused step, which only lost workers may have reached.
// Returns whether the run is now refused at an earlier `checkpoint`, whose result needs no memory for the operator.
bool move_refusal_to_checkpoint(ActiveRun& run, const CheckpointRecord* checkpoint, CapacityError error) {
  if (checkpoint == nullptr || !run.refusal ||
      std::max(checkpoint->step_index, error.step_index) >= run.refusal->step_index)
    return false;
  error.message = fmt::format("the workers cannot continue from saved layer {}: {}", checkpoint->layer, error.message);
  error.step_index = checkpoint->step_index;
  error.layer = checkpoint->layer;
  run.refusal = std::move(error);
  run.fallbacks.ignores_checkpoint = false;
  return true;
}

void handle_capacity_report(ClusterState& state, ActiveJob& job, uint32_t run_index, const MemberState& member) {
  const AttemptReport& report = *member.report;
  ActiveRun& run = job.runs.at(run_index);
  const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  CapacityError error = report.capacity_error.value_or(CapacityError());
  uint64_t& insufficient_bytes = job.results.insufficient_worker_bytes;
  const uint64_t failed_bytes = std::max(insufficient_bytes, member.worker->get_identity().memory_bytes);
  const bool is_refused = !has_larger_worker(state, failed_bytes);
  const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index);
  // A member of a spread attempt also needs memory for messages and plans, so the run first tries its fallbacks. They
  // also recover the steps and the operator of a run that has passed step 0, if the member has compiled the job.
  const bool needs_fallbacks =
      attempt.plan->members.size() > 1 || (report.step_count > 0 && (error.step_index > 0 || checkpoint != nullptr));
  if (report.obstacle == StallCause::kJobExceedsWorker && (!is_refused || !needs_fallbacks)) {
    add_event(state, "capacity_exceeded",
              {{"job", job.record->id}, {"message", error.message}, {"is_refused", is_refused}});
    if (is_refused && report.has_other_later_program) {
      job.results.final_files.erase(run_index);
      return add_outcome(state, job, run_index, {{}, {}, error});
    }
    if (is_refused) return refuse_remaining_runs(state, job, run_index, error);
    insufficient_bytes = failed_bytes;
    return recover_run(state, job, run_index, error.message);
  }
  // A member that fails before its restore does not know the layer.
  if (checkpoint != nullptr && checkpoint->step_index == error.step_index) error.layer = checkpoint->layer;
  // A replay on a part of the workers waits for the others, as any run does.
  const JobCapacity capacity = get_job_capacity(state, *job.record, &run);
  const bool is_replay_at_limit =
      run.refusal &&
      (error.step_index >= run.refusal->step_index || run.fallbacks.ignores_checkpoint ||
       (run.refusal->kind == CapacityKind::kMemory && has_failed_in_restore(attempt))) &&
      (error.kind == CapacityKind::kPartitionCapacity || capacity.memory_bytes >= capacity.full_memory_bytes);
  if (is_replay_at_limit &&
      (error.kind == CapacityKind::kPartitionCapacity || (!prepare_next_replay(state, *job.record, run, member) &&
                                                          !move_refusal_to_checkpoint(run, checkpoint, error)))) {
    // Not even the operator before the step can be held.
    RunOutcome outcome{run.result ? *run.result : RunResult(), report.statistics, run.refusal};
    job.results.final_files.erase(run_index);
    return add_outcome(state, job, run_index, std::move(outcome));
  }
  if (!is_replay_at_limit) {
    run.refusal.reset();
    handle_capacity_error(state, *job.record, run, attempt, member, error);
  }
  if (count_capacity_restart(run.recovery, checkpoint != nullptr ? checkpoint->step_index : 0))
    return recover_run(state, job, run_index, error.message);
  run.is_recovering = true;
  end_attempt(state, run);
}

// Returns the job's error if it has failed.
nlohmann::json update_attempt(ClusterState& state, ActiveJob& job, uint32_t run_index) {
  ActiveRun& run = job.runs.at(run_index);
  ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  update_progress(state, *job.record, run, attempt);
  release_departed_members(state, attempt);
  track_attempt_progress(state, run, attempt);
  if (const MemberState* member = find_phase(attempt, AttemptPhase::kInvalidInput)) {
    return {{"code", "invalid_input"}, {"message", member->report->message}};
  }
  if (const MemberState* member = find_phase(attempt, AttemptPhase::kFailed)) {
    if (++run.failure_count >= kMaxFailureCount)
      return {{"code", "internal_error"}, {"message", describe_report(*member)}};
    recover_run(state, job, run_index, describe_report(*member));
  } else if (const MemberState* limited = find_phase(attempt, AttemptPhase::kCapacityExceeded)) {
    // The member that ran out of memory may be another one, and only it knows whether it shared its worker.
    if (!attempt.lost_worker.empty() || has_reports_after_failure(state, attempt))
      handle_capacity_report(state, job, run_index, *limited);
  } else if (has_ended_in(attempt, AttemptPhase::kFinished)) {
    complete_run(state, job, run_index, *find_phase(attempt, AttemptPhase::kFinished));
  } else if (has_ended_in(attempt, AttemptPhase::kStopped)) {
    const bool is_suspended = attempt.directive == Directive::kSuspend || !attempt.plan->stop_step_index;
    if (attempt.plan->stop_step_index == run.progress.step_index) run.fallbacks.stop_step_index.reset();
    if (run.refusal && run.progress.step_index == run.refusal->step_index) {
      complete_run(state, job, run_index, *find_phase(attempt, AttemptPhase::kStopped));
    } else if (const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index);
               (checkpoint != nullptr ? checkpoint->step_index : 0) <
               find_phase(attempt, AttemptPhase::kStopped)->report->step_index) {
      recover_run(state, job, run_index, "the suspended run's layer was not saved");
    } else {
      end_attempt(state, run);
      if (!is_suspended) return nullptr;
      run.retry_at = state.now + kMinSuspensionSeconds;
      job.record->is_computing = has_attempt(job);
      store_job(state, *job.record);
    }
  } else if (const auto fault = find_disk_fault(state, run, attempt)) {
    recover_run(state, job, run_index, *fault);
  } else if (const auto reason = find_interruption(state, attempt)) {
    recover_run(state, job, run_index, *reason);
  }
  return nullptr;
}

void abandon_undeliverable_operator(ClusterState& state, JobRecord& record, uint32_t run_index, ActiveRun& run) {
  const std::optional<std::string> reason = find_undeliverable_operator(state, run);
  if (!reason || std::exchange(run.has_abandoned_operator, true)) return;
  run.pending_checkpoint.reset();
  run.pending_outcome.reset();
  run.recovery = {};
  run.waiting_since = state.now;
  start_recovery(state, record, run_index, run, *reason);
}

// Returns the job's error if it has failed.
nlohmann::json update_job(ClusterState& state, ActiveJob& job) {
  if (const auto message = update_crash_history(state, job)) return {{"code", "internal_error"}, {"message", *message}};
  // If the larger workers were forgotten or have returned with less memory, the next attempt decides on a refusal.
  if (uint64_t& bytes = job.results.insufficient_worker_bytes; bytes > 0 && !has_larger_worker(state, bytes)) bytes = 0;
  // Ending a run may erase the later ones.
  uint32_t next_index = 0;
  for (auto entry = job.runs.begin(); entry != job.runs.end(); entry = job.runs.lower_bound(next_index)) {
    const uint32_t run_index = entry->first;
    next_index = run_index + 1;
    resolve_pending_checkpoint(state, *job.record, entry->second);
    abandon_late_series_state(state, *job.record, entry->second);
    if (entry->second.attempt_id != 0) {
      if (nlohmann::json error = update_attempt(state, job, run_index); !error.is_null()) return error;
      if (!job.runs.contains(run_index)) continue;
    }
    ActiveRun& run = entry->second;
    abandon_undeliverable_operator(state, *job.record, run_index, run);
    if (run.pending_outcome && !run.pending_checkpoint) {
      add_outcome(state, job, run_index, std::move(*run.pending_outcome));
    } else if (run.attempt_id == 0) {
      store_partial_result(state, *job.record, run_index, run);
      resume_deferred_fallback(state, *job.record, run);
      run.pause_reason = find_run_pause_reason(state, job, run_index, run);
      if (!run.pause_reason.empty() && run.insufficient_memory_bytes > 0) readmit_unstable_workers(state);
      track_waiting_run(state, *job.record, run);
    }
  }
  return nullptr;
}

}  // namespace

void update_runs(ClusterState& state) {
  const std::string no_workers = describe_lack_of_workers(state);
  for (auto entry = state.listed_jobs.begin(); entry != state.listed_jobs.end();) {
    ActiveJob& job = *(entry++)->second;
    if (nlohmann::json error = update_job(state, job); !error.is_null()) {
      finish_job(state, job, JobState::kFailed, std::move(error));
    } else {
      store_stall_duration(state, job);
      job.pause_reason = no_workers.empty() ? find_job_pause_reason(state, job) : no_workers;
      if (!job.pause_reason.empty()) readmit_unstable_workers(state);
    }
  }
}

}  // namespace paulimesh
