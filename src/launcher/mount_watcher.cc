#include "launcher/mount_watcher.h"

#include <fcntl.h>

#include <fstream>
#include <string>
#include <system_error>

#include <fmt/format.h>

#include "storage/locked_directory.h"
#include "storage/system_call.h"

// What follows if the data directory of a running machine changes; docs/operations.md has the remedies.
//
// - It is moved or deleted: The etcd member stops, and no job is confirmed into its files. It rejoins if the others
//   have a quorum; otherwise the supervisor restores the files at their path, and waits.
// - Its mount is lost: No daemon restarts, and `machine start` and `machine stop` fail.
// - It is mounted late: The hidden files of workers are copied, and so is the etcd data if it has all the mounted
//   data's writes (`etcd_data_copied`). If each has writes of its own, the other stays hidden (`etcd_data_hidden`). No
//   member starts later in a directory that a mount has hidden.
//
// A move to another file system copies first, and deletes later. Only open descriptors save the writes of that
// interval; see etcd_file_watcher.h, deleted_etcd_files.h and storage/recent_files.h.

namespace paulimesh {

bool is_mount_attached(const FileDescriptor& descriptor) {
  std::ifstream information(fmt::format("/proc/self/fdinfo/{}", descriptor.get_value()));
  std::string mount_id;
  for (std::string word; information >> word;) {
    if (word == "mnt_id:") information >> mount_id;
  }
  const std::filesystem::path table_path = "/proc/self/mountinfo";
  std::ifstream table(table_path);
  check_result(information.is_open() && table.is_open() ? 0 : -1, "open", table_path);
  for (std::string line; std::getline(table, line);) {
    if (line.starts_with(mount_id + " ")) return true;
  }
  return false;
}

MountWatcher::MountWatcher(std::filesystem::path path) : path_(std::move(path)) {
  create_synced_directory(path_);
  std::error_code error;  // A path into another mount namespace has no canonical form.
  canonical_path_ = std::filesystem::canonical(path_, error);
  // Precedes the open, so that a mount in between counts as a new one.
  mount_count_ = count_mounts(canonical_path_);
  descriptor_ = FileDescriptor(check_result(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open", path_));
  was_attached_ = is_mount_attached(descriptor_);
}

void MountWatcher::adopt_hidden_directory(pid_t pid, const std::filesystem::path& subdirectory) {
  std::error_code error;  // The process may close a file, or exit.
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error); entry != end;
       entry.increment(error)) {
    if (std::filesystem::read_symlink(entry->path(), error) != canonical_path_ / subdirectory) continue;
    const std::filesystem::path directory =
        entry->path() / canonical_path_.lexically_relative(canonical_path_ / subdirectory);
    if (std::filesystem::equivalent(directory, path_, error) || error) return;
    descriptor_ =
        FileDescriptor(check_result(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open", path_));
    mount_count_ = count_mounts(canonical_path_) - 1;
    return;
  }
}

bool MountWatcher::is_current() const {
  std::error_code error;
  return std::filesystem::equivalent(path_, make_descriptor_path(descriptor_), error);
}

bool MountWatcher::is_replaced() const {
  return !has_lost_mount_ && !is_current() && count_mounts(canonical_path_) == mount_count_;
}

std::optional<std::filesystem::path> MountWatcher::find_hidden_path() {
  if (is_current()) {
    has_lost_mount_ = false;
    return std::nullopt;
  }
  // An unmount and a mount between two calls leave the count as it was.
  has_lost_mount_ |= was_attached_ && !is_mount_attached(descriptor_);
  const size_t mount_count = count_mounts(canonical_path_);
  has_lost_mount_ |= mount_count < mount_count_;
  const bool has_new_mount = has_lost_mount_ ? mount_count >= mount_count_ : mount_count > mount_count_;
  // The mount may have returned since the first check.
  return has_new_mount && !is_current() ? std::optional(make_descriptor_path(descriptor_)) : std::nullopt;
}

}  // namespace paulimesh
