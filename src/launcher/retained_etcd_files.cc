#include "launcher/retained_etcd_files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <map>
#include <set>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "coordinator/metadata/records.h"
#include "launcher/etcd_disk.h"
#include "launcher/etcd_join_policy.h"
#include "launcher/etcd_rebuild.h"
#include "launcher/files.h"
#include "logging/log.h"
#include "storage/locked_directory.h"
#include "storage/system_call.h"

// A retention directory has `NAME/member/` of each member, `NAME/files/` of each worker, `lock`, and a hard link to the
// sentinel file, whose link count reveals the deletion of the original. The sentinel's modification time is that of the
// last `cluster up`.

namespace paulimesh {
namespace {

constexpr const char* kSentinelName = "copy-sentinel";

// The data of the member with the most advanced log.
struct LatestMember {
  std::filesystem::path directory;
  EtcdDiskContents contents;
};

bool is_disk_intact(const EtcdDiskContents& contents) {
  return !contents.position.is_empty() && contents.database.is_complete && !contents.database.damage;
}

// The directory is empty if no member is intact.
LatestMember find_latest_member(const std::filesystem::path& directory, const std::vector<std::string>& names) {
  LatestMember latest;
  for (const std::string& name : names) {
    EtcdDiskContents contents = read_disk_contents(directory / name);
    if (is_disk_intact(contents) && contents.position > latest.contents.position)
      latest = {directory / name, std::move(contents)};
  }
  return latest;
}

using JobRecords = std::map<std::string, std::string>;

JobRecords read_job_records(const LatestMember& member) {
  if (member.directory.empty()) return {};
  return read_latest_records(member.directory, {kActiveJobPrefix, kFinishedJobPrefix});
}

std::map<std::string, std::string> read_access_records(const LatestMember& member) {
  if (member.directory.empty()) return {};
  return read_latest_records(member.directory, {kTokenPrefix, kRevokedTokenPrefix});
}

// Returns whether `later` has each finished job of `earlier` unchanged, and each active one in any state.
bool continues_jobs(const JobRecords& later, const JobRecords& earlier) {
  return std::ranges::all_of(earlier, [&](const auto& record) {
    const auto& [key, value] = record;
    if (!key.starts_with(kActiveJobPrefix)) return later.contains(key) && later.at(key) == value;
    return later.contains(key) ||
           later.contains(kFinishedJobPrefix + key.substr(std::string_view(kActiveJobPrefix).size()));
  });
}

}  // namespace

void reset_copy_sentinel(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path path = cluster_directory / kSentinelName;
  if (!std::filesystem::exists(path)) write_private_file(path, "A read of this file reveals a copy of the cluster.\n");
  // A read in the same clock tick must still be later. The new time also makes an incremental copy read the file.
  const timespec reset_time{.tv_sec = std::time(nullptr) - 2, .tv_nsec = 0};
  const std::array times{reset_time, reset_time};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);  // Only the owner may. Otherwise an earlier read still counts.
}

CopyDetector::CopyDetector(const std::filesystem::path& cluster_directory)
    : sentinel_path_(cluster_directory / kSentinelName),
      inotify_descriptor_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      stop_descriptor_(eventfd(0, EFD_CLOEXEC)) {
  inotify_add_watch(inotify_descriptor_.get_value(), sentinel_path_.c_str(), IN_OPEN);
}

bool CopyDetector::wait_for_read(const std::stop_token& stop_token, std::chrono::milliseconds timeout) {
  const std::stop_callback wake_poll(stop_token, [&] { eventfd_write(stop_descriptor_.get_value(), 1); });
  std::array<pollfd, 2> descriptors{
      {{inotify_descriptor_.get_value(), POLLIN, 0}, {stop_descriptor_.get_value(), POLLIN, 0}}};
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
  // The events of a watched file have no name.
  for (inotify_event event{}; read(inotify_descriptor_.get_value(), &event, sizeof(event)) > 0;) {
    has_seen_read_ |= (event.mask & IN_OPEN) != 0;
  }
  struct stat status {};
  has_seen_read_ |= stat(sentinel_path_.c_str(), &status) == 0 && status.st_atime > status.st_mtime;
  return has_seen_read_;
}

RetentionDirectory::RetentionDirectory(std::filesystem::path cluster_directory, const std::string& etcd_url)
    : cluster_directory_(std::move(cluster_directory)),
      path_(fmt::format("{}.retained-{}", cluster_directory_.string(), etcd_url.substr(etcd_url.rfind(':') + 1))) {}

bool RetentionDirectory::is_present() const {
  std::error_code error;
  return std::filesystem::exists(path_, error);
}

