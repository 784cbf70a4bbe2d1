#pragma once

#include <cstdint>
#include <optional>

#include "engine/groups/shard_layout.h"
#include "engine/memory_budget.h"
#include "engine/step_totals.h"

namespace paulimesh {

// Decides whether pairs are cached and how they are divided into shards. Decisions use only sums over all workers, so
// the workers agree. They change no bit of a result.
class CachePolicy {
 public:
  explicit CachePolicy(uint32_t group_order) : group_order_(group_order) {}

  // Starts with an empty cache. `stored_count` is over all workers, and `thread_count` is their mean.
  void reset_policy(uint32_t worker_count, uint32_t thread_count, uint64_t stored_count);
  // Returns whether the cache has to be discarded after a scaling pass with `totals`.
  [[nodiscard]] bool record_totals(const StepTotals& totals);
  // Returns this worker's addend of StepTotals::memory_shortage_count.
  [[nodiscard]] bool lacks_memory(const MemoryBudget& budget) const;

  // Returns GroupState::eviction_threshold for a group whose gates select magnitudes above `selected_magnitude`.
  [[nodiscard]] std::optional<double> choose_eviction_threshold(uint64_t use_count, double selected_magnitude) const;

  [[nodiscard]] bool allows_cache() const { return allows_cache_; }
  [[nodiscard]] const ShardLayout& get_layout() const { return layout_; }

 private:
  uint32_t group_order_;
  ShardLayout layout_;
  bool allows_cache_ = false;
  bool has_idle_pairs_ = false;
  uint64_t stored_count_ = 0;
  double growth_ = 0;       // The relative growth of the stored terms in the last scaling span.
  double wasted_work_ = 0;  // Since the cache was empty, in cached pairs.
};

}  // namespace paulimesh
