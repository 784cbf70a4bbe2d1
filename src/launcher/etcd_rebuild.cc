#include "launcher/etcd_rebuild.h"

#include <algorithm>
#include <functional>

#include <fmt/format.h>

#include "coordinator/metadata/records.h"
#include "launcher/etcd_disk.h"
#include "launcher/files.h"
#include "launcher/protobuf_message.h"
#include "logging/log.h"
#include "storage/file_copy.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

constexpr const char* kRebuiltName = "rebuilt";

// A crash can leave a snapshot that was received, but has not replaced the database yet.
std::pair<std::filesystem::path, DatabaseSummary> find_latest_database(const std::filesystem::path& data_directory) {
  std::pair latest(get_database_path(data_directory), read_database_summary(get_database_path(data_directory)));
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(latest.first.parent_path(), missing_directory)) {
    if (!entry.path().string().ends_with(".snap.db")) continue;
    DatabaseSummary summary = read_database_summary(entry.path());
    if (summary.is_complete && summary.applied_index > latest.second.applied_index)
      latest = {entry, std::move(summary)};
  }
  return latest;
}

// The fields 3 to 11 of an InternalRaftRequest concern keys, leases and alarms. The others concern the members.
bool is_store_request(const RaftEntry& entry) {
  const std::optional<MessageFields> request = parse_message(entry.data);
  return !entry.is_membership_change && request && request->strings[2].empty() &&
         std::any_of(request->strings.begin() + 3, request->strings.end(), [](auto field) { return !field.empty(); });
}

RaftEntry make_membership_change(MembershipChange type, uint64_t member_id, const std::string& context) {
  return {true, encode_field(2, static_cast<uint64_t>(type)) + encode_field(3, member_id) + encode_field(4, context)};
}

// An InternalRaftRequest with an id, a DeleteRangeRequest and a header.
RaftEntry make_key_deletion(std::string_view key) {
  return {false, encode_field(1, 1) + encode_field(5, encode_field(1, key)) + encode_field(100, encode_field(1, 1))};
}

void add_store_node(nlohmann::json& root, const std::filesystem::path& path, const std::string& value = "") {
  nlohmann::json* node = &root;
  std::filesystem::path node_path = "/";
  for (const std::filesystem::path& name : path.relative_path()) {
    node = &(*node)["Children"][name.string()];
    (*node)["Path"] = (node_path /= name).string();
  }
  if (value.empty()) {
    (*node)["Children"] = nlohmann::json::object();
  } else {
    (*node)["Value"] = value;
  }
}

// A snapshot's data is etcd's store of version 2, which holds the members. It lists the previous ones until the log
// removes them, which also removes them from the database. They get `peer_url`, so that they are not dialed.
std::string encode_member_store(const DatabaseSummary& database, const std::string& peer_url) {
  nlohmann::json root = {{"Path", "/"}};
  add_store_node(root, "/1");
  if (!database.cluster_version.empty()) add_store_node(root, "/0/version", database.cluster_version);
  for (const auto& [id, member] : database.members) {
    const std::filesystem::path path = fmt::format("/0/members/{:x}", id);
    add_store_node(root, path / "raftAttributes", nlohmann::json{{"peerURLs", {peer_url}}}.dump());
    add_store_node(root, path / "attributes", nlohmann::json{{"name", member.name}}.dump());
  }
  return nlohmann::json{{"Root", root}, {"CurrentIndex", 0}, {"CurrentVersion", 2}}.dump();
}

std::filesystem::path get_database_link_path(const std::filesystem::path& data_directory) {
  return data_directory / "member/linked-db";
}

// Replaces `member/` by the directory that `write_files` fills. Returns the new path of the previous one, if any.
std::filesystem::path replace_member_data(const std::filesystem::path& data_directory,
                                          const std::function<void(const std::filesystem::path&)>& write_files) {
  const std::filesystem::path directory = data_directory / "rebuilt.tmp";
  std::filesystem::remove_all(directory);
  std::filesystem::remove_all(data_directory / kRebuiltName);
  try {
    write_files(directory);
  } catch (const std::system_error&) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);  // It may have filled the disk.
    throw;
  }
  sync_path(directory / "snap/db");
  sync_path(directory / "snap");
  sync_path(directory);
  std::filesystem::rename(directory, data_directory / kRebuiltName);
  std::filesystem::path previous_path;
  if (std::filesystem::exists(data_directory / "member")) previous_path = set_member_data_aside(data_directory);
  finish_rebuild(data_directory);
  return previous_path;
}

}  // namespace

