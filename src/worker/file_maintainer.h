#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "net/thread_group.h"
#include "protocol/messages.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Copies and deletes the files that the leader names, and scrubs the store, on background threads.
class FileMaintainer {
 public:
  explicit FileMaintainer(WorkerContext& context);
  ~FileMaintainer();
  FileMaintainer(const FileMaintainer&) = delete;
  FileMaintainer& operator=(const FileMaintainer&) = delete;

  // Replaces the previous lists, and cancels the copies that are no longer listed. Does not block. The last
  // `background_copy_count` copies leave a slot to the others.
  void set_orders(std::vector<FileLocation> files_to_copy, std::vector<std::string> files_to_delete,
                  size_t background_copy_count = 0);
  // Adds the health of the store and the progress of the copies.
  void add_files_to_report(WorkerReport& report);

 private:
  void dispatch_orders();
  void start_copies();
  void copy_file(const FileLocation& location, const std::atomic<bool>& cancelled);
  void scrub_periodically();

  WorkerContext& context_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::condition_variable stopped_;
  std::atomic<bool> stopping_ = false;
  std::vector<FileLocation> files_to_copy_;
  std::vector<std::string> files_to_delete_;
  std::map<std::string, std::atomic<bool>> cancellation_flags_;  // One for each running copy.
  std::map<std::string, std::chrono::steady_clock::time_point> retry_times_;
  std::map<std::string, uint64_t> copied_bytes_;  // Of each running copy that has received a record.
  std::set<std::string> background_names_;
  std::set<std::string> failed_names_;  // Ordered files whose last copy has failed.
  ThreadGroup copies_;
  std::jthread dispatcher_;
  std::jthread scrubber_;
};

}  // namespace paulimesh
