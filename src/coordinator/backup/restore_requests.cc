#include "coordinator/backup/restore_requests.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/base64.h"
#include "base/invalid_input.h"
#include "circuit/model/text.h"
#include "coordinator/backup/backup_requests.h"
#include "coordinator/requests/submission_lock.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/accounts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/previous_result.h"

namespace paulimesh {
namespace {

using StagedBlobs = std::map<std::string, std::shared_ptr<const StagedBlob>>;  // By the name in the backup.

void check_hexadecimal_digits(std::string_view field, const std::string& text, size_t digit_count) {
  if (text.size() == digit_count && text.find_first_not_of("0123456789abcdef") == std::string::npos) return;
  throw InvalidInput(fmt::format("{}: expected {} hexadecimal digits, got {}", field, digit_count, quote_text(text)));
}

JobSnapshot decode_snapshot(const BackupJob& job) {
  check_job_id_format(job.id);
  JobSnapshot snapshot;
  try {
    snapshot.record = decode_record<JobRecord>(job.record);
    for (const std::string& text : job.manifests) snapshot.manifests.push_back(decode_record<CheckpointRecord>(text));
  } catch (const std::exception& error) {
    throw InvalidInput(fmt::format("job {} has an invalid record: {}", job.id, error.what()));
  }
  const auto is_valid = [&](const CheckpointRecord& manifest) { return is_manifest_of_job(snapshot.record, manifest); };
  if (snapshot.record.id != job.id || !std::ranges::all_of(snapshot.manifests, is_valid)) {
    throw InvalidInput(fmt::format("job {} has a record or a manifest of another job", job.id));
  }
  return snapshot;
}

std::optional<RestoreOutcome> compare_existing_job(SharedState::Lock& state, const JobRecord& record) {
  const auto job = state->jobs.find(record.id);
  if (job == state->jobs.end()) return std::nullopt;
  const bool is_same_job =
      job->second.record.user == record.user && job->second.record.input_digest == record.input_digest;
  state.wait_until_durable(job->second.write_count);
  return RestoreOutcome{is_same_job ? RestoreStatus::kPresent : RestoreStatus::kConflicting};
}

std::shared_ptr<const StagedBlob> stage_inline_blob(Leader& leader, const BackupJob& job, const JobRecord& record,
                                                    const FileReference& reference) {
  const auto encoded = job.inline_blobs.find(reference.name);
  if (encoded == job.inline_blobs.end()) {
    throw InvalidInput(fmt::format("job {} lacks the blob {}", job.id, quote_text(reference.name)));
  }
  const StagedBlob source{reference, std::make_shared<const std::string>(convert_from_base64(encoded->second))};
  const BlobStreams& streams = leader.get_blob_streams();
  return streams.stage_blob(record, "restored", [&](const TextSink& sink) { streams.read_blob(source, sink); });
}

// The record is written last. If only a prefix of the writes becomes durable, the next leader has no such job.
void import_job(ClusterState& state, JobSnapshot snapshot, const StagedBlobs& blobs) {
  JobRecord& record = snapshot.record;
  const std::string job_id = record.id;
  for (FileReference* reference : snapshot.list_references()) *reference = blobs.at(reference->name)->reference;
  for (const std::string& record_id : list_manifest_ids(state, job_id)) delete_checkpoints(state, record_id);
  // load_job counts the blobs too.
  const uint64_t inline_blob_bytes = state.inline_blob_bytes;
  for (const auto& [name, blob] : blobs) add_blob(state, *blob);
  state.inline_blob_bytes = inline_blob_bytes;
  for (CheckpointRecord& manifest : snapshot.manifests) {
    manifest.is_replicated = std::ranges::all_of(
        manifest.files, [&](const FileReference& file) { return count_copies(state, file.name) >= 2; });
    store_checkpoint(state, std::move(manifest));
  }
  // These describe attempts on the workers of the other cluster.
  record.is_computing = false;
  record.crashes = nullptr;
  record.stall_seconds = 0;
  store_job(state, record);
  add_event(state, "job_restored", {{"job", job_id}, {"user", record.user}});
  load_job(state, std::move(record));
  mark_job_written(state, job_id);
}

RestoreOutcome stage_and_import_job(Leader& leader, const BackupJob& job) {
  JobSnapshot snapshot = decode_snapshot(job);
  const SubmissionLock submission_lock(job.id);
  {
    auto state = leader.get_shared_state().lock_as_leader();
    wait_for_complete_catalog(state);
    if (auto outcome = compare_existing_job(state, snapshot.record)) return *outcome;
  }
  StagedBlobs blobs;
  RestoreOutcome missing{RestoreStatus::kMissingFiles};
  for (const FileReference* reference : snapshot.list_references()) {
    if (is_inline(*reference) || blobs.contains(reference->name)) continue;
    const auto& file = blobs[reference->name] =
        leader.get_blob_streams().get_sliced_uploads().find_upload(job.id, reference->name, job.copy_count);
    if (!file) {
      missing.missing_file_names.push_back(reference->name);
    } else if (file->reference.size != reference->size) {
      leader.get_blob_streams().get_sliced_uploads().release_uploads(job.id);
      throw InvalidInput(fmt::format("the upload of {} has {} bytes, expected {}", quote_text(reference->name),
                                     file->reference.size, reference->size));
    }
  }
  if (!missing.missing_file_names.empty()) return missing;
  for (const FileReference* reference : snapshot.list_references()) {
    if (!blobs.contains(reference->name))
      blobs[reference->name] = stage_inline_blob(leader, job, snapshot.record, *reference);
  }
  RequestScope::confirm_change();
  auto state = leader.get_shared_state().lock_as_leader();
  import_job(*state, std::move(snapshot), blobs);
  state.request_update();
  state.wait_until_durable(state->write_count);
  return {};
}

}  // namespace

void check_job_id_format(const std::string& job_id) { check_hexadecimal_digits("job id", job_id, kJobIdLength); }

void restore_tokens(Leader& leader, const BackupHeader& header) {
  constexpr size_t kDigestLength = 64;
  if (header.record_version > kRecordVersion) {
    throw InvalidInput(fmt::format("the backup has records of version {}, but this cluster reads up to {}; upgrade it",
                                   header.record_version, kRecordVersion));
  }
  for (const BackupToken& token : header.tokens) check_hexadecimal_digits("sha256", token.sha256, kDigestLength);
  for (const std::string& digest : header.revoked_token_digests)
    check_hexadecimal_digits("revoked_token_digests", digest, kDigestLength);
  auto state = leader.get_shared_state().lock_as_leader();
  wait_for_complete_catalog(state);
  for (const std::string& digest : header.revoked_token_digests) add_revoked_digest(*state, digest);
  for (const BackupToken& token : header.tokens) {
    if (!state->revoked_token_digests.contains(token.sha256) && !state->tokens.contains(token.sha256)) {
      store_token(*state, token.user, token.sha256, token.created_at);
    }
  }
  state.wait_until_durable(state->write_count);
}

RestoreOutcome restore_job(Leader& leader, const BackupJob& job) {
  RestoreOutcome outcome = stage_and_import_job(leader, job);
  if (outcome.status != RestoreStatus::kMissingFiles)
    leader.get_blob_streams().get_sliced_uploads().release_uploads(job.id);
  return outcome;
}

}  // namespace paulimesh
