#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "engine/orbit_rounds/shard_rotator.h"

namespace paulimesh {

// Divides round groups into shards, and distributes those among a worker's threads.
class GroupRotator {
 public:
  GroupRotator(const EngineOptions& options, WorkerOperator& terms)
      : options_(options), terms_(terms), state_budget_(UINT64_MAX, &terms.context.budget) {}

  // `totals` are those of a scaling pass, summed over all workers.
  void record_totals(const StepTotals& totals);
  // Equal on all workers for a group with a crossing gate.
  [[nodiscard]] size_t choose_shard_count(const CachedGroup& group) const;
  // Returns null without a crossing gate. The result is valid until the next call.
  const Neighborhood* get_neighborhood(const FrameTable& table);
  // Collective.
  void rotate_shards(const OrbitRoundContext& context);
  // Must precede a change of the partition map.
  void release_memory();

 private:
  [[nodiscard]] size_t count_useful_threads() const;
  // Returns one rotator for each useful thread. A rotator keeps its shard while the index grows, so it belongs to a
  // task of the pool and not to a thread.
  std::span<const std::unique_ptr<ShardRotator>> prepare_rotators(size_t shard_count);
  void rotate_local_shards(const OrbitRoundContext& context, std::span<const uint32_t> shards);
  void rotate_crossing_shards(const OrbitRoundContext& context, std::span<const uint32_t> shards);

  const EngineOptions& options_;
  WorkerOperator& terms_;
  MemoryBudget state_budget_;  // Of `shard_states_`.
  std::vector<std::unique_ptr<ShardRotator>> rotators_;
  std::vector<ShardState> shard_states_;
  std::map<std::vector<Label>, Neighborhood> neighborhoods_;  // By FrameTable::get_crossing_labels.
  // These two are equal on all workers.
  uint64_t mean_term_count_ = 0;
  uint64_t mean_thread_count_ = 1;
};

}  // namespace paulimesh
