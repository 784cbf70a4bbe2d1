#pragma once

// The catalog is the set of records in etcd. This is what the leader knows about its completeness and its tombstones.

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "coordinator/metadata/records.h"

namespace paulimesh {

struct TombstoneIndex {
  std::map<uint64_t, TombstoneRecord> records;              // By number, and so by age.
  std::multiset<std::string> file_names;                    // Those that the records name.
  std::set<std::pair<std::string, uint64_t>> deleted_jobs;  // The job id and number of each job's tombstone.
};

struct CatalogState {
  CatalogVersion durable_version;
  std::deque<uint64_t> pending_write_counts;  // MetadataWrite::catalog_write_count of the changes after that version.
  std::string rollback_message;               // Not empty once a worker has seen a version that this catalog lacks.
  // A worker has compared its version with this leader's catalog, an administrator has accepted the catalog, or this is
  // the cluster's first leader. Otherwise no job is accepted.
  bool is_witnessed = false;
  TombstoneIndex tombstones;
  std::set<uint64_t> adopted_attempt_ids;
  std::set<std::string> jobs_with_unknown_files;

  // The leader then confirms, schedules and deletes nothing.
  [[nodiscard]] bool is_behind() const { return !rollback_message.empty(); }
};

}  // namespace paulimesh
