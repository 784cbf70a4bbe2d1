#pragma once

#include <chrono>
#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "coordinator/runtime/job_tasks.h"
#include "logging/mutex.h"

namespace paulimesh {

// Decides when the job tasks that read or write files on workers start. They start in order, but one that needs a
// worker on which earlier tasks are delayed lets the others pass, and delayed tasks leave threads to them. Thread-safe.
class FileTaskQueue {
 public:
  using Clock = std::chrono::steady_clock;

  // Each task may hold a result writer, so this bounds their memory.
  static constexpr size_t kMaxTaskCount = 8;
  static constexpr size_t kMaxUndelayedTaskCount = 4;
  // A task that has run for this long is delayed, on the worker of its last transfer.
  static constexpr std::chrono::seconds kDelayDuration{1};

  // A worker is slow for kSlowWorkerDuration after a task has spent kSlowTransferDuration on one transfer with it.
  // Tasks that read from slow workers leave the last threads to the others.
  static constexpr size_t kReservedTaskCount = 2;
  static constexpr std::chrono::seconds kSlowTransferDuration{5};
  static constexpr std::chrono::seconds kSlowWorkerDuration{120};

  struct StartedTask {
    uint64_t id = 0;
    JobTask task;
  };

  void add_task(JobTask task);
  // Returns a task that the caller must run now, and then pass to end_task.
  std::optional<StartedTask> start_next_task(Clock::time_point now);
  void record_transfer(uint64_t task_id, const std::string& worker_name, Clock::time_point now = Clock::now());
  void end_task(uint64_t task_id);

 private:
  struct RunningTask {
    Clock::time_point start_time;
    std::string worker_name{};
    Clock::time_point transfer_time{};  // The start of its last transfer.
  };

  Mutex mutex_;
  std::list<JobTask> queued_tasks_ PAULIMESH_GUARDED_BY(mutex_);
  std::map<uint64_t, RunningTask> running_tasks_ PAULIMESH_GUARDED_BY(mutex_);
  std::map<std::string, Clock::time_point> slow_until_ PAULIMESH_GUARDED_BY(mutex_);  // By worker.
  uint64_t started_count_ PAULIMESH_GUARDED_BY(mutex_) = 0;
};

}  // namespace paulimesh
