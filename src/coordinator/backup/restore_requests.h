#pragma once

// The requests of `paulimesh restore`. Each may be repeated. They throw RequestError and InvalidInput.

#include <cstdint>
#include <string>
#include <vector>

#include "coordinator/runtime/leader.h"
#include "protocol/backup_protocol.h"

namespace paulimesh {

enum class RestoreStatus : uint8_t {
  kRestored,
  kPresent,       // The cluster has this job, which stays as it is.
  kConflicting,   // The cluster has another job with this id, which stays as it is.
  kMissingFiles,  // Nothing is stored until those files have been sent to SlicedUploads.
};

struct RestoreOutcome {
  RestoreStatus status = RestoreStatus::kRestored;
  std::vector<std::string> missing_file_names{};
};

// Adds the tokens that the cluster has not revoked, and revokes those that the backup lists as revoked.
void restore_tokens(Leader& leader, const BackupHeader& header);
// The job appears whole or not at all, with its id, owner and position in the listing.
RestoreOutcome restore_job(Leader& leader, const BackupJob& job);
// Throws InvalidInput unless `job_id` has the form of the ids that the leader creates.
void check_job_id_format(const std::string& job_id);

}  // namespace paulimesh
