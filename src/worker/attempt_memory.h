#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "base/memory_budget.h"
#include "worker/attempt_state.h"

namespace paulimesh {

class AttemptMemory;

// The attempts that share a worker's memory.
struct MemoryArbiter {
  MemoryBudget& budget;
  std::mutex mutex{};
  std::vector<AttemptMemory*> attempts{};
  std::vector<std::atomic<bool>*> pilot_interruption_flags{};  // Guarded by `mutex`.
  std::atomic<uint32_t> active_task_count = 0;                 // Of UnreservedTaskScope.
  std::atomic<uint64_t> ended_task_count = 0;
  std::atomic<uint32_t> waiting_thread_count = 0;  // Of attempts, for those tasks. No pilot starts meanwhile.
  std::mutex parse_retry_mutex{};                  // Parses that have failed together must not fail together again.
};

// Counts a parse of a job or a pilot for the lifetime of this object. No reservation covers their memory, which they
// soon release. They must not wait for memory while they hold any, since attempts wait for them.
class UnreservedTaskScope {
 public:
  // An attempt that has waited long for memory sets `interruption_flag`, if there is one.
  explicit UnreservedTaskScope(MemoryArbiter& arbiter, std::atomic<bool>* interruption_flag = nullptr);
  ~UnreservedTaskScope();
  UnreservedTaskScope(const UnreservedTaskScope&) = delete;
  UnreservedTaskScope& operator=(const UnreservedTaskScope&) = delete;

 private:
  MemoryArbiter& arbiter_;
  std::atomic<bool>* interruption_flag_;
};

// One attempt's budget and reservation. Caches, and a step that exceeds its estimate, may borrow any free memory of
// the worker. An attempt that then lacks reserved memory evicts the caches, waits for parses and pilots, and stops the
// attempt that overran. Thread-safe.
class AttemptMemory {
 public:
  static constexpr std::chrono::seconds kReleaseTimeout{10};

  AttemptMemory(MemoryArbiter& arbiter, AttemptState& state);
  ~AttemptMemory() { release_reservation(); }
  AttemptMemory(const AttemptMemory&) = delete;
  AttemptMemory& operator=(const AttemptMemory&) = delete;

  [[nodiscard]] MemoryBudget& get_budget() { return budget_; }
  // AttemptOrder::memory_bytes, or its extension.
  [[nodiscard]] uint64_t get_reserved_bytes() const;
  // The worker's memory that nothing else has reserved or requires.
  [[nodiscard]] uint64_t get_available_bytes() const;
  // Returns whether the reservation covers `required_bytes`, after extending it if the worker has room. An attempt
  // that ignores its estimate reserves all but kSmallRunReserveFraction, which thereby limits the other attempts.
  bool extend_reservation(uint64_t required_bytes);
  // Waits until cancelled attempts have released the memory of this reservation.
  void wait_for_predecessors() const;
  // Calls `parse_job`, and again when the worker has the memory for which it threw HeapLimitExceeded. Rethrows that
  // after `timeout`, so that the leader finds it more. A parse that needs over half of the worker's memory waits only
  // for pilots and other parses.
  void retry_parse_on_shortage(const std::function<void()>& parse_job,
                               std::chrono::milliseconds timeout = kReleaseTimeout);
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
  // These three return whether the caller should try again to get `byte_count` bytes.
  bool handle_shortage(uint64_t byte_count);
  bool wait_for_unreserved_tasks(uint64_t byte_count);
  bool wait_for_parse_memory(uint64_t byte_count, std::chrono::steady_clock::time_point deadline);
  // These two require the arbiter's mutex.
  [[nodiscard]] uint64_t compute_available_bytes() const;
  void stop_overrunning_attempt(uint64_t required_bytes) const;
  [[nodiscard]] uint64_t count_cancelled_bytes() const;
  [[nodiscard]] uint64_t count_attempt_bytes() const;  // Required by all attempts.
  // Waits while cancelled attempts hold memory and fewer than `byte_count` bytes are free. Returns whether it waited.
  bool wait_for_release(uint64_t byte_count) const;  // NOLINT(modernize-use-nodiscard)

  MemoryArbiter& arbiter_;
  AttemptState& state_;
  MemoryBudget budget_;
  std::atomic<uint64_t> extended_bytes_ = 0;
  std::atomic<uint64_t> known_task_count_ = 0;  // MemoryArbiter::ended_task_count at the previous shortage.
  std::atomic<bool> is_stopped_for_overrun_ = false;
  std::atomic<bool> is_exclusive_ = false;
  std::atomic<bool> may_use_margin_ = false;
};

}  // namespace paulimesh
