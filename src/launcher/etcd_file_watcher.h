#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "logging/mutex.h"
#include "net/file_descriptor.h"

namespace paulimesh {

// Opens the directory `member` on which the etcd process `pid` runs, even if that was moved, deleted or hidden by a
// mount.
std::optional<FileDescriptor> open_member_directory(pid_t pid);

// Keeps the log, the snapshots and the database of a running etcd member open. etcd goes on with files that have been
// deleted or moved, and a move to another file system deletes writes that its copy lacks. Thread-safe.
class EtcdFileWatcher {
 public:
  // The files need not exist yet. Does nothing until release_files if it has been called before.
  void watch_directory(const std::filesystem::path& data_directory);

  // Opens the files that etcd has added. Returns false from the time that the log or the database has been deleted or
  // moved, until release_files. A change of mounts does not count, since MountWatcher follows those.
  // Throws std::system_error.
  bool check_links();

  // Fills `directory`/member with symbolic links to the open files, which are valid in this process until
  // release_files.
  void create_file_links(const std::filesystem::path& directory);

  // Makes `directory`/member hold hard links to the open files, and no others. The database gets its link last, so it
  // marks a complete set. Adds the directories that need a sync to `changed_directories`. Throws std::system_error.
  void update_hard_links(const std::filesystem::path& directory, std::set<std::filesystem::path>& changed_directories);

  void release_files();

 private:
  using Clock = std::chrono::steady_clock;

  struct OpenFile {
    FileDescriptor descriptor;
    Clock::time_point listing_time;
  };

  [[nodiscard]] bool update_files() PAULIMESH_REQUIRES(mutex_);
  [[nodiscard]] bool is_directory_moved() const PAULIMESH_REQUIRES(mutex_);

  Mutex mutex_;
  std::filesystem::path member_path_ PAULIMESH_GUARDED_BY(mutex_);
  std::optional<FileDescriptor> member_descriptor_ PAULIMESH_GUARDED_BY(mutex_);
  std::filesystem::path resolved_member_path_ PAULIMESH_GUARDED_BY(mutex_);
  // By path below `member_path_`. The last one is the latest segment of the log.
  std::map<std::filesystem::path, OpenFile> files_ PAULIMESH_GUARDED_BY(mutex_);
  bool is_unlinked_ PAULIMESH_GUARDED_BY(mutex_) = false;
};

}  // namespace paulimesh
