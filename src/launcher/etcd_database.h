#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/metadata/etcd_client.h"
#include "coordinator/metadata/transaction_history.h"

namespace paulimesh {

struct StoredMember {
  std::string name;
  std::string peer_url;
  bool is_learner = false;
};

// What could be read of a database.
struct DatabaseSummary {
  bool is_complete = false;  // All pages were readable.
  // The first damage to a page, or to any revision of a record. etcd itself would serve a damaged record, and copy it
  // to the members that join.
  std::optional<std::string> damage;
  uint64_t applied_index = 0;  // Of the Raft log.
  int64_t revision = 0;
  StoreHistory history;
  std::map<uint64_t, StoredMember> members;  // By id.
  std::string cluster_version;
};

std::filesystem::path get_database_path(const std::filesystem::path& data_directory);

DatabaseSummary read_database_summary(const std::filesystem::path& database_path);

// Visits the intact revisions of all records, as far as the database is readable.
void visit_stored_entries(const std::filesystem::path& database_path,
                          const std::function<void(const EtcdEntry&)>& visit_entry);

// Returns the present value of each key that `is_selected`, as far as the database is readable.
std::map<std::string, std::string> read_stored_values(const std::filesystem::path& database_path,
                                                      const std::function<bool(std::string_view)>& is_selected);

// Parses etcd's JSON form of a member. Returns no value if it is damaged.
std::optional<std::pair<uint64_t, StoredMember>> parse_stored_member(std::string_view text);

}  // namespace paulimesh
