#include "coordinator/state/disk_pressure.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/stalls.h"

namespace paulimesh {
namespace {

constexpr double kIncompleteSaveSeconds = 2;
constexpr double kDeferredSaveSeconds = 30;
// Covers the deletion, and the member's next try.
constexpr double kReliefSeconds = 4;
// For each stored term: two copies of two layers.
constexpr double kSavedBytesPerTerm = 45;
constexpr double kSavedBytesPerGradientTerm = 70;
// A disk stays full until it has this multiple of a member's saves, so that moving them off it does not end that.
constexpr double kRecoveredDiskFactor = 2;
constexpr double kSavedFileCount = 4;  // For each member: two copies of two layers.
// A run with less work ends before its first save.
constexpr double kMinSavedThreadSeconds = 60;

bool lacks_copy_target(const ClusterState& state, const JobRecord& record, const ActiveRun& run) {
  return run.pending_checkpoint && state.now > run.pending_since + kIncompleteSaveSeconds &&
         describe_copy_failure(state, record, *run.pending_checkpoint);
}

// Whether a result or a final operator waits for a disk.
bool has_blocked_result(const ClusterState& state, const ActiveJob& job) {
  return !job.task_error.empty() || std::ranges::any_of(job.runs, [&](const auto& entry) {
    const ActiveRun& run = entry.second;
    return run.recovery.blocked_since || awaits_disk_for_refusal(state, job, entry.first) ||
           (run.pending_outcome && lacks_copy_target(state, *job.record, run));
  });
}

// Returns the holders on whose disks a file of `checkpoint` takes more space than is left.
std::vector<WorkerState*> list_filled_workers(ClusterState& state, const CheckpointRecord& checkpoint) {
  std::vector<WorkerState*> workers;
  for (const FileReference& file : checkpoint.files) {
    for (const WorkerAddress& holder : locate_file(state, file).holders) {
      WorkerState& worker = state.workers.at(holder.name);
      if (worker.report.disk_free_bytes < file.size) workers.push_back(&worker);
    }
  }
  return workers;
}

void release_incomplete_save(ClusterState& state, ActiveAttempt& attempt) {
  const ActiveJob& job = state.active_jobs.at(attempt.plan->job_id);
  ActiveRun& run = get_run(state, attempt);
  if (!is_steady(attempt) || attempt.plan->stop_step_index || !lacks_copy_target(state, *job.record, run) ||
      run.pending_checkpoint->step_index >= run.progress.step_index) {
    return;
  }
  const std::vector<WorkerState*> workers = list_filled_workers(state, *run.pending_checkpoint);
  const auto is_other_blocked_job = [&](const auto& entry) {
    return &entry.second != &job && has_blocked_result(state, entry.second);
  };
  if (workers.empty() || std::ranges::none_of(state.active_jobs, is_other_blocked_job)) return;
  for (WorkerState* worker : workers) worker->disk_pressure.relieved_at = state.now;
  add_event(state, "checkpoint_abandoned",
            {{"job", job.record->id}, {"run", attempt.plan->run_index}, {"layer", run.pending_checkpoint->layer}});
  run.pending_checkpoint.reset();
  state.jobs_with_changed_files.insert(job.record->id);
  attempt.saves_resume_at = state.now + kDeferredSaveSeconds;
}

// AttemptReport::lacks_disk_space lasts as long as the attempt, but the disk may have been emptied since.
bool has_full_disk(const MemberState& member) {
  if (!member.report || !member.report->lacks_disk_space) return false;
  const WorkerState& worker = *member.worker;
  double required_bytes = kSavedBytesPerTerm * member.share * static_cast<double>(member.report->stored_term_count);
  // Terms can compress much better than that.
  if (const auto& part = member.report->saved_part; part && part->term_file.size > 0)
    required_bytes = std::min(required_bytes, kSavedFileCount * static_cast<double>(part->term_file.size));
  return !worker.report.disk_error.empty() || member.report->obstacle == StallCause::kFinalWrite ||
         static_cast<double>(worker.report.disk_free_bytes) <=
             required_bytes * (worker.disk_pressure.is_full ? kRecoveredDiskFactor : 1);
}

double count_available_bytes(const ClusterState& state, const ActiveJob& job) {
  double byte_count = 0;
  for (const auto& [name, worker] : state.workers) byte_count += static_cast<double>(worker.report.disk_free_bytes);
  const auto add_checkpoint = [&](const CheckpointRecord& checkpoint) {
    for (const FileReference& file : checkpoint.files)
      byte_count += static_cast<double>(file.size) * count_copies(state, file.name);
  };
  for (const auto& [run_index, run] : job.runs) {
    if (const CheckpointRecord* saved = find_checkpoint(state, job.record->id, run_index)) add_checkpoint(*saved);
    if (run.pending_checkpoint) add_checkpoint(*run.pending_checkpoint);
  }
  return byte_count;
}

}  // namespace

void update_disk_pressure(ClusterState& state) {
  std::set<const WorkerState*> full_workers;
  for (auto& [attempt_id, attempt] : state.attempts) {
    for (const MemberState& member : attempt.members) {
      if (has_full_disk(member)) full_workers.insert(member.worker);
    }
    if (attempt.saves_resume_at && state.now >= *attempt.saves_resume_at) {
      attempt.saves_resume_at.reset();
      if (!get_run(state, attempt).pending_checkpoint)
        close_checkpoint_step(state, attempt, attempt.collected_step_index.value_or(0));
    }
    release_incomplete_save(state, attempt);
  }
  for (auto& [name, worker] : state.workers) {
    const bool is_full = full_workers.contains(&worker);
    if (!std::exchange(worker.disk_pressure.is_full, is_full) && is_full) recount_files(state, worker);
  }
}

bool awaits_disk_for_refusal(const ClusterState& state, const ActiveJob& job, uint32_t run_index) {
  const ActiveRun& run = job.runs.at(run_index);
  if (!run.refusal || run.attempt_id != 0) return false;
  const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index);
  if (checkpoint != nullptr && checkpoint->step_index >= run.refusal->step_index) return false;
  bool has_paused_run = false;
  for (const auto& [name, worker] : state.workers) {
    if (!is_usable(state, worker)) continue;
    if (worker.report.disk_free_bytes > 0) return false;
    has_paused_run |= worker.health.write_paused_at.has_value();
  }
  return has_paused_run;
}

