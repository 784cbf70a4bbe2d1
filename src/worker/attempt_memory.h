#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "engine/support/memory_budget.h"
#include "worker/attempt_state.h"

namespace paulimesh {

class AttemptMemory;

// The attempts that share a worker's memory.
struct MemoryArbiter {
  MemoryBudget& budget;
  std::mutex mutex{};
  std::vector<AttemptMemory*> attempts{};
};

// One attempt's budget and reservation. Caches, and a step that exceeds its estimate, may borrow any free memory of
// the worker. An attempt that then lacks reserved memory evicts the caches, and stops the attempt that overran.
// Thread-safe.
class AttemptMemory {
 public:
  AttemptMemory(MemoryArbiter& arbiter, AttemptState& state);
  ~AttemptMemory() { release_reservation(); }
  AttemptMemory(const AttemptMemory&) = delete;
  AttemptMemory& operator=(const AttemptMemory&) = delete;

  [[nodiscard]] MemoryBudget& get_budget() { return budget_; }
  // AttemptOrder::memory_bytes, or its extension.
  [[nodiscard]] uint64_t get_reserved_bytes() const;
  // The worker's memory that nothing else has reserved or requires.
  [[nodiscard]] uint64_t get_available_bytes() const;
  // Returns whether the reservation covers `required_bytes`, after extending it if the worker has room.
  bool extend_reservation(uint64_t required_bytes);
  // Waits until cancelled attempts have released the memory of this reservation.
  void wait_for_predecessors() const;
  // Once the attempt has freed its memory.
  void release_reservation();
  // Whether another attempt has cancelled this one to get its reserved memory back.
  [[nodiscard]] bool is_stopped_for_overrun() const { return is_stopped_for_overrun_; }
  // Whether no other attempt has been on the worker since the last reset_exclusivity.
  [[nodiscard]] bool is_exclusive() const { return is_exclusive_; }
  void reset_exclusivity();
  // For set_resident_margin_flag. It is true for a small attempt without peers, since memory that no budget counts is
  // mostly that of messages and plans.
  [[nodiscard]] const std::atomic<bool>& get_margin_flag() const { return may_use_margin_; }

 private:
  [[nodiscard]] uint64_t get_ordered_bytes() const;
  void update_margin_flag();
  // These two require the arbiter's mutex.
  [[nodiscard]] uint64_t compute_available_bytes() const;
  void stop_overrunning_attempt(uint64_t required_bytes) const;
  [[nodiscard]] uint64_t count_cancelled_bytes() const;
  // Waits while cancelled attempts hold memory and fewer than `byte_count` bytes are free. Returns whether it waited.
  bool wait_for_release(uint64_t byte_count) const;  // NOLINT(modernize-use-nodiscard)

  MemoryArbiter& arbiter_;
  AttemptState& state_;
  MemoryBudget budget_;
  std::atomic<uint64_t> extended_bytes_ = 0;
  std::atomic<bool> is_stopped_for_overrun_ = false;
  std::atomic<bool> is_exclusive_ = false;
  std::atomic<bool> may_use_margin_ = false;
};

}  // namespace paulimesh
