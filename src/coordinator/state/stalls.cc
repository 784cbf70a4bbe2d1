#include "coordinator/state/stalls.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/disk_pressure.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/isolation.h"

// The reaction to each fault that stalls a job; docs/guarantees.md has the promise. isolation.cc, crashes.cc,
// disk_pressure.cc and unstable_workers.cc implement parts of it.
//
// - A read or write has not returned for 12 s (a sync gets 1 s more for each 20 MB), and the disk has written no data
//   in that time: The worker is `isolated` until the disk responds, and its runs restart from their saved layers. A
//   large file is written back in slices of 1 MiB before its sync, so a slow disk shows its progress.
// - An operation has not returned for 20 s, but the disk does not count as hung: Copies go to other workers. A job that
//   waits for the sync pauses, and loses no work.
// - A disk fails its probe, which runs every 2 s: Its files are copied again. If another worker is usable, this one is
//   `isolated` until the disk works, and its runs leave it.
// - Three workers, or both others, cannot copy a file from its only holder: The holder is `isolated`. A final operator
//   is recomputed once; otherwise the job pauses. A copy or upload that advances has no deadline.
// - A job crashes workers three times without passing its highest step, by a fatal signal or an OOM kill, on two
//   machines if there are two: It fails with `internal_error`. A crash counts only if it was in the job's thread or the
//   job was alone on the worker; a job that was twice among several then runs alone. Simultaneous crashes count as one,
//   and so do the first crashes of a sweep's runs. Those of a run that has advanced since no longer count. Kills and
//   reboots never count.
// - A disk rejects a periodic save, or that of a suspension: The job goes on, and its message names the disk. A run
//   that also waits for memory restarts from its saved layer after eight failed saves. A save whose second copy fits
//   nowhere is abandoned once another job's result waits for a disk, and the next follows after 30 s.
// - A disk rejects a final operator or a long result for 10 s: Saved layers move off that disk first. Then, if at least
//   half of the other workers have over twice its free space, the worker is `isolated` until it has too, for at most 5
//   minutes, and the run restarts. Otherwise the job pauses, and further runs on that disk wait no longer than they
//   have computed. If a job without `keep_operator` can get no other memory, the paused run is discarded, and later
//   restarts from its saved layer.
// - Links between workers fail: The smaller side of a split, or else the worker with the most failed links, is
//   `isolated`, for 10 to 160 s. So is one of two equal sides. Workers that were just isolated count toward their side.
// - A worker's heartbeats pass, but its order or the job file has not reached it after 20 s, as with a wrong MTU on its
//   link or the leader's: A job that waits for it pauses, and names the worker. If two other machines are usable, the
//   worker is `isolated`, and the retry omits it. The 20 s start again whenever a delivery of the job file advances.
// - The leader cannot reach the data port of the workers with a job's long results: The job pauses. Jobs that do not
//   need those workers go on.
// - The saved layer is on live workers, but cut off: The job pauses. `resume --from-start` and
//   `checkpoint.restart_timeout_seconds` recompute it.
// - A run is interrupted twice without a step in 10 s, or five times without saving a layer: The job pauses, and keeps
//   trying. From the third interruption without a save, its message names the cause. Restarts for lack of capacity
//   count after the twelfth.
// - A worker is lost three times in ten minutes, and interrupts a spread run: It gets no runs for four of its mean
//   intervals between losses, unless a job needs its memory. It stays `up` and stores files, and `workers` shows the
//   reason. Planned stops and crashes by a job do not count, and a new leader counts again.

