#include "coordinator/state/pausing.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/disk_pressure.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/series_states.h"
#include "coordinator/state/stalls.h"
#include "coordinator/state/worker_eligibility.h"

namespace paulimesh {
namespace {

constexpr double kSaveDelaySeconds = 5;

bool has_eligible_worker(const ClusterState& state, const ActiveJob& job) {
  return std::ranges::any_of(state.workers, [&](const auto& entry) {
    return is_usable(state, entry.second) && can_run_job(entry.second, job);
  });
}

std::string append_missing_workers(const ClusterState& state, const std::string& text) {
  const std::string workers = describe_missing_workers(state);
  return workers.empty() ? text : fmt::format("{} ({})", text, workers);
}

// Handles a checkpoint whose holders are up, but which the last attempt could not read.
void discard_unreadable_checkpoint(ClusterState& state, const JobRecord& record, uint32_t run_index, ActiveRun& run) {
  std::optional<double>& unreadable_since = run.recovery.unreadable_since;
  const std::optional<double>& timeout_seconds = record.settings.restart_timeout_seconds;
  if (!unreadable_since) return;
  if (run.pending_checkpoint) {
    // The saved layer before it has more copies.
    add_event(state, "checkpoint_abandoned",
              {{"job", record.id}, {"run", run_index}, {"layer", run.pending_checkpoint->layer}});
    run.pending_checkpoint.reset();
    state.jobs_with_changed_files.insert(record.id);
    unreadable_since.reset();
  } else if (timeout_seconds && state.now >= *unreadable_since + *timeout_seconds) {
    add_event(state, "checkpoint_discarded", {{"job", record.id}, {"run", run_index}, {"reason", run.message}});
    delete_checkpoint(state, record.id, run_index);
    unreadable_since.reset();
  }
}

}  // namespace

std::string describe_lack_of_workers(const ClusterState& state) {
  bool has_usable_worker = false;
  for (const auto& [name, worker] : state.workers) {
    if (!is_usable(state, worker)) continue;
    if (worker.get_identity().arithmetic_version == kArithmeticVersion) return {};
    has_usable_worker = true;
  }
  if (!has_usable_worker) return append_missing_workers(state, "no worker is available");
  return fmt::format("no worker has arithmetic version {}; the job resumes when a worker of the leader's release is up",
                     kArithmeticVersion);
}

std::string find_run_pause_reason(ClusterState& state, const ActiveJob& job, uint32_t run_index, ActiveRun& run) {
  const JobRecord& record = *job.record;
  if (run.pending_outcome) {
    const bool is_delayed = state.now > run.waiting_since + kSaveDelaySeconds && run.pending_checkpoint &&
                            count_usable_machines(state) < 2 &&
                            describe_copy_failure(state, record, *run.pending_checkpoint);
    return is_delayed ? append_missing_workers(state, "saving the final operator needs a second machine") : "";
  }
  discard_unreadable_checkpoint(state, record, run_index, run);
  discard_unavailable_series_state(state, record.id, run_index);
  const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index);
  if (const std::string missing = checkpoint != nullptr ? describe_missing_files(state, *checkpoint) : "";
      !missing.empty()) {
    if (!run.data_missing_since) run.data_missing_since = state.now;
    const std::optional<double>& timeout_seconds = record.settings.restart_timeout_seconds;
    if (!timeout_seconds || state.now < *run.data_missing_since + *timeout_seconds) {
      return append_missing_workers(state, missing) +
             "; the job resumes when a copy returns, or `resume --from-start` recomputes it";
    }
    add_event(state, "checkpoint_discarded", {{"job", record.id}, {"run", run_index}, {"reason", missing}});
    delete_checkpoint(state, record.id, run_index);
  }
  run.data_missing_since.reset();
  if (awaits_disk_for_refusal(state, job, run_index)) {
    return fmt::format(
        "the step after layer {} was refused, and all disks are too full to save the operator; the job resumes when "
        "one has space",
        run.refusal->layer);
  }
  if (run.insufficient_memory_bytes == 0) return {};
  const JobCapacity capacity = get_job_capacity(state, record, &run);
  if (capacity.memory_bytes > run.insufficient_memory_bytes || capacity.memory_bytes >= capacity.full_memory_bytes) {
    return {};
  }
  return append_missing_workers(
      state, fmt::format("the {} live workers lack the memory for the operator; the job resumes when more are up",
                         capacity.worker_count));
}

std::string find_job_pause_reason(const ClusterState& state, const ActiveJob& job) {
  const FileReference& input = job.record->input;
  if (job.results.insufficient_worker_bytes > 0 && !has_eligible_worker(state, job)) {
    return append_missing_workers(state, "no live worker has the memory to compile the job");
  }
  if (!is_inline(input) && count_copies(state, input.name) == 0) {
    return append_missing_workers(state, "the job file " + input.name + " is on no live worker");
  }
  return {};
}

}  // namespace paulimesh