bool is_gaining_disk_space(const ClusterState& state, const WorkerState& worker) {
  return worker.disk_pressure.relieved_at > state.now - kReliefSeconds;
}

std::string describe_disk_shortage(const ClusterState& state, const ActiveJob& job) {
  for (const auto& [run_index, run] : job.runs) {
    if (run.attempt_id != 0 && state.attempts.at(run.attempt_id).saves_resume_at)
      return "the disks are too full for a second copy of a save, and another job needs their space";
  }
  const auto history = state.scheduler.jobs.find(job.record->id);
  if (history == state.scheduler.jobs.end()) return {};
  const RunForecast* forecast = history->second.find_forecast(job.record->settings.run_count - 1);
  if (forecast == nullptr || forecast->thread_seconds < kMinSavedThreadSeconds) return {};
  const double required_bytes =
      forecast->peak_stored_term_count * (forecast->has_gradient ? kSavedBytesPerGradientTerm : kSavedBytesPerTerm);
  const double available_bytes = count_available_bytes(state, job);
  if (required_bytes <= available_bytes) return {};
  return fmt::format(
      "its saves are forecast to need {:.3g} GB, but the workers' disks have {:.3g} GB, so a failure may repeat the "
      "late "
      "layers",
      required_bytes / 1e9, available_bytes / 1e9);
}

}  // namespace paulimesh
