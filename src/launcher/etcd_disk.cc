#include "launcher/etcd_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <sstream>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"
#include "launcher/files.h"
#include "launcher/protobuf_message.h"

// An etcd member's directory has etcd's `member/`, up to two earlier ones as `replaced-N/`, `joining` while it is a
// learner, `below-mount` once a mount has hidden it, and `identity`, which reveals a file copy. Version 2 of that file
// (0.4.0) has its own inode number and birth time. Version 1, which file systems without birth times still get, has the
// inode number and change time of `identity-anchor`. `bootstrap-nonce` exists until the member first votes; a new
// cluster's token consists of all members' nonces. `machine init` writes `creation-token`: the version 1, the boot id
// and the seconds since boot. `member/linked-db` is a hard link that keeps the database when a snapshot replaces it.
// After a forced start, etcd's cluster id is `0x706d66`, 12 bits that count the forced starts, and 28 random bits.

namespace paulimesh {
namespace {

constexpr std::string_view kAnchorName = "identity-anchor";
constexpr std::string_view kMarkerName = "identity";
constexpr std::string_view kReplacedPrefix = "replaced-";
constexpr size_t kMaxReplacedCount = 2;

std::map<uint64_t, std::filesystem::path> list_replaced_directories(const std::filesystem::path& data_directory) {
  std::map<uint64_t, std::filesystem::path> paths;
  if (!std::filesystem::exists(data_directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    uint64_t number = 0;
    if (!name.starts_with(kReplacedPrefix)) continue;
    std::from_chars(name.data() + kReplacedPrefix.size(), name.data() + name.size(), number);
    if (name == fmt::format("{}{}", kReplacedPrefix, number)) paths[number] = entry.path();
  }
  return paths;
}

MessageFields parse_nested_message(std::string_view bytes, std::initializer_list<size_t> field_numbers) {
  MessageFields fields = parse_message(bytes).value_or(MessageFields{});
  for (const size_t number : field_numbers) fields = parse_message(fields.strings[number]).value_or(MessageFields{});
  return fields;
}

// Before 3.5.20, etcd 3.5 stores a promotion in its snapshots and its log, but not in its database.
void apply_snapshot_promotions(const std::filesystem::path& data_directory, std::map<uint64_t, StoredMember>& members) {
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/snap", missing_directory)) {
    if (entry.path().extension() != ".snap") continue;
    const std::string bytes = read_text_file(entry.path());
    // The fields lead to the metadata, and from there to the raftpb.ConfState.
    visit_fields(parse_nested_message(bytes, {2, 2}).strings[1], [&](uint64_t number, uint64_t id, const auto&) {
      if (number == 1 && members.contains(id)) members[id].is_learner = false;
    });
  }
}

void apply_membership_change(std::string_view data, bool is_in_database, std::map<uint64_t, StoredMember>& members) {
  const MessageFields change = parse_nested_message(data, {});
  const auto type = static_cast<MembershipChange>(change.integers[2]);
  const uint64_t id = change.integers[3];
  if (type == MembershipChange::kAddVoter && members.contains(id)) members[id].is_learner = false;
  if (is_in_database) return;
  if (type == MembershipChange::kRemove) members.erase(id);
  const auto member = parse_stored_member(change.strings[4]);
  // etcd logs the addition of a duplicate URL, and then rejects it.
  if (!member ||
      std::ranges::any_of(members, [&](auto& other) { return other.second.peer_url == member->second.peer_url; }))
    return;
  if (type != MembershipChange::kUpdate) members.insert(*member);
  if (members.contains(id)) members[id].peer_url = member->second.peer_url;
}

// A leader's transaction is conditional on the id of the previous one, which was therefore committed.
void apply_transaction_condition(std::string_view request, StoreHistory& history) {
  visit_fields(parse_nested_message(request, {}).strings[6], [&](uint64_t number, uint64_t, const auto& text) {
    if (number != 1 || !text) return;
    const MessageFields comparison = parse_nested_message(*text, {});
    if (comparison.strings[3] != kTransactionKey || !has_checksum(kTransactionKey, comparison.strings[7])) return;
    const std::optional<TransactionId> id = parse_transaction_id(comparison.strings[7]);
    if (!id) return;
    const StoreHistory candidate{history.store_id, {*id}};
    if (history.last_transactions.empty() || check_inclusion(history, candidate) == Inclusion::kMissing) {
      history = candidate;
    }
  });
}

// The operations on success are the field 2 of a transaction, and a put is the field 2 of an operation.
std::optional<TransactionId> find_transaction_id(std::string_view request) {
  std::optional<TransactionId> id;
  visit_fields(parse_nested_message(request, {}).strings[6], [&](uint64_t number, uint64_t, const auto& text) {
    if (number != 2 || !text) return;
    const MessageFields put = parse_nested_message(*text, {2});
    if (put.strings[1] == kTransactionKey) id = parse_transaction_id(put.strings[2]);
  });
  return id;
}

struct statx read_inode(const std::filesystem::path& path) {
  struct statx inode {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_CTIME | STATX_BTIME, &inode) != 0) return {};
  return inode;
}

bool has_birth_time(const struct statx& inode) { return (inode.stx_mask & STATX_BTIME) != 0; }

std::string format_marker(int version, const struct statx& inode) {
  const statx_timestamp& time = version == 1 ? inode.stx_ctime : inode.stx_btime;
  return fmt::format("{} {} {}.{}\n", version, inode.stx_ino, time.tv_sec, time.tv_nsec);
}

// A marker of version 1 has the inode number and change time of a second file. `chown` changes that time, but a copy is
// also born after it.
bool matches_anchor(const std::string& marker, const struct statx& anchor) {
  int version = 0;
  uint64_t inode_number = 0;
  std::pair<int64_t, uint32_t> change_time;
  char separator = 0;
  std::istringstream(marker) >> version >> inode_number >> change_time.first >> separator >> change_time.second;
  return marker == format_marker(1, anchor) ||
         (version == 1 && inode_number == anchor.stx_ino && has_birth_time(anchor) &&
          std::pair<int64_t, uint32_t>(anchor.stx_btime.tv_sec, anchor.stx_btime.tv_nsec) <= change_time);
}

}  // namespace

