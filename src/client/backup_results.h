#pragma once

// Tells from two backups of a job whether the cluster has given up a result or an operator that it had lost.

#include <cstdint>
#include <map>

#include "protocol/backup_protocol.h"

namespace paulimesh {

struct BackupResult {
  bool has_succeeded = false;
  size_t operator_count = 0;
};

struct BackupResults {
  uint64_t first_revision = 0;                   // Tells the job from a deleted one with the same id.
  uint64_t revision = 0;                         // The job's present one.
  std::map<uint64_t, BackupResult> by_revision;  // The job's result and its previous results.
};

BackupResults list_backup_results(const BackupJob& job);
// A job retains each result and its operators until it succeeds, so only `resume` after a loss removes one earlier.
// Returns whether `current` lacks such a part of `stored`, and has not computed a replacement.
bool has_dropped_result(const BackupResults& stored, const BackupResults& current);

}  // namespace paulimesh
