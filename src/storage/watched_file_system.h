#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <set>

#include "storage/file_system.h"

namespace paulimesh {

// Forwards to another file system, and times the operations in progress, since those on a hung disk never return.
class WatchedFileSystem final : public FileSystem {
 public:
  using Clock = std::chrono::steady_clock;

  explicit WatchedFileSystem(FileSystem& file_system) : file_system_(file_system) {}

  // Returns the age of the oldest operation in progress, or 0. Never waits for the disk.
  [[nodiscard]] Clock::duration get_stall_duration() const;
  // The same, but without subtracting the time that a sync is allowed for its bytes.
  [[nodiscard]] Clock::duration get_operation_duration() const;

  std::unique_ptr<File> create_file(const std::string& name) override;
  std::unique_ptr<File> open_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override;
  // Not watched, since the number of unsynced bytes is unknown.
  void sync_files(const std::vector<std::string>& names) override { file_system_.sync_files(names); }
  std::map<std::string, FileStatus> list_files() override { return file_system_.list_files(); }
  uint64_t get_free_bytes() override { return file_system_.get_free_bytes(); }
  [[nodiscard]] uint64_t count_hidden_files() const override { return file_system_.count_hidden_files(); }

 private:
  class Operation;
  class WatchedFile;

  FileSystem& file_system_;
  std::atomic<uint64_t> unsynced_bytes_ = 0;
  mutable std::mutex mutex_;
  std::multiset<Clock::time_point> start_times_;  // With the allowances.
  std::multiset<Clock::time_point> actual_start_times_;
};

}  // namespace paulimesh