namespace paulimesh {
namespace {

// It exceeds the link timeout, so an attempt that stays steady for this long is computing.
constexpr double kStallSeconds = 10;
// After this many interruptions a run is stalled even if it repeats steps between them.
constexpr uint32_t kMaxInterruptionCount = 5;
// Growing a run to all workers and trying its fallbacks usually takes fewer restarts.
constexpr uint32_t kMaxCapacityRestartCount = 12;
constexpr double kSlowSyncSeconds = 4;
// JobRecord::stall_seconds is a multiple of this, which bounds the writes for one stall.
constexpr uint32_t kStallResolutionSeconds = 5;
constexpr double kRestartMarginSeconds = 2;
constexpr size_t kMaxNamedWorkerCount = 8;

const MemberState* find_stalled_member(const ActiveAttempt& attempt, StallCause cause) {
  const auto member = std::ranges::find_if(
      attempt.members, [&](const MemberState& item) { return item.report && item.report->obstacle == cause; });
  return member == attempt.members.end() ? nullptr : &*member;
}

// Returns a member that waits for a sync of a disk that its worker reports.
const MemberState* find_slow_sync(const ActiveAttempt& attempt) {
  const auto member = std::ranges::find_if(attempt.members, [](const MemberState& item) {
    return item.report && item.report->obstacle == StallCause::kSync && !item.worker->report.disk_error.empty();
  });
  return member == attempt.members.end() ? nullptr : &*member;
}

// Returns what the job's stall under earlier leaders has left of `timeout_seconds`.
double get_remaining_seconds(const ClusterState& state, const std::string& job_id, double timeout_seconds) {
  return std::max(timeout_seconds - state.active_jobs.at(job_id).stall.inherited_seconds, kRestartMarginSeconds);
}

// Whether the run's final operator has waited for its copies for the stall timeout.
bool has_copy_timed_out(const ClusterState& state, const ActiveRun& run) {
  return run.pending_outcome && run.pending_checkpoint &&
         state.now > run.waiting_since + get_remaining_seconds(state, run.pending_checkpoint->job_id, kStallSeconds);
}

// Returns for how long the disk of `worker` may reject the attempt's final write before the run is paused, and so can
// be discarded. A disk that has just paused another run is not only briefly full, so the queue waits no longer than the
// attempt would take again.
double get_write_timeout_seconds(const WorkerState& worker, const ActiveAttempt& attempt, double blocked_since) {
  return worker.health.write_paused_at >= blocked_since - kStallSeconds ? blocked_since - attempt.started_at
                                                                        : kStallSeconds;
}

bool lacks_order_or_job_file(const MemberState& member) {
  return !member.report || member.report->obstacle == StallCause::kJobFile;
}

// Returns since when the attempt has waited for an order or the job file without progress.
double get_delivery_wait_start(const ClusterState& state, const RunRecovery& recovery, const ActiveAttempt& attempt) {
  if (!std::ranges::all_of(attempt.members, [](const MemberState& member) { return member.report.has_value(); }))
    return attempt.epoch_started_at;
  return std::max({attempt.epoch_started_at, recovery.job_file_received_at,
                   state.active_jobs.at(attempt.plan->job_id).stall.job_file_sent_at});
}

// Returns the target of a required copy of which no target reports the order, as if it had not arrived.
const WorkerState* find_silent_copy_target(const ClusterState& state, const JobRecord& record,
                                           const CheckpointRecord& checkpoint) {
  const uint32_t copy_count = get_required_copy_count(state, record.settings.copy_count);
  for (const FileReference& file : checkpoint.files) {
    if (count_copies(state, file.name) >= copy_count || !is_being_copied(state, file.name)) continue;
    const auto& orders = state.files.at(get_file_job_id(state, file.name)).at(file.name).copy_orders;
    if (std::ranges::none_of(orders,
                             [&](const auto& order) { return order.first->report.copied_bytes.contains(file.name); }))
      return orders.begin()->first;
  }
  return nullptr;
}

// Returns for how long this leader has seen a fault keep the run from advancing.
double measure_stall_seconds(const ClusterState& state, const JobRecord& record, const ActiveRun& run) {
  if (run.pending_outcome && run.pending_checkpoint &&
      (describe_copy_failure(state, record, *run.pending_checkpoint) ||
       find_silent_copy_target(state, record, *run.pending_checkpoint) != nullptr)) {
    return state.now - run.waiting_since;
  }
  if (run.attempt_id == 0) return 0;
  const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  const RunRecovery& recovery = run.recovery;
  double stalled_since = recovery.blocked_since.value_or(state.now);
  if (std::ranges::any_of(attempt.members, lacks_order_or_job_file))
    stalled_since = std::min(stalled_since, get_delivery_wait_start(state, recovery, attempt));
  if (run.interruption_count > 0 && recovery.progressed_at < attempt.started_at)
    stalled_since = std::min(stalled_since, recovery.progressed_at);
  return state.now - stalled_since;
}

// A link that passes heartbeats may lose longer messages. The worker may only be slow, so it is not isolated before the
// attempt is interrupted.
void track_delivery(const ClusterState& state, RunRecovery& recovery, const ActiveAttempt& attempt) {
  const auto waiting = std::ranges::find_if(attempt.members, lacks_order_or_job_file);
  const std::string& job_id = attempt.plan->job_id;
  const size_t fetching_count = std::ranges::count_if(attempt.members, lacks_order_or_job_file);
  if (fetching_count < std::exchange(recovery.fetching_member_count, fetching_count))
    recovery.job_file_received_at = state.now;
  // After a delivery under this leader, the inherited stall has another cause.
  const double timeout_seconds = recovery.has_completed_delivery
                                     ? kDeliveryTimeoutSeconds
                                     : get_remaining_seconds(state, job_id, kDeliveryTimeoutSeconds);
  if (waiting == attempt.members.end()) {
    recovery.has_completed_delivery = true;
    const bool is_interrupted = std::ranges::any_of(
        attempt.members, [](const MemberState& member) { return member.report->phase == AttemptPhase::kInterrupted; });
    if (!is_interrupted && std::exchange(recovery.awaits_delivery, false)) recovery.stall_reason.clear();
  } else if (state.now > get_delivery_wait_start(state, recovery, attempt) + timeout_seconds) {
    recovery.awaits_delivery = true;
    // The leader itself may be unable to read a job file that is on the workers.
    const bool is_link_suspect = !waiting->report || is_inline(state.jobs.at(job_id).record.input) ||
                                 !std::ranges::all_of(attempt.members, lacks_order_or_job_file);
    recovery.suspect_worker = is_link_suspect ? waiting->worker->get_name() : "";
    const std::string earlier_stall = timeout_seconds < kDeliveryTimeoutSeconds
                                          ? fmt::format(", after a stall of {} s under earlier leaders",
                                                        state.active_jobs.at(job_id).stall.inherited_seconds)
                                          : "";
    recovery.stall_reason = fmt::format(
        "worker {} has not received {} from the leader within {} s{}; check the network links and MTU of both, or "
        "drain the worker",
        waiting->worker->get_name(), waiting->report ? "the job file" : "its order", timeout_seconds, earlier_stall);
  }
}

}  // namespace

void track_attempt_progress(const ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt) {
  RunRecovery& recovery = run.recovery;
  track_delivery(state, recovery, attempt);
  if (!is_steady(attempt)) return recovery.steady_since.reset();
  if (!recovery.steady_since) {
    recovery.steady_since = state.now;
    recovery.step_index = run.progress.step_index;
    recovery.unreadable_since.reset();
  }
  const double steady_seconds = state.now - *recovery.steady_since;
  if (std::exchange(recovery.step_index, run.progress.step_index) == run.progress.step_index &&
      steady_seconds < kStallSeconds) {
    return;
  }
  recovery.progressed_at = state.now;
  if (run.interruption_count < kMaxInterruptionCount || steady_seconds > 2 * kStallSeconds) {
    recovery.stall_reason.clear();
  }
}

void record_job_file_progress(ClusterState& state, const std::string& job_id) {
  if (const auto job = state.active_jobs.find(job_id); job != state.active_jobs.end())
    job->second.stall.job_file_sent_at = state.now;
}

std::optional<std::string> find_disk_fault(ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt) {
  for (const MemberState& member : attempt.members) {
    const WorkerState& worker = *member.worker;
    if (worker.report.is_disk_hung) return fmt::format("{}: {}", worker.get_name(), worker.report.disk_error);
  }
  RunRecovery& recovery = run.recovery;
  const MemberState* blocked = find_stalled_member(attempt, StallCause::kFinalWrite);
  if (const MemberState* syncing = blocked == nullptr ? find_slow_sync(attempt) : nullptr) {
    // The disk's error may be left from an earlier write.
    recovery.blocked_since = recovery.blocked_since.value_or(state.now);
    if (state.now >= *recovery.blocked_since + kSlowSyncSeconds) {
      recovery.stall_reason =
          fmt::format("the run waits for the disk of {}: {}; the job resumes when the disk responds",
                      syncing->worker->get_name(), syncing->worker->report.disk_error);
    }
    return std::nullopt;
  }
  if (blocked == nullptr) {
    if (std::exchange(recovery.blocked_since, std::nullopt)) recovery.stall_reason.clear();
    return std::nullopt;
  }
  const bool has_usable_worker =
      std::ranges::any_of(state.workers, [&](const auto& entry) { return is_usable(state, entry.second); });
  if (!is_usable(state, *blocked->worker) && has_usable_worker) return blocked->report->message;
  if (!recovery.blocked_since) recovery.blocked_since = state.now;
  const double blocked_since = *recovery.blocked_since;
  const bool has_timed_out =
      state.now >= blocked_since + get_remaining_seconds(state, attempt.plan->job_id, kStallSeconds);
  if (!has_timed_out && state.now < blocked_since + get_write_timeout_seconds(*blocked->worker, attempt, blocked_since))
    return std::nullopt;
  if (has_unusually_full_disk(state, *blocked->worker) && !is_gaining_disk_space(state, *blocked->worker)) {
    if (!has_timed_out) return std::nullopt;
    isolate_full_worker(state, *blocked->worker);
    return blocked->report->message;
  }
  for (const MemberState& member : attempt.members) {
    if (member.report && member.report->obstacle == StallCause::kFinalWrite)
      member.worker->health.write_paused_at = state.now;
  }
  recovery.stall_reason = blocked->report->message + "; the job resumes when the disk accepts it";
  return std::nullopt;
}

void track_interruption(ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt, const std::string& reason) {
  RunRecovery& recovery = run.recovery;
  recovery.steady_since.reset();
  recovery.blocked_since.reset();
  recovery.last_interruption = reason;
  // An attempt that fails at its start has lost no work, and says nothing about the time until the next failure.
  if (attempt.steady_at) recovery.failure_interval_seconds = state.now - *attempt.steady_at;
  if (const auto suspect = state.workers.find(std::exchange(recovery.suspect_worker, {}));
      suspect != state.workers.end() && recovery.awaits_delivery && attempt.lost_worker.empty()) {
    isolate_unresponsive_worker(state, suspect->second);
  }
  if (run.interruption_count == 1) {
    recovery.first_interrupted_at = state.now;
    recovery.progressed_at = std::max(recovery.progressed_at, attempt.started_at);
  }
  const MemberState* reader = find_stalled_member(attempt, StallCause::kUnreadableFile);
  if (reader != nullptr && !recovery.unreadable_since) recovery.unreadable_since = state.now;
  const double timeout_seconds = get_remaining_seconds(state, attempt.plan->job_id, kStallSeconds);
  // A stall under earlier leaders counts as one interruption.
  const uint32_t interruption_count = run.interruption_count + (timeout_seconds < kStallSeconds ? 1 : 0);
  const bool is_stuck = interruption_count > 1 && state.now > recovery.progressed_at + timeout_seconds;
  const bool exceeds_retry_limit =
      run.interruption_count >= kMaxInterruptionCount && state.now > recovery.first_interrupted_at + kStallSeconds;
  if (!is_stuck && !exceeds_retry_limit) return;
  recovery.stall_reason =
      reader != nullptr
          ? fmt::format(
                "{} cannot read the saved layer: {}; the job resumes when it can, or `resume --from-start` recomputes "
                "it",
                reader->worker->get_name(), reader->report->message)
          : describe_interruptions(interruption_count, reason);
}

bool count_capacity_restart(RunRecovery& recovery, uint64_t saved_step_index) {
  if (std::exchange(recovery.capacity_restart_step_index, saved_step_index) != saved_step_index)
    recovery.capacity_restart_count = 0;
  return ++recovery.capacity_restart_count > kMaxCapacityRestartCount;
}

std::string describe_interruptions(uint32_t count, const std::string& last_cause) {
  return fmt::format("the run was interrupted {} times without saving a layer, and keeps trying; the last cause: {}",
                     count, last_cause);
}

void track_waiting_run(const ClusterState& state, const JobRecord& record, ActiveRun& run) {
  std::string& stall_reason = run.recovery.stall_reason;
  if (!run.pending_outcome) {
    // It waits for its turn or is paused, so that no retry is due.
    if (state.now > std::max(run.retry_at, run.waiting_since) + kRestartMarginSeconds) stall_reason.clear();
  } else if (has_copy_timed_out(state, run)) {
    std::optional<std::string> cause = describe_copy_failure(state, record, *run.pending_checkpoint);
    // The copy's own timeout starts again under each leader.
    if (!cause && state.active_jobs.at(record.id).stall.inherited_seconds > 0) {
      if (const WorkerState* target = find_silent_copy_target(state, record, *run.pending_checkpoint))
        cause = fmt::format("{} has not started to copy it", target->get_name());
    }
    stall_reason = cause ? fmt::format("saving the final operator needs a copy on another machine ({})", *cause) : "";
  }
}

void store_stall_duration(ClusterState& state, ActiveJob& job) {
  double seconds = 0;
  bool has_advanced = false;
  for (const auto& [index, run] : job.runs) {
    seconds = std::max(seconds, measure_stall_seconds(state, *job.record, run));
    has_advanced |= run.recovery.progressed_at >= state.now;
  }
  JobStall& stall = job.stall;
  // In a sweep of short runs, some attempt has always only just been ordered.
  if (seconds > kRestartMarginSeconds || !stall.observed_at) stall.observed_at = state.now;
  // The time between two attempts does not end a stall.
  const bool has_stall_ended = (seconds == 0 && has_advanced) || state.now > *stall.observed_at + 2 * kStallSeconds;
  if (has_stall_ended) stall.inherited_seconds = 0;
  const auto total_seconds =
      static_cast<uint32_t>(std::min(stall.inherited_seconds + seconds, kDeliveryTimeoutSeconds));
  const uint32_t stored_seconds =
      has_stall_ended ? 0
                      : std::max(job.record->stall_seconds, total_seconds - total_seconds % kStallResolutionSeconds);
  if (std::exchange(job.record->stall_seconds, stored_seconds) != stored_seconds) store_job(state, *job.record);
}

std::optional<std::string> find_undeliverable_operator(const ClusterState& state, const ActiveRun& run) {
  if (!has_copy_timed_out(state, run) || count_usable_machines(state) < 2) return std::nullopt;
  for (const FileReference& file : run.pending_checkpoint->files) {
    const std::vector<WorkerAddress> holders = locate_file(state, file).holders;
    if (holders.empty() || is_being_copied(state, file.name)) continue;
    if (const WorkerState& holder = state.workers.at(holders.front().name); holder.isolated_until > state.now) {
      return fmt::format("the final operator cannot be copied, since {} is {}", holder.get_name(),
                         holder.health.isolation_reason);
    }
  }
  return std::nullopt;
}

std::optional<std::string> describe_copy_failure(const ClusterState& state, const JobRecord& record,
                                                 const CheckpointRecord& checkpoint) {
  const uint32_t copy_count = get_required_copy_count(state, record.settings.copy_count);
  const auto blocked_file = std::ranges::find_if(checkpoint.files, [&](const FileReference& file) {
    return count_copies(state, file.name) < copy_count && !is_being_copied(state, file.name);
  });
  if (blocked_file == checkpoint.files.end()) return std::nullopt;
  std::vector<std::string> reasons = list_copy_failures(state, blocked_file->name);
  reasons.resize(std::min(reasons.size(), kMaxNamedWorkerCount));
  const bool has_copy_failures = !reasons.empty();
  for (const auto& [name, worker] : state.workers) {
    const WorkerReport& report = worker.report;
    if (!worker.is_up || reasons.size() == kMaxNamedWorkerCount) continue;
    if (!report.disk_error.empty()) {
      reasons.push_back(fmt::format("the disk of {} fails: {}", name, report.disk_error));
    } else if (report.disk_free_bytes <= blocked_file->size) {
      reasons.push_back(fmt::format("the disk of {} is full", name));
    } else if (!report.unreachable_peers.empty() && !has_copy_failures) {
      reasons.push_back(fmt::format("{} cannot reach {}", name, report.unreachable_peers.front()));
    }
  }
  if (std::string missing = describe_missing_workers(state); !missing.empty()) reasons.push_back(std::move(missing));
  return reasons.empty() ? "no worker can take it" : fmt::format("{}", fmt::join(reasons, ", "));
}

}  // namespace paulimesh