void RetentionDirectory::update_links(const std::map<std::string, EtcdFileWatcher*>& watchers) {
  check_result(mkdir(path_.c_str(), 0700) == 0 || errno == EEXIST ? 0 : -1, "create", path_);
  std::set<std::filesystem::path> changed_directories;
  {
    // A coordinator that is paused with the lock must not block the others' polls.
    const FileLock lock(path_ / "lock");
    if (!lock.try_acquire_lock()) return;
    const std::filesystem::path sentinel_path = cluster_directory_ / kSentinelName;
    std::error_code error;  // The deletion may have started.
    // The link may be that of a directory which was renamed.
    if (!std::filesystem::equivalent(sentinel_path, path_ / kSentinelName, error) &&
        std::filesystem::exists(sentinel_path, error)) {
      std::filesystem::remove(path_ / kSentinelName);
    }
    if (link(sentinel_path.c_str(), (path_ / kSentinelName).c_str()) == 0)
      changed_directories = {path_.parent_path(), path_};
    for (const auto& [name, watcher] : watchers) {
      try {
        watcher->update_hard_links(path_ / name, changed_directories);
      } catch (const std::system_error&) {
        continue;  // etcd has purged a file, and the next call repeats the update.
      }
    }
    worker_links_.update_links(cluster_directory_, path_, changed_directories);
  }
  // The syncs come last, since the links have to precede a deletion that may be imminent.
  for (const std::filesystem::path& path : changed_directories) sync_path(path);
}

void RetentionDirectory::record_deletion() const {
  create_synced_directory(path_.parent_path());
  check_result(mkdir(path_.c_str(), 0700) == 0 || errno == EEXIST ? 0 : -1, "create", path_);
  std::filesystem::remove(path_ / kSentinelName);
  sync_path(path_);
  sync_path(path_.parent_path());
}

bool RetentionDirectory::is_original_deleted() const {
  struct stat status {};
  if (stat((path_ / kSentinelName).c_str(), &status) == 0) return status.st_nlink == 1;
  return errno == ENOENT && is_present();
}

void RetentionDirectory::remove_redundant_links(const std::filesystem::path& cluster_directory) const {
  std::error_code error;
  if (is_present() && !is_original_deleted() &&
      (std::filesystem::equivalent(cluster_directory, cluster_directory_, error) ||
       std::filesystem::equivalent(cluster_directory / kSentinelName, path_ / kSentinelName, error))) {
    remove_directory();
  }
}

bool RetentionDirectory::import_later_writes(const std::filesystem::path& copy_directory,
                                             const std::vector<std::string>& names) const {
  const LatestMember retained = find_latest_member(path_, names);
  const LatestMember copy = find_latest_member(copy_directory, names);
  const JobRecords retained_jobs = read_job_records(retained);
  const JobRecords copied_jobs = read_job_records(copy);
  if (includes_disk(retained.contents, copy.contents) && continues_jobs(retained_jobs, copied_jobs)) {
    for (const auto& daemon : std::filesystem::directory_iterator(path_)) {
      if (daemon.is_directory() && std::filesystem::exists(daemon.path() / "files"))
        copy_missing_files(daemon.path() / "files", copy_directory / daemon.path().filename() / "files");
    }
    for (const std::string& name : names) {
      const EtcdDiskContents source = read_disk_contents(path_ / name);
      const EtcdDiskContents destination = read_disk_contents(copy_directory / name);
      if (is_disk_intact(source) && (!is_disk_intact(destination) || source.position > destination.position))
        copy_member_data(path_ / name, copy_directory / name);
    }
  } else if (!includes_disk(copy.contents, retained.contents) || retained.contents.position > copy.contents.position) {
    return std::ranges::includes(copied_jobs, retained_jobs) &&
           std::ranges::includes(read_access_records(copy), read_access_records(retained));
  }
  return true;
}

void RetentionDirectory::release_imported_links(const std::filesystem::path& copy_directory) const {
  if (!is_original_deleted()) return;
  if (std::error_code error;
      std::filesystem::equivalent(copy_directory, cluster_directory_, error) || path_.parent_path() == copy_directory) {
    remove_directory();
    return;
  }
  log_warning("retention_directory_kept",
              {{"message", fmt::format("{} has the last writes to {} for each of its copies; delete it if {} is the "
                                       "copy that you keep",
                                       path_.string(), cluster_directory_.string(), copy_directory.string())}});
}

// Without the rename, a crash could leave a part of a member's files, which a later call would import.
void RetentionDirectory::remove_directory() const {
  const std::filesystem::path removed_path = path_.string() + ".removed";
  std::filesystem::remove_all(removed_path);
  std::filesystem::rename(path_, removed_path);
  sync_path(path_.parent_path());
  std::filesystem::remove_all(removed_path);
}

}  // namespace paulimesh
