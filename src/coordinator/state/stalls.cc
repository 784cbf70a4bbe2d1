#include "coordinator/state/stalls.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/isolation.h"

namespace paulimesh {
namespace {

// It exceeds the link timeout, so an attempt that stays steady for this long is computing.
constexpr double kStallSeconds = 10;
// After this many interruptions a run is stalled even if it repeats steps between them.
constexpr uint32_t kMaxInterruptionCount = 5;
constexpr double kSlowSyncSeconds = 4;
constexpr double kDeliveryTimeoutSeconds = 20;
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

// A link that passes heartbeats may lose longer messages. The worker is not isolated, since it may only be slow.
void track_delivery(const ClusterState& state, RunRecovery& recovery, const ActiveAttempt& attempt) {
  const auto waiting = std::ranges::find_if(attempt.members, [](const MemberState& member) {
    return !member.report || member.report->obstacle == StallCause::kJobFile;
  });
  if (waiting == attempt.members.end()) {
    const bool is_interrupted = std::ranges::any_of(
        attempt.members, [](const MemberState& member) { return member.report->phase == AttemptPhase::kInterrupted; });
    if (!is_interrupted && std::exchange(recovery.awaits_delivery, false)) recovery.stall_reason.clear();
  } else if (state.now > attempt.epoch_started_at + kDeliveryTimeoutSeconds) {
    recovery.awaits_delivery = true;
    recovery.stall_reason = fmt::format(
        "worker {} has not received {} from the leader within {} s; check its network link and MTU, or drain it",
        waiting->worker->get_name(), waiting->report ? "the job file" : "its order", kDeliveryTimeoutSeconds);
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
  if (state.now < *recovery.blocked_since + kStallSeconds) return std::nullopt;
  if (has_unusually_full_disk(state, *blocked->worker)) {
    isolate_full_worker(state, *blocked->worker);
    return blocked->report->message;
  }
  recovery.stall_reason = blocked->report->message + "; the job resumes when the disk accepts it";
  return std::nullopt;
}

void track_interruption(const ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt,
                        const std::string& reason) {
  RunRecovery& recovery = run.recovery;
  recovery.steady_since.reset();
  recovery.blocked_since.reset();
  if (run.interruption_count == 1) {
    recovery.first_interrupted_at = state.now;
    recovery.progressed_at = std::max(recovery.progressed_at, attempt.started_at);
  }
  const MemberState* reader = find_stalled_member(attempt, StallCause::kUnreadableFile);
  if (reader != nullptr && !recovery.unreadable_since) recovery.unreadable_since = state.now;
  const bool is_stuck =
      run.interruption_count > 1 && attempt.lost_worker.empty() && state.now > recovery.progressed_at + kStallSeconds;
  const bool exceeds_retry_limit =
      run.interruption_count >= kMaxInterruptionCount && state.now > recovery.first_interrupted_at + kStallSeconds;
  if (!is_stuck && !exceeds_retry_limit) return;
  recovery.stall_reason =
      reader != nullptr
          ? fmt::format(
                "{} cannot read the saved layer: {}; the job resumes when it can, or `resume --from-start` recomputes "
                "it",
                reader->worker->get_name(), reader->report->message)
          : fmt::format("the run was interrupted {} times without advancing, and keeps trying; the last cause: {}",
                        run.interruption_count, reason);
}

void track_waiting_run(const ClusterState& state, const JobRecord& record, ActiveRun& run) {
  std::string& stall_reason = run.recovery.stall_reason;
  if (!run.pending_outcome) {
    // It waits for its turn or is paused, so that no retry is due.
    if (state.now > std::max(run.retry_at, run.waiting_since) + kRestartMarginSeconds) stall_reason.clear();
  } else if (run.pending_checkpoint && state.now > run.waiting_since + kStallSeconds) {
    const auto cause = describe_copy_failure(state, record, *run.pending_checkpoint);
    stall_reason = cause ? fmt::format("saving the final operator needs a copy on another machine ({})", *cause) : "";
  }
}

std::optional<std::string> find_undeliverable_operator(const ClusterState& state, const ActiveRun& run) {
  if (!run.pending_outcome || !run.pending_checkpoint || state.now < run.waiting_since + kStallSeconds ||
      count_usable_machines(state) < 2) {
    return std::nullopt;
  }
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
