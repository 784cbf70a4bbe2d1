#include "launcher/etcd_file_watcher.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "launcher/mount_watcher.h"
#include "storage/locked_directory.h"
#include "storage/system_call.h"

namespace paulimesh {
namespace {

// A file that etcd has purged cannot be told from the first one that `rm -r` has deleted, so it stays open for this
// time.
constexpr std::chrono::seconds kPurgedFileRetention(5);
constexpr const char* kMemberDatabaseName = "snap/db";

// Returns no value if `path` does not exist.
std::optional<FileDescriptor> open_existing_path(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  return FileDescriptor(check_result(descriptor, "open", path));
}

std::map<std::filesystem::path, FileDescriptor> open_member_files(const std::filesystem::path& member_path) {
  std::map<std::filesystem::path, FileDescriptor> files;
  for (const std::filesystem::path subdirectory : {"snap", "wal"}) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(member_path / subdirectory, error)) {
      const std::filesystem::path name = subdirectory / entry.path().filename();
      if (name != kMemberDatabaseName && name.extension().native() != "." + subdirectory.native()) continue;
      if (auto descriptor = open_existing_path(entry.path())) files.emplace(name, std::move(*descriptor));
    }
    if (error && error != std::errc::no_such_file_or_directory) throw std::system_error(error, member_path);
  }
  return files;
}

}  // namespace

// etcd keeps the directory of its log open.
std::optional<FileDescriptor> open_member_directory(pid_t pid) {
  std::error_code error;  // The process may close a file, or exit.
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error); entry != end;
       entry.increment(error)) {
    const std::filesystem::path name = std::filesystem::read_symlink(entry->path(), error).filename();
    if (name == "wal" || name == "wal (deleted)") return open_existing_path(entry->path() / "..");
  }
  return std::nullopt;
}

void EtcdFileWatcher::watch_directory(const std::filesystem::path& data_directory) {
  const MutexLock lock(mutex_);
  if (member_path_.empty()) member_path_ = data_directory / "member";
}

bool EtcdFileWatcher::check_links() {
  const MutexLock lock(mutex_);
  if (member_path_.empty()) return true;
  if (!member_descriptor_) {
    member_descriptor_ = open_existing_path(member_path_);
    if (!member_descriptor_) return true;
    resolved_member_path_ = std::filesystem::read_symlink(make_descriptor_path(*member_descriptor_));
  }
  // etcd may add a segment until it is stopped.
  if (!update_files() || is_directory_moved()) is_unlinked_ = true;
  return !is_unlinked_;
}

// Returns false if the database or the latest segment has been deleted. etcd replaces the database by a rename.
bool EtcdFileWatcher::update_files() {
  auto listed_files = open_member_files(make_descriptor_path(*member_descriptor_));
  const bool has_files =
      listed_files.contains(kMemberDatabaseName) && listed_files.rbegin()->first.extension() == ".wal";
  if (files_.empty() && !has_files) return true;
  const bool is_complete = has_files && (files_.empty() || listed_files.rbegin()->first >= files_.rbegin()->first);
  const Clock::time_point now = Clock::now();
  for (auto& [name, descriptor] : listed_files) files_.insert_or_assign(name, OpenFile{std::move(descriptor), now});
  if (is_complete && !is_unlinked_) {
    std::erase_if(files_, [&](const auto& file) { return file.second.listing_time + kPurgedFileRetention < now; });
  }
  return is_complete;
}

// A mount over the directory leaves the path of its descriptor as it was, and an unmount detaches the descriptor.
bool EtcdFileWatcher::is_directory_moved() const {
  const std::filesystem::path descriptor_path = make_descriptor_path(*member_descriptor_);
  std::error_code missing_path;
  return !files_.empty() && !std::filesystem::equivalent(member_path_, descriptor_path, missing_path) &&
         std::filesystem::read_symlink(descriptor_path) != resolved_member_path_ &&
         is_mount_attached(*member_descriptor_);
}

void EtcdFileWatcher::create_file_links(const std::filesystem::path& directory) {
  const MutexLock lock(mutex_);
  std::filesystem::remove_all(directory);
  for (const auto& [name, file] : files_) {
    const std::filesystem::path link_path = directory / "member" / name;
    create_synced_directory(link_path.parent_path());
    std::filesystem::create_symlink(make_descriptor_path(file.descriptor), link_path);
  }
}

void EtcdFileWatcher::update_hard_links(const std::filesystem::path& directory,
                                        std::set<std::filesystem::path>& changed_directories) {
  const MutexLock lock(mutex_);
  if (files_.empty() || is_unlinked_) return;
  const std::filesystem::path member_path = directory / "member";
  const auto link_file = [&](const std::filesystem::path& name, const OpenFile& file) {
    const std::filesystem::path source = make_descriptor_path(file.descriptor);
    const std::filesystem::path path = member_path / name;
    std::error_code missing_link;
    if (std::filesystem::equivalent(source, path, missing_link)) return;
    const std::filesystem::path temporary_path = directory / "new-link";
    std::filesystem::create_directories(path.parent_path());
    std::filesystem::remove(temporary_path);
    check_result(linkat(AT_FDCWD, source.c_str(), AT_FDCWD, temporary_path.c_str(), AT_SYMLINK_FOLLOW), "link", path);
    std::filesystem::rename(temporary_path, path);
    changed_directories.insert({path.parent_path(), member_path, directory, directory.parent_path()});
  };
  for (const auto& [name, file] : files_) {
    if (name != kMemberDatabaseName) link_file(name, file);
  }
  link_file(kMemberDatabaseName, files_.at(kMemberDatabaseName));
  for (const auto& [name, descriptor] : open_member_files(member_path)) {
    if (!files_.contains(name)) std::filesystem::remove(member_path / name);
  }
}

void EtcdFileWatcher::release_files() {
  const MutexLock lock(mutex_);
  member_path_.clear();
  member_descriptor_.reset();
  files_.clear();
  is_unlinked_ = false;
}

}  // namespace paulimesh
