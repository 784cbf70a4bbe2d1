#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/file_descriptor.h"

namespace paulimesh {

// Exists in a worker's directory from its first start. The worker never deletes it.
inline constexpr const char* kDiskIdName = "_disk-id";

// Keeps the latest files of a worker's directory open. A move to another file system copies the directory and then
// deletes it, including the files that were written in between. Those can then be written again from their descriptors.
// Thread-safe.
class RecentFiles {
 public:
  RecentFiles();

  // Closes the oldest file if there are too many. A file that cannot be opened is not kept.
  void add_file(const std::filesystem::path& path);
  void remove_file(const std::string& name);

  // Returns whether another process has deleted one of the files from a worker's directory.
  bool has_deleted_file();
  // Restores the deleted files if kDiskIdName has been deleted too. Closes those that were moved or deleted
  // singly.
  void restore_deleted_files(const std::filesystem::path& directory);

 private:
  using Clock = std::chrono::steady_clock;

  struct OpenFile {
    std::string name;
    FileDescriptor descriptor;
    std::optional<Clock::time_point> deletion_time{};  // Needs `restore_mutex_`.
  };

  // Weak pointers, since an open file keeps its disk space after remove_file.
  std::vector<std::weak_ptr<OpenFile>> list_open_files();
  // Returns whether `file` has to stay open.
  bool restore_file(OpenFile& file, const std::filesystem::path& directory, bool is_directory_deleted);

  size_t max_file_count_;
  std::mutex restore_mutex_;
  std::optional<FileDescriptor> disk_id_file_;  // Needs `restore_mutex_`.
  std::atomic<bool> has_seen_disk_id_ = false;  // The directory of a backup has none.
  std::mutex mutex_;                            // Never held during a system call, which may hang.
  std::list<std::shared_ptr<OpenFile>> files_;  // The oldest is first.
};

}  // namespace paulimesh
