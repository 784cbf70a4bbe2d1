#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <optional>

#include "net/file_descriptor.h"

namespace paulimesh {

// Returns a mount point that `fstab_path` lists at or above `directory`, and below its present mount, if there is one.
std::optional<std::filesystem::path> find_pending_mount_point(
    const std::filesystem::path& directory, const std::filesystem::path& fstab_path = "/etc/fstab",
    const std::filesystem::path& mount_table_path = "/proc/self/mounts");

// Keeps a directory open, so that it stays readable after a mount has hidden it. Methods throw std::system_error.
class MountWatcher {
 public:
  // Creates `path` if necessary.
  explicit MountWatcher(std::filesystem::path path);

  // If a mount hides the directory whose `subdirectory` the process `pid` has open, watches that one instead.
  void adopt_hidden_directory(pid_t pid, const std::filesystem::path& subdirectory);

  // Returns whether the path has ceased to lead to the open directory without any change of mounts.
  [[nodiscard]] bool is_replaced() const;
  // Returns a path of the open directory if a new mount has taken its own.
  std::optional<std::filesystem::path> find_hidden_path();

 private:
  [[nodiscard]] bool is_current() const;
  [[nodiscard]] std::filesystem::path get_descriptor_path() const;

  std::filesystem::path path_;
  std::filesystem::path canonical_path_;
  FileDescriptor descriptor_;
  size_t mount_count_ = 0;
  bool has_lost_mount_ = false;
  bool was_attached_ = false;  // The directory was on a mount of this namespace.
};

}  // namespace paulimesh
