#include "storage/watched_file_system.h"

#include <algorithm>
#include <utility>

namespace paulimesh {
namespace {

// A sync may have to wait for the unsynced bytes of all files, so it is allowed the time that they take at this rate.
constexpr uint64_t kMinSyncBytesPerMillisecond = 20'000;
// An append that takes this long has waited for the disk, instead of only filling the page cache.
constexpr std::chrono::milliseconds kMinBlockedAppendDuration{200};
constexpr std::chrono::milliseconds kFreeSpaceQueryTimeout{200};

}  // namespace

class WatchedFileSystem::Operation {
 public:
  explicit Operation(WatchedFileSystem& owner, Clock::duration allowance = {}) : owner_(owner) {
    const std::scoped_lock lock(owner_.mutex_);
    entry_ = owner_.operations_.insert(owner_.operations_.end(), {Clock::now(), allowance});
  }
  ~Operation() {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.operations_.erase(entry_);
  }
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;

  [[nodiscard]] Clock::duration get_duration() const { return Clock::now() - entry_->start_time; }

 private:
  WatchedFileSystem& owner_;
  std::list<OperationTimes>::iterator entry_;
};

class WatchedFileSystem::WatchedFile final : public File {
 public:
  WatchedFile(WatchedFileSystem& owner, std::unique_ptr<File> file) : owner_(owner), file_(std::move(file)) {}
  ~WatchedFile() override { owner_.unsynced_bytes_ -= unsynced_bytes_; }
  WatchedFile(const WatchedFile&) = delete;
  WatchedFile& operator=(const WatchedFile&) = delete;

  void append_bytes(std::string_view bytes) override {
    const Operation operation(owner_);
    file_->append_bytes(bytes);
    if (operation.get_duration() >= kMinBlockedAppendDuration) owner_.record_disk_progress();
    unsynced_bytes_ += bytes.size();
    owner_.unsynced_bytes_ += bytes.size();
  }
  std::string read_bytes(uint64_t offset, size_t size) override {
    const Operation operation(owner_);
    return file_->read_bytes(offset, size);
  }
  bool write_back_slice() override {
    const Operation operation(owner_, get_sync_allowance());
    const bool has_written = file_->write_back_slice();
    if (has_written) owner_.record_disk_progress();
    return has_written;
  }
  void sync_contents() override {
    const Operation operation(owner_, get_sync_allowance());
    file_->sync_contents();
    owner_.unsynced_bytes_ -= std::exchange(unsynced_bytes_, 0);
  }
  FileStatus get_status() override { return file_->get_status(); }

 private:
  [[nodiscard]] Clock::duration get_sync_allowance() const {
    return std::chrono::milliseconds(owner_.unsynced_bytes_ / kMinSyncBytesPerMillisecond);
  }

  WatchedFileSystem& owner_;
  std::unique_ptr<File> file_;
  uint64_t unsynced_bytes_ = 0;
};

WatchedFileSystem::WatchedFileSystem(FileSystem& file_system)
    : file_system_(file_system),
      free_bytes_(file_system.get_free_bytes()),
      query_thread_([this](const std::stop_token& stop_token) { serve_free_space_queries(stop_token); }) {}

void WatchedFileSystem::record_disk_progress() {
  const std::scoped_lock lock(mutex_);
  progress_time_ = Clock::now();
}

WatchedFileSystem::Clock::duration WatchedFileSystem::get_stall_duration() const {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  Clock::duration duration{};
  for (const auto& [start_time, allowance] : operations_)
    duration = std::max(duration, now - std::max(start_time + allowance, progress_time_));
  return duration;
}

WatchedFileSystem::Clock::duration WatchedFileSystem::get_operation_duration() const {
  const std::scoped_lock lock(mutex_);
  return operations_.empty() ? Clock::duration() : Clock::now() - operations_.front().start_time;
}

uint64_t WatchedFileSystem::get_free_bytes() {
  std::unique_lock lock(query_mutex_);
  if (completed_query_count_ == requested_query_count_) query_deadline_ = Clock::now() + kFreeSpaceQueryTimeout;
  const uint64_t query_count = ++requested_query_count_;
  query_changed_.notify_all();
  query_changed_.wait_until(lock, Clock::time_point(query_deadline_),
                            [&] { return completed_query_count_ >= query_count; });
  return free_bytes_;
}

void WatchedFileSystem::serve_free_space_queries(const std::stop_token& stop_token) {
  std::unique_lock lock(query_mutex_);
  while (query_changed_.wait(lock, stop_token, [&] { return completed_query_count_ < requested_query_count_; })) {
    const uint64_t query_count = requested_query_count_;
    lock.unlock();
    const uint64_t free_bytes = file_system_.get_free_bytes();
    lock.lock();
    free_bytes_ = free_bytes;
    completed_query_count_ = query_count;
    query_deadline_ = Clock::now() + kFreeSpaceQueryTimeout;
    query_changed_.notify_all();
  }
}

std::unique_ptr<File> WatchedFileSystem::create_file(const std::string& name) {
  const Operation operation(*this);
  return std::make_unique<WatchedFile>(*this, file_system_.create_file(name));
}

std::unique_ptr<File> WatchedFileSystem::open_file(const std::string& name) {
  const Operation operation(*this);
  std::unique_ptr<File> file = file_system_.open_file(name);
  return file ? std::make_unique<WatchedFile>(*this, std::move(file)) : nullptr;
}

void WatchedFileSystem::rename_file(const std::string& old_name, const std::string& new_name) {
  const Operation operation(*this);
  file_system_.rename_file(old_name, new_name);
}

void WatchedFileSystem::remove_file(const std::string& name) {
  const Operation operation(*this);
  file_system_.remove_file(name);
}

void WatchedFileSystem::sync_directory() {
  const Operation operation(*this);
  file_system_.sync_directory();
}

}  // namespace paulimesh
