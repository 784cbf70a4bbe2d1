#include "storage/locked_directory.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "logging/log.h"
#include "storage/file_copy.h"
#include "storage/system_call.h"

namespace paulimesh {
namespace {

namespace fs = std::filesystem;

// Left free for etcd and logs, which may share the disk: the smaller of these two.
constexpr uint64_t kMaxReservedBytes = 512 << 20;
constexpr uint64_t kReservedCapacityDivisor = 50;
// Exists until all hidden files are copied, since a later process has no path to them. It is empty, to fit a full disk.
constexpr const char* kHiddenMarkerName = "_hidden-files";

FileDescriptor open_read_only(const fs::path& path, int flags = 0) {
  return FileDescriptor(check_result(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags), "open", path));
}

// Returns the mount point of each mount that contains `canonical_path`, which need not exist, with a trailing slash and
// the deepest last. Stacked mounts repeat theirs.
std::vector<std::string> list_mount_points(const fs::path& canonical_path) {
  const fs::path table_path = "/proc/self/mounts";
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_path.c_str(), "re"), endmntent);
  check_result(table ? 0 : -1, "open", table_path);
  const std::string path = canonical_path / "";
  std::vector<std::string> mount_points;
  std::array<char, 8192> buffer{};
  for (mntent entry{}; getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr;) {
    const std::string mount_point = fs::path(entry.mnt_dir) / "";
    if (path.starts_with(mount_point)) mount_points.push_back(mount_point);
  }
  std::ranges::sort(mount_points);
  return mount_points;
}

std::set<std::string> list_complete_files(const FileDescriptor& directory) {
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator(make_descriptor_path(directory))) {
    const std::string name = entry.path().filename();
    if (!name.starts_with('_') && entry.is_regular_file()) names.insert(name);
  }
  return names;
}

fs::path make_marker_path(const FileDescriptor& directory) {
  return make_descriptor_path(directory) / kHiddenMarkerName;
}

// A failure must not prevent the copies, and each retry repeats the call.
void try_create_marker(const FileDescriptor& directory) {
  const int descriptor = open(make_marker_path(directory).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  fsync(FileDescriptor(descriptor).get_value());
  fsync(directory.get_value());
}

// Copies those of `names` that `destination` lacks, and leaves the failed ones in `names`. The originals stay.
void copy_hidden_files(const FileDescriptor& source, const FileDescriptor& destination, std::set<std::string>& names,
                       bool logs_failures) {
  const fs::path source_path = make_descriptor_path(source);
  const fs::path destination_path = make_descriptor_path(destination);
  const fs::path temporary_path = destination_path / "_partial-copy";
  std::erase_if(names, [&](const std::string& name) {
    try {
      if (fs::exists(destination_path / name)) return true;
      if (fs::file_size(source_path / name) > get_usable_bytes(destination.get_value()))
        throw std::system_error(ENOSPC, std::generic_category());
      copy_whole_file(source_path / name, temporary_path);
      sync_path(temporary_path);
      fs::rename(temporary_path, destination_path / name);
      return true;
    } catch (const std::system_error& error) {
      if (logs_failures) log_warning("hidden_file_not_copied", {{"file", name}, {"message", error.what()}});
      unlink(temporary_path.c_str());
      return false;
    }
  });
  sync_path(destination_path);
}

}  // namespace

fs::path make_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get_value());
}

void copy_missing_files(const fs::path& source_path, const fs::path& destination_path) {
  create_synced_directory(destination_path);
  const FileDescriptor source = open_read_only(source_path, O_DIRECTORY);
  std::set<std::string> names = list_complete_files(source);
  copy_hidden_files(source, open_read_only(destination_path, O_DIRECTORY), names, true);
  if (!names.empty()) {
    throw std::system_error(
        EIO, std::generic_category(),
        fmt::format("copy {} to {}", (source_path / *names.begin()).string(), destination_path.string()));
  }
}

void create_synced_directory(const fs::path& path) {
  if (fs::exists(path)) return;
  const fs::path parent_path = fs::absolute(path).parent_path();
  create_synced_directory(parent_path);
  fs::create_directory(path);
  sync_path(parent_path);
}

void sync_path(const fs::path& path) { check_result(fsync(open_read_only(path).get_value()), "sync", path); }

uint64_t get_usable_bytes(int descriptor) {
  struct statvfs status {};
  if (fstatvfs(descriptor, &status) != 0) return 0;
  const uint64_t available = status.f_bavail * status.f_frsize;
  const uint64_t reserved = std::min(kMaxReservedBytes, status.f_blocks * status.f_frsize / kReservedCapacityDivisor);
  return available - std::min(available, reserved);
}

