#include "launcher/mount_watcher.h"

#include <fcntl.h>

#include <system_error>

#include <fmt/format.h>

#include "storage/locked_directory.h"
#include "storage/system_call.h"

namespace paulimesh {

MountWatcher::MountWatcher(std::filesystem::path path) : path_(std::move(path)) {
  create_synced_directory(path_);
  std::error_code error;  // A path into another mount namespace has no canonical form.
  canonical_path_ = std::filesystem::canonical(path_, error);
  // Precedes the open, so that a mount in between counts as a new one.
  mount_count_ = count_mounts(canonical_path_);
  descriptor_ = FileDescriptor(check_result(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open", path_));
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

std::filesystem::path MountWatcher::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get_value());
}

bool MountWatcher::is_current() const {
  std::error_code error;
  return std::filesystem::equivalent(path_, get_descriptor_path(), error);
}

bool MountWatcher::is_replaced() const {
  return !has_lost_mount_ && !is_current() && count_mounts(canonical_path_) == mount_count_;
}

std::optional<std::filesystem::path> MountWatcher::find_hidden_path() {
  if (is_current()) {
    has_lost_mount_ = false;
    return std::nullopt;
  }
  const size_t mount_count = count_mounts(canonical_path_);
  has_lost_mount_ |= mount_count < mount_count_;
  const bool has_new_mount = has_lost_mount_ ? mount_count >= mount_count_ : mount_count > mount_count_;
  // The mount may have returned since the first check.
  return has_new_mount && !is_current() ? std::optional(get_descriptor_path()) : std::nullopt;
}

}  // namespace paulimesh
