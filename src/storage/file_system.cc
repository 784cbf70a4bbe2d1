#include "storage/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "logging/log.h"
#include "net/file_descriptor.h"
#include "storage/block_writer.h"
#include "storage/locked_directory.h"
#include "storage/recent_files.h"
#include "storage/system_call.h"

namespace paulimesh {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinReleasingReadBytes = 64 << 10;
constexpr uint32_t kReleasedBytes = 8 << 20;
// More files share one sync of their file system, which also waits for the writes of other programs.
constexpr size_t kMaxSeparateSyncCount = 16;
constexpr uint64_t kWritebackSliceBytes = 1 << 20;
// A fast disk needs queued writes. On a slow one, they would delay all other operations.
constexpr uint64_t kMaxWritebackWindowBytes = 32 << 20;
constexpr std::chrono::milliseconds kSlowSliceDuration{200};

FileStatus make_file_status(const struct stat& status) {
  return {static_cast<uint64_t>(status.st_size), status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, fs::path path)
      : descriptor_(check_result(descriptor, "open", path)), path_(std::move(path)), writer_(descriptor, path_) {}

  void append_bytes(std::string_view bytes) override {
    if (bytes.size() > get_usable_bytes(descriptor_.get_value())) {
      throw std::system_error(ENOSPC, std::generic_category(), "write " + path_.string());
    }
    writer_.append_bytes(bytes);
    appended_bytes_ += bytes.size();
  }

  std::string read_bytes(uint64_t offset, size_t size) override {
    std::string bytes(size, '\0');
    size_t total = 0;
    while (total < size) {
      const ssize_t count =
          check_result(pread(descriptor_.get_value(), &bytes[total], size - total, static_cast<off_t>(offset + total)),
                       "read", path_);
      if (count == 0) break;
      total += count;
    }
    bytes.resize(total);
    // Large files are read once. Releasing their pages lets the next read reuse them, instead of touching new memory.
    if (size >= kMinReleasingReadBytes && offset >= kReleasedBytes) {
      posix_fadvise(descriptor_.get_value(), static_cast<off_t>(offset - kReleasedBytes), kReleasedBytes,
                    POSIX_FADV_DONTNEED);
    }
    return bytes;
  }

  bool write_back_slice() override {
    if (appended_bytes_ - written_bytes_ <= kWritebackSliceBytes) return false;
    writer_.flush_bytes();
    const auto start_time = std::chrono::steady_clock::now();
    const uint64_t window_end = std::min(written_bytes_ + window_bytes_, appended_bytes_);
    for (; submitted_bytes_ < window_end; submitted_bytes_ += kWritebackSliceBytes) {
      if (!try_sync_slice(submitted_bytes_, SYNC_FILE_RANGE_WRITE)) return false;
    }
    if (!try_sync_slice(written_bytes_,
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER))
      return false;
    written_bytes_ += kWritebackSliceBytes;
    const bool is_slow = std::chrono::steady_clock::now() - start_time > kSlowSliceDuration;
    window_bytes_ = std::clamp(is_slow ? window_bytes_ / 2 : window_bytes_ + kWritebackSliceBytes, kWritebackSliceBytes,
                               kMaxWritebackWindowBytes);
    return true;
  }

  void sync_contents() override {
    writer_.flush_bytes();
    check_result(fdatasync(descriptor_.get_value()), "sync", path_);
  }

  FileStatus get_status() override {
    struct stat status {};
    check_result(fstat(descriptor_.get_value(), &status), "stat", path_);
    return make_file_status(status);
  }

 private:
  // Returns false if the system call is unavailable. A write error must be thrown, since the kernel reports it once.
  [[nodiscard]] bool try_sync_slice(uint64_t offset, unsigned flags) const {
    const int result =
        sync_file_range(descriptor_.get_value(), static_cast<off_t>(offset), kWritebackSliceBytes, flags);
    if (result != 0 && errno == ENOSYS) return false;
    check_result(result, "sync", path_);
    return true;
  }

  FileDescriptor descriptor_;
  fs::path path_;
  BlockWriter writer_;
  uint64_t appended_bytes_ = 0;
  uint64_t submitted_bytes_ = 0;  // The kernel has started to write these,
  uint64_t written_bytes_ = 0;    // and has finished these.
  uint64_t window_bytes_ = kWritebackSliceBytes;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(const fs::path& directory) : directory_(directory) {}
  PosixFileSystem(const PosixFileSystem&) = delete;
  PosixFileSystem& operator=(const PosixFileSystem&) = delete;

  // No later process has the files that were deleted since the last listing.
  ~PosixFileSystem() override {
    try {
      if (recent_files_.has_deleted_file()) recent_files_.restore_deleted_files(directory_.get_checked_path());
    } catch (const std::exception& error) {
      log_warning("deleted_file_not_restored", {{"message", error.what()}});
    }
  }

  std::unique_ptr<File> create_file(const std::string& name) override {
    const fs::path path = directory_.get_checked_path() / name;
    return std::make_unique<PosixFile>(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), path);
  }

  std::unique_ptr<File> open_file(const std::string& name) override {
    const fs::path path = directory_.get_checked_path() / name;
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return nullptr;
    return std::make_unique<PosixFile>(descriptor, path);
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    const fs::path& path = directory_.get_checked_path();
    fs::rename(path / old_name, path / new_name);
    if (!new_name.starts_with('_')) recent_files_.add_file(path / new_name);
  }

  void remove_file(const std::string& name) override {
    recent_files_.remove_file(name);
    fs::remove(directory_.get_checked_path() / name);
  }

  void sync_directory() override { sync_path(directory_.get_checked_path()); }

  void sync_files(const std::vector<std::string>& names) override {
    const fs::path& path = directory_.get_checked_path();
    const auto try_sync_file = [&](const std::string& name) {
      const int descriptor = open((path / name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
      if (descriptor < 0) return errno == ENOENT;
      check_result(fsync(FileDescriptor(descriptor).get_value()), "sync", path);
      return true;
    };
    if (names.size() > kMaxSeparateSyncCount || !std::ranges::all_of(names, try_sync_file))
      check_result(syncfs(directory_.get_descriptor()->get_value()), "sync", path);
    sync_directory();
  }

  std::map<std::string, FileStatus> list_files() override {
    std::map<std::string, FileStatus> files;
    const fs::path& path = directory_.get_checked_path();
    directory_.retry_hidden_files();
    recent_files_.restore_deleted_files(path);
    for (const auto& entry : fs::directory_iterator(path)) {
      struct stat status {};
      if (stat(entry.path().c_str(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
      files[entry.path().filename()] = make_file_status(status);
    }
    return files;
  }

  uint64_t get_free_bytes() override { return get_usable_bytes(directory_.get_descriptor()->get_value()); }
  [[nodiscard]] uint64_t count_hidden_files() const override { return directory_.get_uncopied_file_count(); }

 private:
  LockedDirectory directory_;
  RecentFiles recent_files_;
};

}  // namespace

std::unique_ptr<FileSystem> open_posix_file_system(const fs::path& directory) {
  return std::make_unique<PosixFileSystem>(directory);
}

}  // namespace paulimesh