LockedDirectory::LockedDirectory(const fs::path& path) : path_(fs::absolute(path)) {
  lock_directory();
  has_inherited_marker_ = fs::exists(make_marker_path(*descriptor_));
  update_uncopied_file_count();
  if (!has_inherited_marker_) return;
  log_warning("hidden_files_unreachable",
              {{"message", fmt::format("a mount hides files of {0} that were not copied. To copy them, start the "
                                       "worker without that mount, and then "
                                       "mount it. To give them up, delete {0}/{1}",
                                       path_.string(), kHiddenMarkerName)}});
}

// No later process has a path to the files that a mount has hidden since the last access.
LockedDirectory::~LockedDirectory() {
  try {
    if (count_mounts(canonical_path_) > mount_points_.size()) get_checked_path();
  } catch (const std::exception& error) {
    log_warning("hidden_file_not_copied", {{"message", error.what()}});
  }
}

size_t count_mounts(const fs::path& canonical_path) { return list_mount_points(canonical_path).size(); }

std::shared_ptr<const FileDescriptor> LockedDirectory::get_descriptor() const {
  const std::scoped_lock lock(mutex_);
  return descriptor_;
}

bool LockedDirectory::is_locked_directory(const fs::path& path) const {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return false;
  const std::scoped_lock lock(mutex_);
  return identity_ == std::pair(status.st_dev, status.st_ino);
}

const fs::path& LockedDirectory::get_checked_path() {
  if (is_locked_directory(path_)) return path_;
  const std::scoped_lock lock(change_mutex_);
  if (is_locked_directory(path_)) return path_;
  if (count_mounts(canonical_path_) < mount_points_.size()) {
    throw std::system_error(ENODEV, std::generic_category(), fmt::format("{} is not mounted", mount_points_.back()));
  }
  // A later start uses the renamed tree, so it would not find the files of a new one at the previous path.
  std::error_code error;
  const fs::path current_path = fs::read_symlink(make_descriptor_path(*descriptor_), error);
  if (!fs::exists(path_.parent_path().parent_path()) && is_locked_directory(current_path)) {
    throw std::system_error(ENOENT, std::generic_category(),
                            fmt::format("{} has been moved to {}", path_.string(), current_path.string()));
  }
  lock_directory();
  return path_;
}

void LockedDirectory::retry_hidden_files() {
  const std::scoped_lock lock(change_mutex_);
  if (has_inherited_marker_) has_inherited_marker_ = fs::exists(make_marker_path(*descriptor_));
  if (!hidden_directories_.empty()) try_create_marker(*descriptor_);
  for (auto& [descriptor, names] : hidden_directories_) copy_hidden_files(*descriptor, *descriptor_, names, false);
  std::erase_if(hidden_directories_, [](const HiddenDirectory& directory) { return directory.uncopied_names.empty(); });
  const bool had_uncopied_files = uncopied_file_count_ > 0;
  update_uncopied_file_count();
  if (had_uncopied_files && uncopied_file_count_ == 0) unlink(make_marker_path(*descriptor_).c_str());
}

void LockedDirectory::update_uncopied_file_count() {
  uint64_t file_count = has_inherited_marker_ ? 1 : 0;
  for (const HiddenDirectory& directory : hidden_directories_) file_count += directory.uncopied_names.size();
  uncopied_file_count_ = file_count;
}

void LockedDirectory::lock_directory() {
  create_synced_directory(path_);
  auto descriptor = std::make_shared<const FileDescriptor>(open_read_only(path_, O_DIRECTORY));
  // A remounted network file system has the same directory under another identity.
  if (descriptor_) flock(descriptor_->get_value(), LOCK_UN);
  if (flock(descriptor->get_value(), LOCK_EX | LOCK_NB) != 0) {
    // EWOULDBLOCK would count as a lack of resources instead of a failure of the disk.
    const int error = errno == EWOULDBLOCK ? EBUSY : errno;
    throw std::system_error(error, std::generic_category(),
                            "another worker is using the directory: lock " + path_.string());
  }
  struct stat status {};
  check_result(fstat(descriptor->get_value(), &status), "stat", path_);
  // A path into another mount namespace, through /proc/PID/root, has no canonical form in this one.
  std::error_code canonical_error;
  fs::path canonical_path = fs::canonical(path_, canonical_error);
  if (canonical_error) canonical_path = path_;
  const std::vector<std::string> mount_points = list_mount_points(canonical_path);
  if (descriptor_ && count_mounts(canonical_path_) > mount_points_.size()) {
    std::set<std::string> names = list_complete_files(*descriptor_);
    try_create_marker(*descriptor);
    copy_hidden_files(*descriptor_, *descriptor, names, true);
    if (!names.empty()) hidden_directories_.push_back({descriptor_, std::move(names)});
    update_uncopied_file_count();
    if (uncopied_file_count_ == 0) unlink(make_marker_path(*descriptor).c_str());
  }

  const std::scoped_lock lock(mutex_);
  descriptor_.swap(descriptor);
  identity_ = {status.st_dev, status.st_ino};
  canonical_path_ = canonical_path;
  mount_points_ = mount_points;
}

}  // namespace paulimesh
