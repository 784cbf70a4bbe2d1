#pragma once

// Copies a running cluster's jobs to a directory, and back into a cluster; see docs/backup.md.
// The functions throw ApiError, InvalidInput and std::system_error.

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "client/cluster_client.h"

namespace paulimesh {

struct BackupSummary {
  double created_at = 0;
  uint64_t job_count = 0;
  uint64_t file_count = 0;
  uint64_t file_bytes = 0;
  uint64_t transferred_bytes = 0;       // Of the files; each copy counts.
  std::vector<std::string> job_errors;  // Those that have not stopped the command.
  // Only a restore sets these.
  uint64_t present_job_count = 0;
  std::vector<std::string> conflicting_job_ids;
};

// Replaces the backup in `directory` once the new one is complete, and reuses its intact files.
BackupSummary write_backup(ClusterClient& client, const std::filesystem::path& directory,
                           const std::set<std::string>& excluded_job_ids);
// Reads the whole backup, and throws InvalidInput if it is damaged or incomplete.
BackupSummary verify_backup(const std::filesystem::path& directory, const std::set<std::string>& excluded_job_ids);
// Verifies the backup, and then adds its tokens and the jobs that the cluster lacks.
BackupSummary restore_backup(ClusterClient& client, const std::filesystem::path& directory,
                             const std::set<std::string>& excluded_job_ids);

}  // namespace paulimesh
