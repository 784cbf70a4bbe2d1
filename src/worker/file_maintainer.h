#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "net/thread_group.h"
#include "protocol/messages.h"
#include "worker/file_fetcher.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Copies, verifies and deletes the files that the leader names, and scrubs the store, on background threads.
class FileMaintainer {
 public:
  explicit FileMaintainer(WorkerContext& context);
  ~FileMaintainer();
  FileMaintainer(const FileMaintainer&) = delete;
  FileMaintainer& operator=(const FileMaintainer&) = delete;

  // Replaces the previous lists, and cancels the copies and verifications that are no longer listed. Does not block.
  // The background copies leave a slot to the others.
  void set_orders(const DesiredState& state);
  // Adds the health of the store, the progress of the copies and the passed verifications.
  void add_files_to_report(WorkerReport& report);

 private:
  void dispatch_orders();
  void start_copies();
  void copy_file(const FileLocation& location, const std::atomic<bool>& cancelled);
  // Only the dispatcher calls it, and only without pending deletions, so that none can follow a passed verification.
  void start_verification();
  void verify_file(const VerificationOrder& order);
  void scrub_periodically();

  WorkerContext& context_;
  ReadAheadBudget read_ahead_budget_{context_.settings.memory_bytes};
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
  std::set<std::string> failed_names_;                 // Ordered files whose last copy has failed.
  std::map<uint64_t, FileReference> files_to_verify_;  // By VerificationOrder::number, until it has passed.
  std::map<uint64_t, std::string> verified_names_;     // By that number, while the order is listed.
  bool is_verifying_ = false;
  ThreadGroup copies_;
  std::jthread dispatcher_;
  std::jthread scrubber_;
};

}  // namespace paulimesh
