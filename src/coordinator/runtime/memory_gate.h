#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace paulimesh {

// Bounds the memory of one kind of concurrent work: it admits tasks while their sizes add up to its capacity, and one
// more of any size. A large task therefore never waits for small ones, nor they for it. The requests of one user
// leave a quarter of the capacity to others, and users take turns with the oversize task. A user without a task
// who has waited for `preemption_delay` asks for the preemption of another user's oversize task. Thread-safe.
class MemoryGate {
 public:
  // The task stays admitted until its ticket is destroyed.
  using Ticket = std::shared_ptr<void>;
  static constexpr uint64_t kOversizeBytes = UINT64_MAX;

  // `activity` follows "the coordinator is" in a message.
  MemoryGate(std::string activity, uint64_t capacity_bytes,
             std::chrono::milliseconds preemption_delay = std::chrono::seconds(10))
      : activity_(std::move(activity)),
        max_user_bytes_(capacity_bytes / 4 * 3),
        preemption_delay_(preemption_delay),
        free_bytes_(capacity_bytes) {}

  // Waits for room. Throws RequestError after `timeout`, or when the client of this thread's request has gone.
  Ticket acquire_ticket(uint64_t byte_count, std::chrono::seconds timeout = std::chrono::seconds(30));

  // Runs `action`, whose memory is not known beforehand, under a heap limit of `usual_bytes`. If that is too little, it
  // repeats it as the oversize task under `max_bytes`. Sets `retained_bytes` to what the action has left allocated.
  // Throws InvalidInput if the action needs more, or over five minutes for a request. It stops when its client has
  // gone.
  Ticket run_limited(uint64_t usual_bytes, uint64_t max_bytes, const std::function<void()>& action,
                     uint64_t& retained_bytes);

 private:
  // A task above `max_user_bytes_` must be its user's only one, so that the oversize task remains for others.
  [[nodiscard]] bool is_within_user_share(const std::string& user, uint64_t byte_count) const;
  [[nodiscard]] bool can_admit_task(const std::string& user, uint64_t byte_count) const;
  [[nodiscard]] uint64_t run_with_limits(uint64_t limit_bytes, const std::function<void()>& action) const;

  const std::string activity_;
  const uint64_t max_user_bytes_;
  const std::chrono::milliseconds preemption_delay_;
  std::mutex mutex_;
  std::condition_variable released_;
  uint64_t free_bytes_;
  bool has_oversize_task_ = false;
  std::string last_oversize_user_;
  std::function<void()> preempt_oversize_task_;
  std::map<std::string, uint64_t> bytes_by_user_;       // Without the oversize task.
  std::multimap<std::string, uint64_t> waiting_tasks_;  // The user and size of each.
};

}  // namespace paulimesh
