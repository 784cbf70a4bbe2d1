#include "coordinator/state/job_lifecycle.h"

#include <algorithm>

#include "coordinator/requests/job_status.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"

namespace paulimesh {
namespace {

JobEntry& insert_job(ClusterState& state, JobRecord record) {
  JobEntry& entry = state.jobs[record.id];
  entry.record = std::move(record);
  state.jobs_by_sequence[entry.record.sequence_number] = &entry;
  state.jobs_by_user[entry.record.user][entry.record.sequence_number] = &entry;
  return entry;
}

ActiveJob& activate_job(ClusterState& state, JobRecord& record) {
  ActiveJob& job = state.active_jobs[record.id];
  job.record = &record;
  job.end_run_index = record.settings.run_count;
  job.waiting_since = job.outcomes_saved_at = state.now;
  job.has_loaded_outcomes = record.outcome_batches.empty();
  if (const auto checkpoints = state.checkpoints.find(record.id); checkpoints != state.checkpoints.end()) {
    for (const auto& [run_index, checkpoint] : checkpoints->second) {
      ActiveRun& run = job.runs[run_index];
      run.is_requeued = job.runs.size() > 1;
      run.waiting_since = state.now;
      run.progress.step_index = checkpoint.step_index;
      run.progress.layer = checkpoint.layer;
      run.progress.term_count = checkpoint.term_count;
    }
  }
  return job;
}

void deactivate_job(ClusterState& state, const std::string& job_id) {
  const auto node = state.active_jobs.extract(job_id);
  if (node.empty()) return;
  for (const auto& [run_index, run] : node.mapped().runs) remove_attempt(state, run.attempt_id);
}

void delete_blob(ClusterState& state, const FileReference& blob) {
  if (!is_inline(blob)) return;
  state.cached_blobs.erase(blob.name);
  state.inline_blob_bytes -= blob.size;
  queue_deletion(state, kBlobPrefix + blob.name);
}

void queue_for_archive(ClusterState& state, JobRecord& record) {
  if (!is_active(record.state) &&
      std::ranges::any_of(list_blobs(record), [](auto* blob) { return is_inline(*blob); })) {
    state.archive_queue[record.sequence_number] = record.id;
  } else {
    state.archive_queue.erase(record.sequence_number);
  }
}

bool retains_checkpoints(const JobRecord& record) {
  return record.state == JobState::kSucceeded ? record.settings.keep_operator : record.state != JobState::kCancelled;
}

}  // namespace

std::vector<FileReference*> list_blobs(JobRecord& record) {
  std::vector<FileReference*> blobs{&record.input};
  if (record.result) blobs.push_back(&*record.result);
  for (FileReference& batch : record.outcome_batches) blobs.push_back(&batch);
  return blobs;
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
  std::swap(record, updated);
  store_job(state, record);
  queue_for_archive(state, record);
  const std::vector<FileReference*> blobs = list_blobs(record);
  for (const FileReference* blob : list_blobs(updated)) {
    if (std::ranges::count(blobs, blob->name, &FileReference::name) == 0) delete_blob(state, *blob);
  }
}

void load_job(ClusterState& state, JobRecord record) {
  if (state.jobs.contains(record.id) || state.deleted_job_ids.contains(record.id)) return;
  JobEntry& entry = insert_job(state, std::move(record));
  for (const FileReference* blob : list_blobs(entry.record)) {
    state.inline_blob_bytes += is_inline(*blob) ? blob->size : 0;
    if (!is_inline(*blob) || state.files.contains(entry.record.id))
      state.jobs_with_changed_files.insert(entry.record.id);
  }
  queue_for_archive(state, entry.record);
  if (is_active(entry.record.state)) activate_job(state, entry.record);
}

void finish_loading(ClusterState& state) {
  state.has_loaded_finished_jobs = true;
  state.deleted_job_ids.clear();
  std::vector<std::string> obsolete_job_ids;
  for (const auto& [job_id, checkpoints] : state.checkpoints) {
    const auto job = state.jobs.find(job_id);
    if (job == state.jobs.end() || !retains_checkpoints(job->second.record)) obsolete_job_ids.push_back(job_id);
  }
  for (const std::string& job_id : obsolete_job_ids) delete_checkpoints(state, job_id);
  for (const auto& [job_id, files] : state.files) {
    if (!state.jobs.contains(job_id)) state.jobs_with_changed_files.insert(job_id);
  }
}

void delete_orphan_blob(ClusterState& state, const std::string& name) {
  const auto job = state.jobs.find(get_file_job_id(state, name));
  if (job == state.jobs.end() || std::ranges::count(list_blobs(job->second.record), name, &FileReference::name) == 0) {
    queue_deletion(state, kBlobPrefix + name);
  }
}

ActiveJob& add_job(ClusterState& state, JobRecord record) {
  // Microseconds, since the finished jobs' numbers may not be loaded yet.
  const uint64_t last_number = state.jobs_by_sequence.empty() ? 0 : state.jobs_by_sequence.rbegin()->first;
  record.sequence_number = std::max(last_number + 1, static_cast<uint64_t>(state.now * 1e6));
  record.revision = record.sequence_number;
  record.submitted_at = state.now;
  JobEntry& entry = insert_job(state, std::move(record));
  store_job(state, entry.record);
  add_event(state, "job_submitted", {{"job", entry.record.id}, {"user", entry.record.user}});
  return activate_job(state, entry.record);
}

void restart_job(ClusterState& state, JobRecord updated) {
  JobRecord& record = state.jobs.at(updated.id).record;
  deactivate_job(state, record.id);
  ++updated.revision;
  updated.state = JobState::kQueued;
  updated.is_computing = false;
  updated.finished_at.reset();
  updated.result.reset();
  updated.accuracy_summary.clear();
  updated.error = nullptr;
  replace_record(state, record, std::move(updated));
  activate_job(state, record);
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
  updated.saved_layer = status.saved_layer;
  updated.finished_run_count = status.finished_run_count;
  updated.error = std::move(error);
  if (result) updated.result = add_blob(state, *result);
  if (final_state == JobState::kSucceeded || final_state == JobState::kCancelled) updated.outcome_batches.clear();
  deactivate_job(state, record.id);
  replace_record(state, record, std::move(updated));
  if (!retains_checkpoints(record)) delete_checkpoints(state, record.id);
  add_event(state, "job_finished", {{"job", record.id}, {"state", format_job_state(final_state)}});
}

void delete_job(ClusterState& state, const std::string& job_id) {
  auto node = state.jobs.extract(job_id);
  JobRecord& record = node.mapped().record;
  state.jobs_by_sequence.erase(record.sequence_number);
  state.archive_queue.erase(record.sequence_number);
  state.jobs_by_user[record.user].erase(record.sequence_number);
  if (!state.has_loaded_finished_jobs) state.deleted_job_ids.insert(record.id);
  queue_deletion(state, kFinishedJobPrefix + record.id);
  for (const FileReference* blob : list_blobs(record)) delete_blob(state, *blob);
  delete_checkpoints(state, record.id);
  state.deletion_write_count = state.write_count;
  state.jobs_with_changed_files.insert(record.id);
  add_event(state, "job_deleted", {{"job", record.id}});
}

std::optional<uint32_t> find_new_run(ActiveJob& job) {
  while (job.runs.contains(job.next_run_index) || job.outcomes.contains(job.next_run_index)) ++job.next_run_index;
  const bool has_run = job.next_run_index < job.end_run_index && job.results.unsaved_bytes < kMaxUnsavedBytes;
  return has_run ? std::optional(job.next_run_index) : std::nullopt;
}

}  // namespace paulimesh
