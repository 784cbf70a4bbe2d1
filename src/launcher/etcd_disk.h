#pragma once

// The data directory of an etcd member.

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "launcher/etcd_database.h"
#include "launcher/etcd_log.h"

namespace paulimesh {

struct EtcdDiskContents {
  bool has_data = false;  // Also if it is unreadable or was set aside.
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  LogPosition position;
  DatabaseSummary database;
  // These two include the entries of the log that the database lacks.
  StoreHistory committed_history;
  std::map<uint64_t, StoredMember> members;
  // The last transaction that only the log has. It may or may not have been committed.
  std::optional<TransactionId> pending_transaction;

  [[nodiscard]] std::set<uint64_t> list_voter_ids() const;
};

EtcdDiskContents read_disk_contents(const std::filesystem::path& data_directory);

// Returns the records whose keys start with one of `prefixes`, with the writes that only the log has, committed or not.
std::map<std::string, std::string> read_latest_records(const std::filesystem::path& data_directory,
                                                       const std::vector<std::string_view>& prefixes);

// Returns whether there is a snapshot, and none that has been received but has not replaced the database.
bool has_applied_snapshot(const std::filesystem::path& data_directory);

// Renames `member/` to `replaced-N/`, and deletes all but the two latest of those. Returns the new path.
std::filesystem::path set_member_data_aside(const std::filesystem::path& data_directory);

// Replaces the marker by a file that records its own inode number and birth time, which no file copy preserves. An
// earlier marker that is copied over it is invalid too.
void write_identity_marker(const std::filesystem::path& data_directory);

// Does nothing if there is no marker or the directory is not writable, in which case no member can start from it.
void remove_identity_marker(const std::filesystem::path& data_directory);

// Returns false if the directory has no marker or was restored from a file copy.
bool has_valid_identity_marker(const std::filesystem::path& data_directory);

}  // namespace paulimesh
