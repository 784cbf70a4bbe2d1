#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

namespace paulimesh {

// Bounds the memory of one kind of concurrent work: it admits tasks while their sizes add up to its capacity, and one
// more of any size. A large task therefore never waits for small ones, nor they for it. Thread-safe.
class MemoryGate {
 public:
  // The task stays admitted until its ticket is destroyed.
  using Ticket = std::shared_ptr<void>;
  static constexpr uint64_t kOversizeBytes = UINT64_MAX;

  // `activity` follows "the coordinator is" in a message.
  MemoryGate(std::string activity, uint64_t capacity_bytes)
      : activity_(std::move(activity)), free_bytes_(capacity_bytes) {}

  // Waits for room. Throws RequestError after a timeout.
  Ticket acquire_ticket(uint64_t byte_count);

  // Runs `action`, whose memory is not known beforehand, under a heap limit of `usual_bytes`. If that is too little, it
  // repeats it as the oversize task under `max_bytes`. Sets `retained_bytes` to what the action has left allocated.
  // Throws InvalidInput if the action needs more.
  Ticket run_limited(uint64_t usual_bytes, uint64_t max_bytes, const std::function<void()>& action,
                     uint64_t& retained_bytes);

 private:
  const std::string activity_;
  std::mutex mutex_;
  std::condition_variable released_;
  uint64_t free_bytes_;
  bool has_oversize_task_ = false;
};

}  // namespace paulimesh
