#include "launcher/missing_mounts.h"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <set>
#include <string>
#include <system_error>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "launcher/cluster_host.h"
#include "launcher/files.h"
#include "storage/locked_directory.h"

// The record of the mount point /A/B is the file `paulimesh/mounts/HOST/A/B/_mount` in $XDG_STATE_HOME, by default
// ~/.local/state. It has the version 1, and the device and inode numbers of the mounted directory.

namespace paulimesh {
namespace {

// Returns an empty path if the environment names no state directory. Hosts may share that directory.
std::filesystem::path get_mount_record_path(const std::filesystem::path& mount_point) {
  // Slurm, systemd and containers give their processes private mounts there, which the host never has.
  if (mount_point == "/tmp" || mount_point == "/var/tmp") return {};
  const auto read_path_variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::filesystem::path(value == nullptr ? "" : value);
  };
  std::filesystem::path directory = read_path_variable("XDG_STATE_HOME");
  if (!directory.is_absolute()) directory = read_path_variable("HOME") / ".local/state";
  if (!directory.is_absolute()) return {};
  return directory / "paulimesh/mounts" / get_host_name() / mount_point.relative_path() / "_mount";
}

std::string format_mount_record(const std::filesystem::path& mount_point) {
  struct stat status {};
  return stat(mount_point.c_str(), &status) == 0 ? fmt::format("1 {} {}", status.st_dev, status.st_ino) : "";
}

// Returns an empty string if there is no readable record.
std::string read_mount_record(const std::filesystem::path& record_path) {
  std::string record;
  std::getline(std::ifstream(record_path), record);
  return record;
}

bool is_mount_point(const std::filesystem::path& path) { return count_mounts(path) > count_mounts(path.parent_path()); }

// Its files never return after an unmount.
bool is_in_memory(const std::filesystem::path& path) {
  struct statfs file_system {};
  return statfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
}

std::set<std::filesystem::path> list_fstab_mount_points() {
  std::set<std::filesystem::path> mount_points;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/etc/fstab", "re"), endmntent);
  mntent entry{};
  std::array<char, 4096> buffer{};
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    // Resolving symbolic links could block on the server of an unrelated mount.
    mount_points.insert((std::filesystem::path(entry.mnt_dir) / "").lexically_normal().parent_path());
  }
  return mount_points;
}

}  // namespace

void record_mount_point(const std::filesystem::path& canonical_directory) {
  try {
    std::filesystem::path mount_point = canonical_directory;
    while (mount_point.has_relative_path() && !is_mount_point(mount_point)) mount_point = mount_point.parent_path();
    const std::filesystem::path record_path = get_mount_record_path(mount_point);
    if (!mount_point.has_relative_path() || record_path.empty() || is_in_memory(mount_point)) return;
    const std::string record = format_mount_record(mount_point);
    if (read_mount_record(record_path) != record) write_private_file(record_path, record);
  } catch (const std::system_error&) {
    return;  // The state directory is read-only or full, or a concurrent call writes the same record.
  }
}

void check_mounts_are_present(const std::filesystem::path& canonical_directory) {
  const std::set<std::filesystem::path> fstab_mount_points = list_fstab_mount_points();
  for (std::filesystem::path path = canonical_directory; path.has_relative_path(); path = path.parent_path()) {
    if (!path.has_filename()) continue;
    if (is_mount_point(path)) return;
    const std::filesystem::path record_path = get_mount_record_path(path);
    // A container may have had a bind mount of the directory that is at the same path on its host.
    if (const std::string record = read_mount_record(record_path);
        !record.empty() && record != format_mount_record(path)) {
      throw InvalidInput(
          fmt::format("--directory: {} is not mounted, but was when a cluster last started there, and the mount would "
                      "hide a new cluster; mount it, or if that file system is gone for good, delete {}",
                      path.string(), record_path.string()));
    }
    std::error_code error;
    if (fstab_mount_points.contains(path) &&
        (!std::filesystem::exists(path, error) || std::filesystem::is_empty(path, error))) {
      throw InvalidInput(
          fmt::format("--directory: {0} of /etc/fstab is not mounted, and the mount would hide a new cluster; mount "
                      "it, or if that entry is unused, create any file or directory in {0}",
                      path.string()));
    }
  }
}

}  // namespace paulimesh
