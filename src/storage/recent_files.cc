#include "storage/recent_files.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <string_view>
#include <system_error>
#include <vector>

#include "logging/log.h"
#include "storage/file_copy.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxRecentFileCount = 4096;
constexpr size_t kDescriptorLimitDivisor = 16;
// A recursive deletion reaches kDiskIdName in any order.
constexpr std::chrono::seconds kDeletedFileRetention{60};

size_t get_max_recent_file_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(kMaxRecentFileCount, limit.rlim_cur / kDescriptorLimitDivisor);
}

// The file may have another hard link, which a recursive deletion reaches later. A network file system also marks the
// path of a descriptor as deleted when it only drops its cache entry.
bool is_file_deleted(const FileDescriptor& descriptor) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  struct stat status {};
  if (fstat(descriptor.get_value(), &status) != 0) return false;
  if (status.st_nlink == 0) return true;
  std::error_code error;
  const std::filesystem::path descriptor_path = make_descriptor_path(descriptor);
  const std::string path = std::filesystem::read_symlink(descriptor_path, error);
  return path.ends_with(kDeletedSuffix) &&
         !std::filesystem::equivalent(path.substr(0, path.size() - kDeletedSuffix.size()), descriptor_path, error);
}

}  // namespace

RecentFiles::RecentFiles() : max_file_count_(get_max_recent_file_count()) {}

void RecentFiles::add_file(const std::filesystem::path& path) {
  std::error_code error;
  if (!has_seen_disk_id_ && !std::filesystem::exists(path.parent_path() / kDiskIdName, error)) return;
  has_seen_disk_id_ = true;
  remove_file(path.filename());
  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return;
  auto file = std::make_shared<OpenFile>(OpenFile{path.filename(), FileDescriptor(descriptor)});
  std::shared_ptr<OpenFile> oldest_file;  // Is closed after the release of the lock.
  const std::scoped_lock lock(mutex_);
  files_.push_back(std::move(file));
  if (files_.size() <= max_file_count_) return;
  oldest_file = std::move(files_.front());
  files_.pop_front();
}

void RecentFiles::remove_file(const std::string& name) {
  std::shared_ptr<OpenFile> removed_file;  // Is closed after the release of the lock.
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(files_, name, &OpenFile::name);
  if (entry == files_.end()) return;
  removed_file = std::move(*entry);
  files_.erase(entry);
}

std::vector<std::weak_ptr<RecentFiles::OpenFile>> RecentFiles::list_open_files() {
  const std::scoped_lock lock(mutex_);
  return {files_.begin(), files_.end()};
}

bool RecentFiles::has_deleted_file() {
  return std::ranges::any_of(list_open_files(), [](const std::weak_ptr<OpenFile>& entry) {
    const std::shared_ptr<OpenFile> file = entry.lock();
    return file && is_file_deleted(file->descriptor);
  });
}

bool RecentFiles::restore_file(OpenFile& file, const std::filesystem::path& directory, bool is_directory_deleted) {
  const std::filesystem::path path = directory / file.name;
  const std::filesystem::path descriptor_path = make_descriptor_path(file.descriptor);
  std::error_code error;
  if (!is_file_deleted(file.descriptor) || std::filesystem::exists(path, error))
    return std::filesystem::equivalent(path, descriptor_path, error);
  const bool is_first_try = !file.deletion_time;
  if (is_first_try) file.deletion_time = Clock::now();
  if (is_directory_deleted) {
    const std::filesystem::path temporary_path = directory / "_partial-restore";
    try {
      copy_whole_file(descriptor_path, temporary_path);
      sync_path(temporary_path);
      std::filesystem::rename(temporary_path, path);
      sync_path(directory);
      log_event("deleted_file_restored", {{"file", file.name}});
      return false;
    } catch (const std::system_error& copy_error) {
      if (is_first_try) log_warning("deleted_file_not_restored", {{"file", file.name}, {"message", copy_error.what()}});
      std::filesystem::remove(temporary_path, error);
    }
  }
  return is_directory_deleted || Clock::now() < *file.deletion_time + kDeletedFileRetention;
}

void RecentFiles::restore_deleted_files(const std::filesystem::path& directory) {
  const std::scoped_lock restore_lock(restore_mutex_);
  // The path may lead to the copy by now, through a symbolic link or a mount.
  std::error_code error;
  const bool is_directory_deleted =
      (disk_id_file_ && is_file_deleted(*disk_id_file_)) || !std::filesystem::exists(directory / kDiskIdName, error);
  for (const std::weak_ptr<OpenFile>& entry : list_open_files()) {
    const std::shared_ptr<OpenFile> file = entry.lock();
    if (!file || restore_file(*file, directory, is_directory_deleted)) continue;
    const std::scoped_lock removal_lock(mutex_);
    files_.remove(file);
  }
  if (disk_id_file_ && has_deleted_file()) return;
  if (const int descriptor = open((directory / kDiskIdName).c_str(), O_PATH | O_CLOEXEC); descriptor >= 0)
    disk_id_file_.emplace(descriptor);
}

}  // namespace paulimesh
