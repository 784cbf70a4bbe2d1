#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "storage/file_system.h"

namespace paulimesh {

// Forwards to another file system, and times the operations in progress, since those on a hung disk never return.
class WatchedFileSystem final : public FileSystem {
 public:
  using Clock = std::chrono::steady_clock;

  explicit WatchedFileSystem(FileSystem& file_system);

  // Returns the longest time for which an operation in progress has waited while the disk wrote no data, or 0. Never
  // waits for the disk.
  [[nodiscard]] Clock::duration get_stall_duration() const;
  // Returns the age of the oldest operation in progress, without a sync's allowance for its bytes, or 0.
  [[nodiscard]] Clock::duration get_operation_duration() const;

  std::unique_ptr<File> create_file(const std::string& name) override;
  std::unique_ptr<File> open_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override;
  // Not watched, since the number of unsynced bytes is unknown.
  void sync_files(const std::vector<std::string>& names) override { file_system_.sync_files(names); }
  std::map<std::string, FileStatus> list_files() override { return file_system_.list_files(); }
  // Returns the previous value if the file system does not respond promptly, since heartbeats call this.
  uint64_t get_free_bytes() override;
  [[nodiscard]] uint64_t count_hidden_files() const override { return file_system_.count_hidden_files(); }

 private:
  class Operation;
  class WatchedFile;

  struct OperationTimes {
    Clock::time_point start_time;
    Clock::duration allowance;
  };

  void record_disk_progress();
  void serve_free_space_queries(const std::stop_token& stop_token);

  FileSystem& file_system_;
  std::atomic<uint64_t> unsynced_bytes_ = 0;
  mutable std::mutex mutex_;
  std::list<OperationTimes> operations_;  // In the order of their starts.
  Clock::time_point progress_time_;

  std::mutex query_mutex_;
  std::condition_variable_any query_changed_;
  uint64_t requested_query_count_ = 0;
  uint64_t completed_query_count_ = 0;
  Clock::time_point query_deadline_;  // While a query is pending.
  uint64_t free_bytes_;
  std::jthread query_thread_;
};

}  // namespace paulimesh