std::set<uint64_t> EtcdDiskContents::list_voter_ids() const {
  std::set<uint64_t> ids;
  for (const auto& [id, member] : members) {
    if (!member.is_learner) ids.insert(id);
  }
  return ids;
}

EtcdDiskContents read_disk_contents(const std::filesystem::path& data_directory) {
  EtcdDiskContents contents;
  const DatabaseSummary& database = contents.database = read_database_summary(get_database_path(data_directory));
  const RaftLog log = read_raft_log(data_directory, database.applied_index, LogDamagePolicy::kEndSegment);
  contents.member_id = log.member_id;
  contents.cluster_id = log.cluster_id;
  contents.position = log.position;
  // No checksum covers the index. etcd would skip all entries up to it, and still vote and serve reads.
  if (!database.damage && !log.position.is_empty() && database.applied_index > log.position.index) {
    contents.database.damage =
        fmt::format("the applied index {} exceeds the log's last index {}", database.applied_index, log.position.index);
  }
  contents.committed_history = database.history;
  contents.members = database.members;
  apply_snapshot_promotions(data_directory, contents.members);
  for (const auto& [index, entry] : log.entries) {
    if (entry.is_membership_change) {
      apply_membership_change(entry.data, index <= database.applied_index, contents.members);
    } else {
      apply_transaction_condition(entry.data, contents.committed_history);
      if (auto id = find_transaction_id(entry.data)) contents.pending_transaction = std::move(id);
    }
  }
  // etcd 3.4 stores the member of a rebuilt cluster, which has the cluster's id, only after its first election.
  if (contents.members.empty() && log.member_id != 0 && log.member_id == log.cluster_id) {
    contents.members.try_emplace(log.member_id);
  }
  contents.has_data = !log.position.is_empty() || database.revision > 0 ||
                      (database.damage && std::filesystem::exists(get_database_path(data_directory))) ||
                      !list_replaced_directories(data_directory).empty();
  return contents;
}

