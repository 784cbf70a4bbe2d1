#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <stdexcept>
#include <vector>

namespace paulimesh {

// A limit on memory or on term indices would be exceeded. `required` and `limit` have the same unit.
class LimitExceeded : public std::runtime_error {
 public:
  LimitExceeded(const std::string& message, uint64_t required_amount, uint64_t limit_amount)
      : std::runtime_error(message), required(required_amount), limit(limit_amount) {}
  uint64_t required;
  uint64_t limit;
};

// A cache only saves time, so forecasts and reservations omit it. A child of a cache's budget is a cache too.
enum class MemoryUse : uint8_t { kRequired, kCache };

// Counts bytes against a limit, and against the limit of `parent` if there is one. Thread-safe.
class MemoryBudget {
 public:
  // Tries to free at least `byte_count` bytes, and returns whether it has freed any. It must not reserve memory.
  using Reclaimer = std::function<bool(uint64_t byte_count)>;

  explicit MemoryBudget(uint64_t limit_bytes = UINT64_MAX, MemoryBudget* parent = nullptr,
                        MemoryUse use = MemoryUse::kRequired)
      : limit_bytes_(limit_bytes),
        parent_(parent),
        is_cache_(use == MemoryUse::kCache || (parent != nullptr && parent->is_cache_)) {}

  // A reservation that exceeds a limit calls the evictors of all budgets under that limit, the one with the largest
  // cache first. So any thread of any run may call `evictor` at any time, until it is reset to null.
  void set_evictor(Reclaimer evictor);
  // The last resort of a reservation under this budget, after the evictors. Must precede all reservations.
  void set_shortage_handler(Reclaimer handler) { shortage_handler_ = std::move(handler); }
  // Up to this size of this budget, get_free_bytes counts the caches of the parent's other children as free.
  void set_granted_bytes(uint64_t byte_count) { granted_bytes_ = byte_count; }

  // Throws LimitExceeded, and then reserves nothing.
  void reserve_bytes(uint64_t byte_count);
  void release_bytes(uint64_t byte_count) { subtract_bytes(byte_count, is_cache_); }
  [[nodiscard]] uint64_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }
  // What can be reserved now under this limit and those of the parents.
  [[nodiscard]] uint64_t get_free_bytes() const;
  [[nodiscard]] uint64_t get_peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] uint64_t get_cache_bytes() const;
  // The used bytes without caches, and their peak since the previous call.
  [[nodiscard]] uint64_t get_required_bytes() const { return required_bytes_; }
  uint64_t take_peak_required_bytes() { return peak_required_bytes_.exchange(required_bytes_); }

 private:
  void add_bytes(uint64_t byte_count, bool is_cache);
  void subtract_bytes(uint64_t byte_count, bool is_cache);
  bool reclaim_bytes(uint64_t byte_count);
  bool evict_caches(uint64_t byte_count);
  [[nodiscard]] bool is_within(const MemoryBudget& ancestor) const;
  MemoryBudget& get_root() { return parent_ != nullptr ? parent_->get_root() : *this; }

  const uint64_t limit_bytes_;
  MemoryBudget* parent_;
  const bool is_cache_;
  std::atomic<uint64_t> granted_bytes_ = 0;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> peak_bytes_ = 0;
  std::atomic<uint64_t> required_bytes_ = 0;
  std::atomic<uint64_t> peak_required_bytes_ = 0;
  Reclaimer shortage_handler_;
  // The root's mutex guards its list and the evictors of all budgets. A heap meter makes allocations reenter it.
  std::recursive_mutex eviction_mutex_;
  std::vector<MemoryBudget*> evictable_budgets_;
  Reclaimer evictor_;
};

}  // namespace paulimesh
