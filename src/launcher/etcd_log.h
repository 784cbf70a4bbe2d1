#pragma once

// etcd's write-ahead log. The functions that read it also work while etcd runs.

#include <compare>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

namespace paulimesh {

// The last entry of a Raft log. Of two logs, the one with the greater position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const LogPosition&) const = default;

  // Term 1 holds only the initial membership, which every member writes before the first election.
  [[nodiscard]] bool is_empty() const { return term <= 1; }
};

// A raftpb.Entry.
struct RaftEntry {
  bool is_membership_change = false;  // If true, `data` is a raftpb.ConfChange, and otherwise a request.
  std::string data;
};

enum class MembershipChange : uint8_t { kAddVoter, kRemove, kUpdate, kAddLearner };

struct RaftLog {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  LogPosition position{};
  std::map<uint64_t, RaftEntry> entries{};  // By index.
};

// The position is empty if the log is absent or unreadable.
LogPosition read_log_position(const std::filesystem::path& data_directory);

enum class LogDamagePolicy : uint8_t { kEndSegment, kSkipRecords };

// Returns all membership changes, and the other entries after `applied_index`. Only kSkipRecords verifies checksums.
RaftLog read_raft_log(const std::filesystem::path& data_directory, uint64_t applied_index, LogDamagePolicy policy);

// Returns a first segment that starts at the snapshot `snapshot_index`, whose raftpb.ConfState is `membership`. All
// entries are committed, and have the term of the log's position.
std::string encode_log_segment(const RaftLog& log, uint64_t snapshot_index, std::string_view membership);

// Continues `checksum` over `bytes`, as etcd does for its log and snapshots.
uint32_t update_crc32c(uint32_t checksum, std::string_view bytes);

}  // namespace paulimesh