std::map<std::string, std::string> read_latest_records(const std::filesystem::path& data_directory,
                                                       const std::vector<std::string_view>& prefixes) {
  const auto is_selected = [&](std::string_view key) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return key.starts_with(prefix); });
  };
  const std::filesystem::path database_path = get_database_path(data_directory);
  const uint64_t applied_index = read_database_summary(database_path).applied_index;
  std::map<std::string, std::string> records = read_stored_values(database_path, is_selected);
  // A put is the field 2 of an operation, and a deletion its field 3.
  const auto apply_operation = [&](uint64_t number, uint64_t, const std::optional<std::string_view>& text) {
    if (number != 2 || !text) return;
    const MessageFields put = parse_nested_message(*text, {2});
    if (is_selected(put.strings[1])) records[std::string(put.strings[1])] = put.strings[2];
    records.erase(std::string(parse_nested_message(*text, {3}).strings[1]));
  };
  for (const auto& [index, entry] :
       read_raft_log(data_directory, applied_index, LogDamagePolicy::kEndSegment).entries) {
    if (!entry.is_membership_change) visit_fields(parse_nested_message(entry.data, {}).strings[6], apply_operation);
  }
  return records;
}

bool has_applied_snapshot(const std::filesystem::path& data_directory) {
  std::set<std::filesystem::path> extensions;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/snap", missing_directory)) {
    extensions.insert(entry.path().extension());
  }
  return extensions.contains(".snap") && !extensions.contains(".db");
}

std::filesystem::path set_member_data_aside(const std::filesystem::path& data_directory) {
  std::map<uint64_t, std::filesystem::path> paths = list_replaced_directories(data_directory);
  const uint64_t number = paths.empty() ? 1 : paths.rbegin()->first + 1;
  std::filesystem::path path = data_directory / fmt::format("{}{}", kReplacedPrefix, number);
  std::filesystem::rename(data_directory / "member", path);
  sync_path(data_directory);
  // etcd preallocates its next segment under one of these names.
  for (const char* name : {"wal/0.tmp", "wal/1.tmp"}) std::filesystem::remove(path / name);
  for (; paths.size() >= kMaxReplacedCount; paths.erase(paths.begin()))
    std::filesystem::remove_all(paths.begin()->second);
  return path;
}

void write_identity_marker(const std::filesystem::path& data_directory) {
  const std::filesystem::path marker_path = data_directory / kMarkerName;
  const std::filesystem::path new_path = marker_path.string() + ".new";
  write_private_file(new_path, "");
  if (const struct statx inode = read_inode(new_path); has_birth_time(inode)) {
    overwrite_file(new_path, format_marker(2, inode));
    std::filesystem::rename(new_path, marker_path);
    sync_path(data_directory);
  } else if (!has_valid_identity_marker(data_directory)) {  // Two files cannot be replaced atomically.
    std::filesystem::rename(new_path, data_directory / kAnchorName);
    write_private_file(marker_path, format_marker(1, read_inode(data_directory / kAnchorName)));
  }
}

void remove_identity_marker(const std::filesystem::path& data_directory) {
  std::error_code unwritable_directory;
  if (std::filesystem::remove(data_directory / kMarkerName, unwritable_directory)) sync_path(data_directory);
}

bool has_valid_identity_marker(const std::filesystem::path& data_directory) {
  const std::filesystem::path marker_path = data_directory / kMarkerName;
  if (!std::filesystem::exists(marker_path)) return false;
  const std::string marker = read_text_file(marker_path);
  return marker == format_marker(2, read_inode(marker_path)) ||
         matches_anchor(marker, read_inode(data_directory / kAnchorName));
}

}  // namespace paulimesh
