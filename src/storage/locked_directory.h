#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "net/file_descriptor.h"

namespace paulimesh {

// The path stays valid whatever is mounted, unmounted, moved or deleted.
std::filesystem::path make_descriptor_path(const FileDescriptor& descriptor);

// Copies the complete files of a worker's directory that `destination_path` lacks, durably. Throws std::system_error.
void copy_missing_files(const std::filesystem::path& source_path, const std::filesystem::path& destination_path);

// Creates `path` and its missing ancestors so that they survive a power loss. Throws std::system_error.
void create_synced_directory(const std::filesystem::path& path);

// Makes a file's contents, or a directory's entries, durable. Throws std::system_error.
void sync_path(const std::filesystem::path& path);

// Returns the free space of the descriptor's file system, less a reserve for other programs.
uint64_t get_usable_bytes(int descriptor);

// Returns the number of mounts that contain `canonical_path`, which need not exist. Throws std::system_error.
size_t count_mounts(const std::filesystem::path& canonical_path);

// A directory that is locked against other processes, and whose file system may be unmounted or mounted while it is in
// use. Thread-safe. All methods throw std::system_error.
class LockedDirectory {
 public:
  // Creates `path` if necessary.
  explicit LockedDirectory(const std::filesystem::path& path);
  ~LockedDirectory();
  LockedDirectory(const LockedDirectory&) = delete;
  LockedDirectory& operator=(const LockedDirectory&) = delete;

  // Throws while the file system is unmounted, since the next mount would hide what is written below its mount point.
  // Also throws while an ancestor above the parent is renamed.
  // If the path leads to another directory or to none, that is created and locked. Files that a new mount hides are
  // copied to it.
  const std::filesystem::path& get_checked_path();
  // Repeats the copies of hidden files that have failed, as on a full disk.
  void retry_hidden_files();
  // The files that an earlier process has left uncopied count as one.
  [[nodiscard]] uint64_t get_uncopied_file_count() const { return uncopied_file_count_; }
  [[nodiscard]] std::shared_ptr<const FileDescriptor> get_descriptor() const;

 private:
  struct HiddenDirectory {
    std::shared_ptr<const FileDescriptor> descriptor;
    std::set<std::string> uncopied_names;
  };

  [[nodiscard]] bool is_locked_directory(const std::filesystem::path& path) const;
  void lock_directory();
  void update_uncopied_file_count();

  const std::filesystem::path path_;
  std::atomic<uint64_t> uncopied_file_count_ = 0;
  std::vector<HiddenDirectory> hidden_directories_;  // Needs `change_mutex_`.
  bool has_inherited_marker_ = false;                // Needs `change_mutex_`. An earlier process has left hidden files.
  std::mutex change_mutex_;   // Held while the directory is replaced. A change of the members below needs both mutexes.
  mutable std::mutex mutex_;  // Never held during a system call, which may hang.
  std::shared_ptr<const FileDescriptor> descriptor_;
  std::pair<dev_t, ino_t> identity_;
  std::filesystem::path canonical_path_;
  std::vector<std::string> mount_points_;
};

}  // namespace paulimesh
