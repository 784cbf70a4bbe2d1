#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <optional>

#include "net/file_descriptor.h"

namespace paulimesh {

// Returns whether the descriptor's mount is in this process's mount namespace, which `umount -l` ends.
bool is_mount_attached(const FileDescriptor& descriptor);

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

  std::filesystem::path path_;
  std::filesystem::path canonical_path_;
  FileDescriptor descriptor_;
  size_t mount_count_ = 0;
  bool has_lost_mount_ = false;
  bool was_attached_ = false;  // The directory was on a mount of this namespace.
};

}  // namespace paulimesh
