#include "coordinator/backup/backup_requests.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/base64.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

// The layers of a run in progress are left out. Each is deleted once the next is saved, and keeping one for the
// duration of a backup would take the disk space that those saves need.
bool is_backed_up(const JobRecord& record, const CheckpointRecord& manifest) {
  if (manifest.is_series_state || !is_manifest_of_job(record, manifest)) return false;
  return !is_active(record.state) || manifest.job_id != record.id || manifest.final_repeat != 0 ||
         manifest.refused_revision != 0;
}

std::optional<JobSnapshot> take_job_snapshot(Leader& leader, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  wait_for_complete_catalog(state);
  const auto job = state->jobs.find(job_id);
  if (job == state->jobs.end()) {
    state.wait_until_durable(state->deletion_write_count);
    return std::nullopt;
  }
  JobSnapshot snapshot{job->second.record, {}};
  for (const std::string& record_id : list_manifest_ids(*state, job_id)) {
    for (const auto& [run_index, manifest] : state->checkpoints.at(record_id)) {
      if (is_backed_up(snapshot.record, manifest)) snapshot.manifests.emplace_back(manifest).partial_file.reset();
    }
  }
  state.wait_until_durable(job->second.write_count);
  return snapshot;
}

}  // namespace

// A previous result of another arithmetic version can have more runs than its job.
bool is_manifest_of_job(const JobRecord& record, const CheckpointRecord& manifest) {
  const auto has_run = [&](const JobRecord& owner) { return manifest.run_index < owner.settings.run_count; };
  return get_owning_job_id(manifest.job_id) == record.id && !manifest.files.empty() &&
         (has_run(record) || std::ranges::any_of(record.previous, has_run));
}

std::vector<FileReference*> JobSnapshot::list_references() {
  std::vector<FileReference*> references = list_blobs(record);
  for (CheckpointRecord& manifest : manifests) {
    for (FileReference& file : manifest.files) references.push_back(&file);
  }
  return references;
}

void wait_for_complete_catalog(SharedState::Lock& state) {
  constexpr double kTimeoutSeconds = 3;
  wait_for_adoption(state);
  // A backup of an outdated catalog would replace one that has the later jobs.
  if (state->catalog.is_behind()) throw RequestError(RequestErrorKind::kUnavailable, state->catalog.rollback_message);
  if (!state.wait_for_commit(kTimeoutSeconds, [&] { return state->has_loaded_finished_jobs; })) {
    throw RequestError(RequestErrorKind::kUnavailable, "the leader is loading the finished jobs");
  }
}

BackupListing list_backup_contents(Leader& leader) {
  auto state = leader.get_shared_state().lock_as_leader();
  wait_for_complete_catalog(state);
  BackupListing listing;
  BackupHeader& header = listing.header;
  header.store_id = state->cluster.store_id;
  header.record_version = kRecordVersion;
  const std::deque<uint64_t>& pending_counts = state->catalog.pending_write_counts;
  header.catalog_version = pending_counts.empty() ? state->catalog.durable_version
                                                  : CatalogVersion{state->cluster.leader_term, pending_counts.back()};
  listing.write_counts = state->cluster.final_write_counts;
  listing.write_counts[state->cluster.leader_term] = state->write_count;
  header.created_at = state->now;
  for (const auto& [sha256, token] : state->tokens) header.tokens.push_back({token.user, sha256, token.created_at});
  header.revoked_token_digests.assign(state->revoked_token_digests.begin(), state->revoked_token_digests.end());
  for (const auto& [sequence_number, job] : state->jobs_by_sequence) listing.job_ids.push_back(job->record.id);
  state.wait_until_durable(state->write_count);
  return listing;
}

std::optional<BackupJob> read_backup_job(Leader& leader, const std::string& job_id) {
  std::optional<JobSnapshot> snapshot = take_job_snapshot(leader, job_id);
  if (!snapshot) return std::nullopt;
  if (snapshot->record.is_damaged) throw RequestError(RequestErrorKind::kConflict, "its record is damaged");
  BackupJob job;
  job.id = job_id;
  job.record = encode_record(snapshot->record);
  job.copy_count = snapshot->record.settings.copy_count;
  for (const CheckpointRecord& manifest : snapshot->manifests) job.manifests.push_back(encode_record(manifest));
  std::set<std::string_view> names;
  for (const FileReference* reference : snapshot->list_references()) {
    if (!names.insert(reference->name).second) continue;
    if (is_inline(*reference)) {
      // If the blob has been moved or deleted meanwhile, the client repeats the request.
      job.inline_blobs[reference->name] = convert_to_base64(leader.get_blob_store().read_inline_blob(reference->name));
    } else {
      job.files.push_back(*reference);
    }
  }
  return job;
}

std::string read_backup_slice(Leader& leader, const std::string& file_name, uint64_t offset) {
  try {
    RecordRange range{offset, offset + kBackupSliceBytes};
    std::string slice;
    // A worker discards a copy that contradicts a reference's size or checksum, so those never come from a client.
    for (const std::string& record : leader.get_blob_streams().fetch_records({file_name}, range)) {
      append_slice_record(slice, record);
    }
    return slice;
  } catch (const RequestError&) {
    const std::string job_id = get_file_job_id(*leader.get_shared_state().lock_as_leader(), file_name);
    std::optional<JobSnapshot> snapshot = take_job_snapshot(leader, job_id);
    if (snapshot && std::ranges::count(snapshot->list_references(), file_name, &FileReference::name) > 0) throw;
    throw RequestError(RequestErrorKind::kConflict, fmt::format("no job refers to the file {}", file_name));
  }
}

}  // namespace paulimesh
