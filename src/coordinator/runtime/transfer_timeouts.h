#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>

#include "logging/mutex.h"

namespace paulimesh {

// The workers whose last transfer with the leader has timed out. A job task that has waited long for a thread skips
// them, so that the time in the queue does not grow with the number of jobs that need those workers. Thread-safe.
class TransferTimeouts {
 public:
  using Clock = std::chrono::steady_clock;

  using TransferObserver = std::function<void(const std::string& worker_name)>;

  // While it exists, this thread's transfers belong to a job task that has been queued for `queue_duration`. Each
  // begins with a call of `observer`, if that is set.
  class TaskScope {
   public:
    TaskScope(Clock::duration queue_duration, TransferObserver observer);
    ~TaskScope();
    TaskScope(const TaskScope&) = delete;
    TaskScope& operator=(const TaskScope&) = delete;
  };

  // Calls `transfer` and records its outcome, or throws NetworkError if the worker is skipped.
  void run_transfer(const std::string& worker_name, const std::function<void()>& transfer);

  void record_timeout(const std::string& worker_name, std::string message, Clock::time_point now);
  // Throws NetworkError if a task that has been queued for `queue_duration` must skip the worker.
  void check_worker(const std::string& worker_name, Clock::duration queue_duration, Clock::time_point now);

 private:
  struct Timeout {
    std::string message;
    Clock::time_point time;
  };

  Mutex mutex_;
  std::map<std::string, Timeout> timeouts_ PAULIMESH_GUARDED_BY(mutex_);
};

}  // namespace paulimesh
