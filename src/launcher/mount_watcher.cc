#include "launcher/mount_watcher.h"

#include <fcntl.h>
#include <mntent.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <system_error>

#include <fmt/format.h>

#include "storage/locked_directory.h"
#include "storage/system_call.h"

namespace paulimesh {
namespace {

// Returns whether the descriptor's mount is in this process's mount namespace, which `umount -l` ends.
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

// Returns the deepest mount point at or above the canonical `directory`, or an empty path. Only that path's own
// components are compared, since a lookup of another mount point may hang.
std::filesystem::path find_deepest_mount_point(const std::filesystem::path& table_path,
                                               const std::filesystem::path& directory) {
  std::filesystem::path deepest;
  FILE* table = setmntent(table_path.c_str(), "re");
  if (table == nullptr) return deepest;
  mntent entry{};
  std::array<char, 16384> buffer{};
  while (getmntent_r(table, &entry, buffer.data(), buffer.size()) != nullptr) {
    const std::filesystem::path point = (std::filesystem::path(entry.mnt_dir) / "").lexically_normal().parent_path();
    if (std::ranges::mismatch(point, directory).in1 == point.end() && point.native().size() > deepest.native().size()) {
      deepest = point;
    }
  }
  endmntent(table);
  return deepest;
}

}  // namespace

std::optional<std::filesystem::path> find_pending_mount_point(const std::filesystem::path& directory,
                                                              const std::filesystem::path& fstab_path,
                                                              const std::filesystem::path& mount_table_path) {
  std::error_code error;  // A path into another mount namespace has no canonical form.
  const std::filesystem::path canonical_path = std::filesystem::weakly_canonical(directory, error);
  std::filesystem::path listed = find_deepest_mount_point(fstab_path, canonical_path);
  const std::filesystem::path mounted = find_deepest_mount_point(mount_table_path, canonical_path);
  // In a chroot, the mount table may lack the root.
  if (mounted.empty() || listed.native().size() <= mounted.native().size()) return std::nullopt;
  return listed;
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
  // An unmount and a mount between two calls leave the count as it was.
  has_lost_mount_ |= was_attached_ && !is_mount_attached(descriptor_);
  const size_t mount_count = count_mounts(canonical_path_);
  has_lost_mount_ |= mount_count < mount_count_;
  const bool has_new_mount = has_lost_mount_ ? mount_count >= mount_count_ : mount_count > mount_count_;
  // The mount may have returned since the first check.
  return has_new_mount && !is_current() ? std::optional(get_descriptor_path()) : std::nullopt;
}

}  // namespace paulimesh
