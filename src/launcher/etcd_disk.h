#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace paulimesh {

// The last entry of a Raft log. Of two logs, the one with the greater position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const LogPosition&) const = default;

  // Term 1 holds only the initial membership, which every member writes before the first election.
  [[nodiscard]] bool is_empty() const { return term <= 1; }
};

// Reads the position from the write-ahead log in an etcd data directory, also while etcd runs.
LogPosition read_log_position(const std::filesystem::path& data_directory);

// Records the inode number and change time of a new anchor file, which no file copy preserves.
void write_identity_marker(const std::filesystem::path& data_directory);

// Returns false if the directory has no marker or was restored from a file copy.
bool has_valid_identity_marker(const std::filesystem::path& data_directory);

}  // namespace paulimesh
