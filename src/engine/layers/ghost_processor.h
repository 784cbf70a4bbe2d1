#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/entry_multiplier.h"
#include "engine/layers/ghost_list.h"
#include "engine/layers/slot_resolver.h"
#include "engine/layers/task_exchange.h"

namespace paulimesh::layers {

// Applies one task of a stage to this worker's terms, for one thread.
class GhostProcessor {
 public:
  struct Task {
    const Stage& stage;
    GroupTools& tools;
    GhostList& list;
    std::span<const Announcement> local_announcements;
    std::span<const PeerSectionView> requests;
    TaskSectionWriter& replies;
  };

  GhostProcessor(const LayerContext& context, uint32_t thread_index, MemoryBudget& cache_budget);

  // After BlockLimitReached, no value and no ghost has changed, so the task can be repeated.
  void run_task(const Task& task, StageTotals& totals);

 private:
  void read_requests(const Task& task);
  void sort_sources();
  // Fills `new_values_`.
  void update_values(const Task& task);
  void merge_ghosts(const Task& task, const Entries* old_entries);
  // Runs append_entries, but outside of the caller's loop.
  void build_entries(const Task& task, Ghost& ghost, KeyView key);
  void append_entries(const Task& task, Ghost& ghost, KeyView key);
  void expand_hubs(const Task& task);
  void apply_entries(const GroupTable& group);
  void apply_paths();
  void store_ghosts(GhostList& list, std::unique_ptr<Entries> cached_entries);

  const LayerContext& context_;
  MemoryBudget& cache_budget_;
  const uint32_t rank_;
  std::array<double, OrbitSizes::kMaxCodeCount> inverse_orbit_sizes_{};
  ModeList modes_;
  StageTotals totals_;
  std::vector<ByteReader> operand_readers_;  // By peer.
  std::vector<ByteWriter> replies_;          // By peer.
  Buffer<Announcement> sources_;
  Buffer<Announcement> hubs_;
  Buffer<uint64_t> source_order_;  // The component hash, and below it the index in `sources_`.
  Buffer<uint32_t> bucket_ends_;
  Buffer<Ghost> ghosts_;
  Buffer<Slot> removed_slots_;
  Buffer<char> remote_keys_;
  Buffer<Value> new_values_;  // By old ghost.
  Entries entries_;           // The hubs' paths follow the entries. Their codes are only signs.
  Buffer<Value> path_addends_;
  Buffer<uint32_t> entry_offsets_;  // By ghost of the multiplier's batch, and for the end.
  Buffer<uint32_t> local_indices_;  // These two select ghosts by their kind.
  Buffer<uint32_t> remote_indices_;
  EntryMultiplier multiplier_;
  SlotResolver resolver_;
};

}  // namespace paulimesh::layers
