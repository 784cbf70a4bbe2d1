#include "coordinator/runtime/transfer_timeouts.h"

#include <fmt/format.h>

#include "net/network_error.h"

namespace paulimesh {
namespace {

// A transfer that fails sooner does not delay other tasks much.
constexpr std::chrono::seconds kMinTimeoutDuration{1};
// A task that has been queued for longer skips the workers that have timed out.
constexpr std::chrono::seconds kMaxQueueDuration{4};
// If the leader's own link has failed, finding a timeout for each worker of a large cluster takes minutes. So a task
// that has been queued for longer than this skips all workers, if that many have timed out.
constexpr std::chrono::seconds kMaxLinkFailureQueueDuration{10};
constexpr size_t kLinkFailureWorkerCount = 8;
// Timeouts expire, since the same jobs may always be last in the queue. With one further timeout's duration for each
// worker, the repeated tries occupy at most one thread on average.
constexpr std::chrono::seconds kMinExpiryDuration{15};
constexpr std::chrono::seconds kExpiryDurationPerWorker{3};

thread_local TransferTimeouts::Clock::duration task_queue_duration{};
thread_local TransferTimeouts::TransferObserver task_observer;

}  // namespace

TransferTimeouts::TaskScope::TaskScope(Clock::duration queue_duration, TransferObserver observer) {
  task_queue_duration = queue_duration;
  task_observer = std::move(observer);
}

TransferTimeouts::TaskScope::~TaskScope() {
  task_queue_duration = {};
  task_observer = nullptr;
}

void TransferTimeouts::run_transfer(const std::string& worker_name, const std::function<void()>& transfer) {
  const Clock::time_point start_time = Clock::now();
  check_worker(worker_name, task_queue_duration, start_time);
  if (task_observer) task_observer(worker_name);
  try {
    transfer();
  } catch (const NetworkError& error) {
    if (Clock::now() - start_time >= kMinTimeoutDuration) record_timeout(worker_name, error.what(), Clock::now());
    throw;
  }
  const MutexLock lock(mutex_);
  timeouts_.erase(worker_name);
}

void TransferTimeouts::record_timeout(const std::string& worker_name, std::string message, Clock::time_point now) {
  const MutexLock lock(mutex_);
  timeouts_[worker_name] = {std::move(message), now};
}

void TransferTimeouts::check_worker(const std::string& worker_name, Clock::duration queue_duration,
                                    Clock::time_point now) {
  if (queue_duration <= kMaxQueueDuration) return;
  const MutexLock lock(mutex_);
  const auto expiry_duration = kMinExpiryDuration + kExpiryDurationPerWorker * std::ssize(timeouts_);
  std::erase_if(timeouts_, [&](const auto& entry) { return now - entry.second.time > expiry_duration; });
  if (const auto timeout = timeouts_.find(worker_name); timeout != timeouts_.end()) {
    throw NetworkError(timeout->second.message);
  }
  if (queue_duration > kMaxLinkFailureQueueDuration && timeouts_.size() >= kLinkFailureWorkerCount) {
    throw NetworkError(
        fmt::format("not tried, since the leader's transfers with {} other workers have timed out", timeouts_.size()));
  }
}

}  // namespace paulimesh
