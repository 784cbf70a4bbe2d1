#include "coordinator/state/job_lifecycle.h"

#include <algorithm>

#include "coordinator/state/attempts.h"
#include "coordinator/state/backlogs.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/crashes.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_status.h"
#include "coordinator/state/lost_data.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/tombstones.h"
#include "coordinator/state/unique_numbers.h"

namespace paulimesh {
namespace {

JobEntry& insert_job(ClusterState& state, JobRecord record) {
  JobEntry& entry = state.jobs[record.id];
  entry.record = std::move(record);
  // Before 0.4.0, a leader with a wrong clock could repeat a number.
  while (state.jobs_by_sequence.contains(entry.record.sequence_number)) ++entry.record.sequence_number;
  state.jobs_by_sequence[entry.record.sequence_number] = &entry;
  state.jobs_by_user[entry.record.user][entry.record.sequence_number] = &entry;
  return entry;
}

// Whether the steps that passed under `earlier` pass under `capacity` too. A job without one has other partitions.
bool is_capacity_compatible(std::optional<uint64_t> earlier, std::optional<uint64_t> capacity) {
  return earlier.has_value() == capacity.has_value() && earlier <= capacity;
}

// The operator of a single repetition may be stored with symmetries that further repetitions lack.
bool can_continue_from(const CheckpointRecord& checkpoint, const JobRecord& record) {
  return checkpoint.arithmetic_version == kArithmeticVersion && checkpoint.first_revision == record.first_revision &&
         checkpoint.refinement_count == record.refinement_count &&
         is_capacity_compatible(checkpoint.partition_capacity, record.settings.partition_capacity) &&
         (checkpoint.final_repeat != 1 || record.settings.repeat == 1);
}

ActiveJob& activate_job(ClusterState& state, JobRecord& record) {
  ActiveJob& job = state.active_jobs[record.id];
  job.record = &record;
  list_job(state, job, JobListing::kScheduled);
  ++state.active_job_counts[record.user];
  job.end_run_index = record.settings.run_count;
  job.waiting_since = job.outcomes_saved_at = state.now;
  job.has_loaded_outcomes = record.outcome_batches.empty();
  load_crash_history(job);
  job.stall.inherited_seconds = job.record->stall_seconds;
  for (const uint32_t run_index : list_checkpointed_runs(state, record.id)) {
    const CheckpointRecord& checkpoint = *find_checkpoint(state, record.id, run_index);
    if (!can_continue_from(checkpoint, record)) {
      delete_checkpoint(state, record.id, run_index);
      continue;
    }
    ActiveRun& run = job.runs[run_index];
    run.is_requeued = job.runs.size() > 1;
    run.waiting_since = state.now;
    run.progress.step_index = checkpoint.step_index;
    run.progress.layer = checkpoint.layer;
    run.progress.term_count = checkpoint.term_count;
    if (std::optional<RunResult> result = decode_partial_result(checkpoint)) {
      result->operator_digest.clear();
      run.result = run.saved_result = std::make_shared<const RunResult>(std::move(*result));
    }
  }
  return job;
}

// Only for a job that was active before, since the files of an ended job's partial results are deleted.
void load_partial_files(const ClusterState& state, ActiveJob& job) {
  for (const auto& [run_index, run] : job.runs) {
    const std::optional<ResultFile>& file = find_checkpoint(state, job.record->id, run_index)->partial_file;
    if (file) job.results.partial_files[run_index] = *file;
  }
}

void deactivate_job(ClusterState& state, const std::string& job_id) {
  const auto node = state.active_jobs.extract(job_id);
  if (node.empty()) return;
  remove_from_backlog(state, node.mapped());
  state.listed_jobs.erase(job_id);
  --state.active_job_counts.at(node.mapped().record->user);
  state.scheduler.deactivated_job_ids.push_back(job_id);
  for (const auto& [run_index, run] : node.mapped().runs) remove_attempt(state, run.attempt_id);
}

void delete_inline_blobs(ClusterState& state, const std::map<std::string, uint64_t>& blobs) {
  for (const auto& [name, size] : blobs) {
    state.cached_blobs.erase(name);
    state.inline_blob_bytes -= size;
    queue_deletion(state, kBlobPrefix + name);
  }
}

void queue_for_archive(ClusterState& state, JobRecord& record) {
  if (!is_active(record.state) && !list_inline_blobs(record).empty()) {
    state.archive_queue[record.sequence_number] = record.id;
  } else {
    state.archive_queue.erase(record.sequence_number);
  }
}

bool retains_checkpoints(const JobRecord& record, const std::string& record_id) {
  if (record_id != record.id)
    return record.is_damaged || std::ranges::count(record.previous, record_id, &JobRecord::id) > 0;
  return record.state == JobState::kSucceeded ? record.settings.keep_operator : record.state != JobState::kCancelled;
}

// Deletes the manifests that the job's record has no use for, and all of them if there is no such job.
void delete_obsolete_checkpoints(ClusterState& state, const std::string& job_id) {
  const auto job = state.jobs.find(job_id);
  for (const std::string& record_id : list_manifest_ids(state, job_id)) {
    if (job != state.jobs.end() && retains_checkpoints(job->second.record, record_id)) continue;
    const bool has_succeeded =
        job != state.jobs.end() && record_id == job_id && job->second.record.state == JobState::kSucceeded;
    for (const uint32_t run_index : list_checkpointed_runs(state, record_id)) {
      if (!has_succeeded || !has_series_state(state, record_id, run_index))
        delete_checkpoint(state, record_id, run_index);
    }
  }
}

// Returns the runs whose checkpoints `resume --from-start` deletes: all but the final operators that are available.
std::vector<uint32_t> list_discarded_runs(const ClusterState& state, const JobRecord& record) {
  const auto job = state.active_jobs.find(record.id);
  std::vector<uint32_t> run_indices = list_checkpointed_runs(state, record.id);
  std::erase_if(run_indices, [&](uint32_t run_index) {
    const CheckpointRecord& checkpoint = *find_checkpoint(state, record.id, run_index);
    return checkpoint.final_repeat == record.settings.repeat && describe_missing_files(state, checkpoint).empty() &&
           (job == state.active_jobs.end() || !job->second.runs.contains(run_index));
  });
  return run_indices;
}

// Removes the references to lost files from a previous result. Returns whether that leaves nothing of it.
bool remove_lost_files(ClusterState& state, JobRecord& previous) {
  const auto is_lost = [&](const FileReference& file) { return is_file_lost(state, file); };
  bool has_loss = std::erase_if(previous.outcome_batches, is_lost) > 0 || is_lost(previous.input);
  if (previous.result && is_lost(*previous.result)) {
    has_loss = true;
    previous.result.reset();
    previous.state = JobState::kCancelled;
    previous.error = nullptr;
  }
  for (const uint32_t run_index : list_checkpointed_runs(state, previous.id)) {
    if (std::ranges::any_of(find_checkpoint(state, previous.id, run_index)->files, is_lost))
      delete_checkpoint(state, previous.id, run_index);
  }
  return has_loss && !previous.result && previous.outcome_batches.empty() &&
         list_checkpointed_runs(state, previous.id).empty();
}

}  // namespace

std::vector<FileReference*> list_blobs(JobRecord& record) {
  std::vector<FileReference*> blobs{&record.input};
  if (record.result) blobs.push_back(&*record.result);
  for (FileReference& batch : record.outcome_batches) blobs.push_back(&batch);
  for (JobRecord& previous : record.previous) std::ranges::copy(list_blobs(previous), std::back_inserter(blobs));
  return blobs;
}

std::map<std::string, uint64_t> list_inline_blobs(JobRecord& record) {
  std::map<std::string, uint64_t> sizes;
  for (const FileReference* blob : list_blobs(record)) {
    if (is_inline(*blob)) sizes[blob->name] = blob->size;
  }
  return sizes;
}

FileReference add_blob(ClusterState& state, const StagedBlob& blob) {
  if (blob.contents) {
    state.cached_blobs[blob.reference.name] = blob.contents;
    state.inline_blob_bytes += blob.reference.size;
    queue_put(state, kBlobPrefix + blob.reference.name, *blob.contents);
  }
  return blob.reference;
}

void replace_record(ClusterState& state, JobRecord& record, JobRecord updated) {
  add_blob_tombstone(state, record.id, list_blobs(record), list_blobs(updated));
  std::swap(record, updated);
  store_job(state, record);
  queue_for_archive(state, record);
  std::map<std::string, uint64_t> obsolete_blobs = list_inline_blobs(updated);
  for (const FileReference* blob : list_blobs(record)) obsolete_blobs.erase(blob->name);
  delete_inline_blobs(state, obsolete_blobs);
}

void load_job(ClusterState& state, JobRecord record) {
  if (state.jobs.contains(record.id) || state.deleted_job_ids.contains(record.id)) return;
  JobEntry& entry = insert_job(state, std::move(record));
  for (const auto& [name, size] : list_inline_blobs(entry.record)) state.inline_blob_bytes += size;
  for (const FileReference* blob : list_blobs(entry.record)) {
    if (!is_inline(*blob) || state.files.contains(entry.record.id))
      state.jobs_with_changed_files.insert(entry.record.id);
  }
  queue_for_archive(state, entry.record);
  if (!is_active(entry.record.state)) return;
  if (entry.record.arithmetic_version != kArithmeticVersion) {
    JobRecord updated = entry.record;
    updated.has_outdated_run_count = updated.settings.run_count > 1;  // The sites of a map may now share runs.
    return restart_job(state, std::move(updated));
  }
  load_partial_files(state, activate_job(state, entry.record));
}

void finish_loading(ClusterState& state) {
  state.has_loaded_finished_jobs = true;
  state.deleted_job_ids.clear();
  std::set<std::string> job_ids;
  for (const auto& [record_id, checkpoints] : state.checkpoints) job_ids.insert(get_owning_job_id(record_id));
  for (const std::string& job_id : job_ids) delete_obsolete_checkpoints(state, job_id);
  state.jobs_with_changed_files.merge(job_ids);
  for (const auto& [job_id, files] : state.files) state.jobs_with_changed_files.insert(job_id);
}

void delete_orphan_blob(ClusterState& state, const std::string& name) {
  const auto job = state.jobs.find(get_file_job_id(state, name));
  if (job == state.jobs.end() || std::ranges::count(list_blobs(job->second.record), name, &FileReference::name) == 0) {
    queue_deletion(state, kBlobPrefix + name);
  }
}

ActiveJob& add_job(ClusterState& state, JobRecord record) {
  // An earlier leader may have deleted a job with this id, and only a part of its manifests.
  delete_obsolete_checkpoints(state, record.id);
  record.sequence_number = create_unique_number(state);
  record.revision = record.first_revision = create_revision(state, record.input);
  record.submitted_at = state.now;
  JobEntry& entry = insert_job(state, std::move(record));
  store_job(state, entry.record);
  add_event(state, "job_submitted", {{"job", entry.record.id}, {"user", entry.record.user}});
  return activate_job(state, entry.record);
}

void remove_lost_results(ClusterState& state, JobRecord& record) {
  JobRecord updated = record;
  // An active job refers to its batches by their indices.
  if (!state.active_jobs.contains(record.id))
    std::erase_if(updated.outcome_batches, [&](const FileReference& file) { return is_file_lost(state, file); });
  updated.previous.clear();
  for (JobRecord previous : record.previous) {
    if (!remove_lost_files(state, previous)) updated.previous.push_back(std::move(previous));
  }
  if (list_blobs(updated).size() < list_blobs(record).size()) replace_record(state, record, std::move(updated));
}

void restart_job(ClusterState& state, JobRecord updated, bool from_start, bool is_extension) {
  JobRecord& record = state.jobs.at(updated.id).record;
  const bool was_active = is_active(record.state);
  const bool recomputes_same_job = !is_extension && updated.settings.repeat == record.settings.repeat;
  const std::vector<uint32_t> discarded_runs =
      from_start ? list_discarded_runs(state, record) : find_lost_data(state, record).run_indices;
  deactivate_job(state, record.id);
  if (record.arithmetic_version != kArithmeticVersion) {
    if (record.started_at) updated.recomputed_from_arithmetic_version = record.arithmetic_version;
    updated.arithmetic_version = kArithmeticVersion;
    updated.outcome_batches.clear();
  }
  if (!is_capacity_compatible(record.settings.partition_capacity, updated.settings.partition_capacity) ||
      updated.refinement_count != record.refinement_count) {
    updated.outcome_batches.clear();
  }
  if (record.state == JobState::kCancelled && !from_start) restore_previous_checkpoints(state, updated);
  // The copies of the manifests precede the record and the deletions follow it, since only a prefix may become durable.
  retain_previous_result(state, record, updated);
  updated.revision = create_revision(state, updated.input);
  updated.state = JobState::kQueued;
  updated.is_computing = false;
  updated.finished_at.reset();
  updated.result.reset();
  updated.accuracy_summary.clear();
  updated.error = nullptr;
  updated.crashes = nullptr;
  updated.stall_seconds = 0;
  replace_record(state, record, std::move(updated));
  for (const uint32_t run_index : discarded_runs) delete_checkpoint(state, record.id, run_index);
  if (recomputes_same_job) remove_lost_results(state, record);
  ActiveJob& job = activate_job(state, record);
  if (was_active) load_partial_files(state, job);
  add_event(state, "job_restarted", {{"job", record.id}, {"revision", record.revision}});
}

void finish_job(ClusterState& state, ActiveJob& job, JobState final_state, nlohmann::json error,
                const std::optional<StagedBlob>& result) {
  JobRecord& record = *job.record;
  const JobStatus status = build_job_status(state, record);
  JobRecord updated = record;
  updated.state = final_state;
  updated.finished_at = state.now;
  updated.layer = final_state == JobState::kRefused ? error.value("layer", status.layer) : status.layer;
  updated.term_count = status.term_count;
  // A cancellation discards the saved layers and the finished runs.
  updated.saved_layer = final_state == JobState::kCancelled ? std::nullopt : status.saved_layer;
  updated.finished_run_count = final_state == JobState::kCancelled ? 0 : status.finished_run_count;
  updated.error = std::move(error);
  updated.crashes = nullptr;
  updated.stall_seconds = 0;
  if (result) updated.result = add_blob(state, *result);
  if (final_state == JobState::kSucceeded || final_state == JobState::kCancelled) updated.outcome_batches.clear();
  if (final_state == JobState::kSucceeded) updated.previous.clear();
  deactivate_job(state, record.id);
  replace_record(state, record, std::move(updated));
  delete_obsolete_checkpoints(state, record.id);
  add_event(state, "job_finished", {{"job", record.id}, {"state", format_job_state(final_state)}});
}

void change_job_priority(ClusterState& state, JobRecord& record, int32_t priority) {
  record.priority = priority;
  if (is_active(record.state)) remove_from_backlog(state, state.active_jobs.at(record.id));
  store_job(state, record);
}

void delete_job(ClusterState& state, const std::string& job_id) {
  auto node = state.jobs.extract(job_id);
  JobRecord& record = node.mapped().record;
  state.jobs_by_sequence.erase(record.sequence_number);
  state.archive_queue.erase(record.sequence_number);
  state.jobs_by_user[record.user].erase(record.sequence_number);
  if (!state.has_loaded_finished_jobs) state.deleted_job_ids.insert(record.id);
  add_job_tombstone(state, record.id);
  queue_deletion(state, kFinishedJobPrefix + record.id);
  delete_inline_blobs(state, list_inline_blobs(record));
  delete_obsolete_checkpoints(state, record.id);
  state.deletion_write_count = state.write_count;
  state.jobs_with_changed_files.insert(record.id);
  add_event(state, "job_deleted", {{"job", record.id}});
}

std::optional<uint32_t> find_new_run(ActiveJob& job) {
  while (job.runs.contains(job.next_run_index) || job.outcomes.contains(job.next_run_index)) ++job.next_run_index;
  const bool has_run = job.next_run_index < job.end_run_index && count_unsaved_bytes(job) < kMaxUnsavedBytes;
  return has_run ? std::optional(job.next_run_index) : std::nullopt;
}

}  // namespace paulimesh