void rebuild_as_only_member(const std::filesystem::path& data_directory, const std::string& name,
                            const std::string& peer_url, RebuildCause cause) {
  auto [database_path, database] = find_latest_database(data_directory);
  if (!database.is_complete || database.applied_index == 0) {
    throw std::runtime_error(fmt::format("{} cannot start a new cluster: {}", database_path.string(),
                                         database.damage.value_or("it has no records")));
  }
  const uint64_t snapshot_index = database.applied_index;
  const RaftLog previous_log = read_raft_log(data_directory, snapshot_index, LogDamagePolicy::kSkipRecords);
  // With a new member id, a removal that was meant for the previous cluster cannot hit the only voter of this one.
  const uint64_t cluster_id = make_rebuilt_cluster_id(previous_log.cluster_id, cause);
  RaftLog log{.member_id = cluster_id,
              .cluster_id = cluster_id,
              .position = {std::max<uint64_t>(previous_log.position.term, 1) + 1, snapshot_index}};
  database.members[log.member_id].name = name;

  const auto append_entry = [&](RaftEntry entry) { log.entries[++log.position.index] = std::move(entry); };
  for (const auto& [id, member] : database.members) {
    if (id != log.member_id) append_entry(make_membership_change(MembershipChange::kRemove, id, ""));
  }
  const nlohmann::json own_member = {{"id", log.member_id}, {"peerURLs", {peer_url}}};
  // This matters to the versions that read the members from the database. The others have it from the snapshot.
  append_entry(make_membership_change(MembershipChange::kAddVoter, log.member_id, own_member.dump()));
  uint64_t index = snapshot_index + 1;
  for (; previous_log.entries.contains(index); ++index) {
    if (is_store_request(previous_log.entries.at(index))) append_entry(previous_log.entries.at(index));
  }
  append_entry(make_key_deletion(kLeaderKey));  // Its URL may be that of a cluster which still runs on other hosts.
  if (index <= previous_log.position.index) {
    log_warning("etcd_log_damaged", {{"name", name}, {"index", index}, {"last_index", previous_log.position.index}});
  }

  const std::string membership = encode_field(1, log.member_id);
  const std::string snapshot = encode_field(1, encode_member_store(database, peer_url)) +
                               encode_field(2, encode_field(1, membership) + encode_field(2, snapshot_index) +
                                                   encode_field(3, log.position.term));
  const std::filesystem::path source_path = database_path;
  const std::filesystem::path previous_path =
      replace_member_data(data_directory, [&](const std::filesystem::path& directory) {
        write_private_file(directory / fmt::format("snap/{:016x}-{:016x}.snap", log.position.term, snapshot_index),
                           encode_field(1, update_crc32c(0, snapshot)) + encode_field(2, snapshot));
        write_private_file(directory / fmt::format("wal/{0:016x}-{0:016x}.wal", 0),
                           encode_log_segment(log, snapshot_index, membership));
        copy_whole_file(source_path, directory / "snap/db");
      });
  log_event("etcd_cluster_rebuilt", {{"name", name}, {"previous_data", previous_path}});
}

bool has_outdated_database_link(const std::filesystem::path& data_directory) {
  const std::filesystem::path link_path = get_database_link_path(data_directory);
  std::error_code error;
  return std::filesystem::exists(link_path, error) &&
         !std::filesystem::equivalent(link_path, get_database_path(data_directory), error);
}

bool update_database_link(const std::filesystem::path& data_directory) {
  const std::filesystem::path database_path = get_database_path(data_directory);
  const std::filesystem::path link_path = get_database_link_path(data_directory);
  std::error_code error;  // A file may be absent, and a file system may have no hard links.
  if (std::filesystem::equivalent(link_path, database_path, error)) return true;
  if (std::filesystem::exists(link_path, error)) {
    const DatabaseSummary linked = read_database_summary(link_path);
    const DatabaseSummary current = read_database_summary(database_path);
    if (!current.is_complete) return true;
    // A snapshot raises the index, but etcd 3.5 also writes the new index to the previous database when it closes that.
    const bool is_earlier_copy =
        current.applied_index <= linked.applied_index && !have_diverged(current.history, linked.history);
    if (!is_earlier_copy && !linked.history.last_transactions.empty() &&
        check_inclusion(current.history, linked.history) == Inclusion::kMissing) {
      return false;
    }
    std::filesystem::remove(link_path, error);
  }
  std::filesystem::create_hard_link(database_path, link_path, error);
  return true;
}

void restore_linked_database(const std::filesystem::path& data_directory) {
  const std::filesystem::path previous_path =
      replace_member_data(data_directory, [&](const std::filesystem::path& directory) {
        std::filesystem::create_directories(directory / "snap");
        copy_whole_file(get_database_link_path(data_directory), directory / "snap/db");
      });
  log_warning("etcd_database_restored", {{"path", data_directory}, {"previous_data", previous_path}});
}

void copy_member_data(const std::filesystem::path& source_directory, const std::filesystem::path& data_directory) {
  create_synced_directory(data_directory);
  const std::filesystem::path previous_path =
      replace_member_data(data_directory, [&](const std::filesystem::path& directory) {
        copy_whole_directory(source_directory / "member", directory);
        for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) sync_path(entry.path());
        remove_identity_marker(data_directory);
      });
  // Only one of the two disks may start without the other members' consent.
  if (has_valid_identity_marker(source_directory)) {
    remove_identity_marker(source_directory);
    write_identity_marker(data_directory);
  }
  log_warning("etcd_data_copied", {{"path", data_directory}, {"previous_data", previous_path}});
}

void finish_rebuild(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = data_directory / kRebuiltName;
  if (!std::filesystem::exists(directory)) return;
  if (std::filesystem::exists(data_directory / "member")) {
    std::filesystem::remove_all(directory);
  } else {
    std::filesystem::rename(directory, data_directory / "member");
  }
  sync_path(data_directory);
}

}  // namespace paulimesh
