#pragma once

// The requests of `paulimesh backup`. They report only what is durable, keep nothing from deletion, and throw
// RequestError.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/runtime/leader.h"
#include "protocol/backup_protocol.h"

namespace paulimesh {

// A job's records at one instant.
struct JobSnapshot {
  JobRecord record;
  std::vector<CheckpointRecord> manifests;

  // The blobs, in etcd or not, and the manifests' files. A name may occur twice.
  std::vector<FileReference*> list_references();
};

// A backup has, and a restore accepts, only such manifests.
bool is_manifest_of_job(const JobRecord& record, const CheckpointRecord& manifest);

// Waits until the state has all jobs and the workers have reported their files. Releases the lock meanwhile.
void wait_for_complete_catalog(SharedState::Lock& state);

BackupListing list_backup_contents(Leader& leader);
// Returns nothing if the job has been deleted.
std::optional<BackupJob> read_backup_job(Leader& leader, const std::string& job_id);
// Returns the slice that starts at `offset`. The error is kConflict if the file's job no longer refers to the file.
std::string read_backup_slice(Leader& leader, const std::string& file_name, uint64_t offset);

}  // namespace paulimesh
