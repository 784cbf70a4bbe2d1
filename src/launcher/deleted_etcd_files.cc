#include "launcher/deleted_etcd_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>
#include <map>
#include <system_error>

#include <fmt/format.h>

#include "coordinator/metadata/etcd_link_check.h"
#include "launcher/etcd_file_watcher.h"
#include "launcher/etcd_join_policy.h"
#include "launcher/etcd_rebuild.h"
#include "launcher/retained_etcd_files.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kHolderPollInterval{500};
// A recursive deletion reaches kClusterLockName in any order. If that stays, only a member's data was deleted.
constexpr std::chrono::seconds kDeletedMemberRetention{60};
constexpr std::string_view kDeletedSuffix = " (deleted)";

// A move follows no symbolic link, and an open file would prevent the unmount of a member's own disk.
bool is_on_same_file_system(const std::filesystem::path& path, const std::filesystem::path& other_path) {
  struct stat status {};
  struct stat other_status {};
  return stat(path.c_str(), &status) == 0 && stat(other_path.c_str(), &other_status) == 0 &&
         status.st_dev == other_status.st_dev;
}

struct HeldMember {
  std::filesystem::path directory;
  EtcdFileWatcher watcher{};
  std::chrono::steady_clock::time_point link_time{};
};

void update_held_member(HeldMember& member, const std::filesystem::path& config_path, bool is_cluster_deleted) {
  const auto now = std::chrono::steady_clock::now();
  if (is_on_same_file_system(member.directory, config_path)) member.watcher.watch_directory(member.directory);
  if (member.watcher.check_links()) {
    member.link_time = now;
  } else if (!is_cluster_deleted &&
             (now > member.link_time + kDeletedMemberRetention || is_etcd_log_locked(member.directory) == true)) {
    member.watcher.release_files();
  }
}

// Returns the descriptors' paths by the files' previous paths below `directory`.
std::map<std::filesystem::path, std::filesystem::path> list_deleted_files(pid_t pid,
                                                                          const std::filesystem::path& directory) {
  const std::string prefix = directory / "";
  std::map<std::filesystem::path, std::filesystem::path> files;
  std::error_code error;  // The process may close a file, or exit.
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error); entry != end;
       entry.increment(error)) {
    const std::string target = std::filesystem::read_symlink(entry->path(), error);
    if (!target.starts_with(prefix) || !target.ends_with(kDeletedSuffix) || !entry->is_regular_file(error)) continue;
    files[target.substr(prefix.size(), target.size() - prefix.size() - kDeletedSuffix.size())] = entry->path();
  }
  return files;
}

}  // namespace

void hold_etcd_files(const std::stop_token& stop_token, const std::filesystem::path& config_path,
                     const ClusterConfig& config) {
  if (config.etcd_directories.empty() || config.etcd_endpoints.empty()) return;
  const int descriptor = open((config_path.parent_path() / kClusterLockName).c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return;
  const FileDescriptor lock_file(descriptor);
  std::deque<HeldMember> members;
  for (const std::filesystem::path& directory : config.etcd_directories) members.emplace_back().directory = directory;
  const std::filesystem::path cluster_directory = config_path.parent_path();
  CopyDetector copy_detector(cluster_directory);
  RetentionDirectory retention(cluster_directory, config.etcd_endpoints.front());
  std::map<std::string, EtcdFileWatcher*> watchers;
  for (HeldMember& member : members) watchers[member.directory.filename()] = &member.watcher;
  for (bool is_copied = false; !stop_token.stop_requested();
       is_copied = copy_detector.wait_for_read(stop_token, kHolderPollInterval)) {
    struct stat status {};
    const bool is_cluster_deleted = fstat(descriptor, &status) == 0 && status.st_nlink == 0;
    for (HeldMember& member : members) {
      try {
        update_held_member(member, config_path, is_cluster_deleted);
      } catch (const std::system_error&) {
        continue;  // The open files stay, and the next poll repeats the update.
      }
    }
    try {
      // No link leads out of a mount, and another directory may have taken the path.
      if ((is_copied || retention.is_present()) &&
          is_on_same_file_system(cluster_directory, cluster_directory.parent_path()) &&
          std::filesystem::equivalent(cluster_directory / kClusterLockName, make_descriptor_path(lock_file))) {
        retention.update_links(watchers);
      }
    } catch (const std::system_error&) {
      continue;  // The parent directory is not writable, or the deletion has started.
    }
  }
}

bool holds_deleted_cluster_directory(pid_t pid, const std::filesystem::path& cluster_directory) {
  return list_deleted_files(pid, cluster_directory).contains(kClusterLockName);
}

bool holds_deleted_etcd_files(pid_t pid, const std::filesystem::path& previous_directory) {
  return list_deleted_files(pid, previous_directory / "member").contains("snap/db");
}

void import_deleted_etcd_files(pid_t pid, const std::filesystem::path& previous_directory,
                               const std::filesystem::path& data_directory) {
  const std::filesystem::path link_directory = data_directory / "unlinked";
  std::filesystem::remove_all(link_directory);
  for (const auto& [name, descriptor_path] : list_deleted_files(pid, previous_directory / "member")) {
    create_synced_directory((link_directory / "member" / name).parent_path());
    std::filesystem::create_symlink(descriptor_path, link_directory / "member" / name);
  }
  const EtcdDiskContents deleted = read_disk_contents(link_directory);
  const EtcdDiskContents present = read_disk_contents(data_directory);
  if (!deleted.position.is_empty() && includes_disk(deleted, present) &&
      (deleted.position > present.position || !present.database.is_complete || present.database.damage))
    copy_member_data(link_directory, data_directory);
  std::filesystem::remove_all(link_directory);
}

}  // namespace paulimesh
