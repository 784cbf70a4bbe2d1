#include "storage/watched_file_system.h"

#include <algorithm>
#include <utility>

namespace paulimesh {
namespace {

// A sync may have to wait for the unsynced bytes of all files, so it is allowed the time that they take at this rate.
constexpr uint64_t kMinSyncBytesPerMillisecond = 20'000;

}  // namespace

class WatchedFileSystem::Operation {
 public:
  explicit Operation(WatchedFileSystem& owner, Clock::duration allowance = {}) : owner_(owner) {
    const std::scoped_lock lock(owner_.mutex_);
    entry_ = owner_.start_times_.insert(Clock::now() + allowance);
    actual_entry_ = owner_.actual_start_times_.insert(Clock::now());
  }
  ~Operation() {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.start_times_.erase(entry_);
    owner_.actual_start_times_.erase(actual_entry_);
  }
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;

 private:
  WatchedFileSystem& owner_;
  std::multiset<Clock::time_point>::iterator entry_;
  std::multiset<Clock::time_point>::iterator actual_entry_;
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
    unsynced_bytes_ += bytes.size();
    owner_.unsynced_bytes_ += bytes.size();
  }
  std::string read_bytes(uint64_t offset, size_t size) override {
    const Operation operation(owner_);
    return file_->read_bytes(offset, size);
  }
  void sync_contents() override {
    const std::chrono::milliseconds allowance(owner_.unsynced_bytes_ / kMinSyncBytesPerMillisecond);
    const Operation operation(owner_, allowance);
    file_->sync_contents();
    owner_.unsynced_bytes_ -= std::exchange(unsynced_bytes_, 0);
  }
  FileStatus get_status() override { return file_->get_status(); }

 private:
  WatchedFileSystem& owner_;
  std::unique_ptr<File> file_;
  uint64_t unsynced_bytes_ = 0;
};

WatchedFileSystem::Clock::duration WatchedFileSystem::get_stall_duration() const {
  const std::scoped_lock lock(mutex_);
  return start_times_.empty() ? Clock::duration() : std::max(Clock::now() - *start_times_.begin(), Clock::duration());
}

WatchedFileSystem::Clock::duration WatchedFileSystem::get_operation_duration() const {
  const std::scoped_lock lock(mutex_);
  return actual_start_times_.empty() ? Clock::duration() : Clock::now() - *actual_start_times_.begin();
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
