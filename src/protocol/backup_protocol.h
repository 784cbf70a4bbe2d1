#pragma once

// What `paulimesh backup` and `paulimesh restore` exchange with the leader; see docs/backup.md.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "protocol/control_messages.h"
#include "protocol/file_reference.h"

namespace paulimesh {

inline constexpr const char* kBackupPath = "/v1/backup";
// The bytes of a file that one request transfers, apart from its last record.
inline constexpr uint64_t kBackupSliceBytes = uint64_t{8} << 20;
inline constexpr uint64_t kMaxBackupJobBytes = uint64_t{256} << 20;

struct BackupToken {
  std::string user;
  std::string sha256;
  double created_at = 0;
};

// The part of a backup that belongs to no job.
struct BackupHeader {
  std::string store_id;
  uint32_t record_version = 0;
  CatalogVersion catalog_version;  // The backup has all changes up to this one.
  double created_at = 0;
  std::vector<BackupToken> tokens;
  std::vector<std::string> revoked_token_digests;
};

struct BackupListing {
  BackupHeader header;
  std::vector<std::string> job_ids;  // Oldest first.
  // By leader term: the highest CatalogVersion::write_count that the cluster has. It omits the oldest terms.
  std::map<uint64_t, uint64_t> write_counts;
};

struct BackupJob {
  std::string id;
  // Both as in etcd. Only the leader decodes them.
  std::string record;
  std::vector<std::string> manifests;
  std::map<std::string, std::string> inline_blobs;  // By name, in Base64.
  std::vector<FileReference> files;                 // Each worker's file that those records name, once.
  uint32_t copy_count = 2;
};

PAULIMESH_JSON_FIELDS(BackupToken, user, sha256, created_at)
PAULIMESH_JSON_FIELDS(BackupHeader, store_id, record_version, catalog_version, created_at, tokens,
                      revoked_token_digests)
PAULIMESH_JSON_FIELDS(BackupListing, header, job_ids, write_counts)
PAULIMESH_JSON_FIELDS(BackupJob, id, record, manifests, inline_blobs, files, copy_count)

// A slice is a sequence of a file's records, each after its size in 8 bytes.
void append_slice_record(std::string& slice, std::string_view record);
// The records point into `slice`. Throws InvalidInput.
std::vector<std::string_view> split_slice(std::string_view slice);

}  // namespace paulimesh
