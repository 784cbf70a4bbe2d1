#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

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
  struct Operand {
    float value;
    float orbit_size;
  };

  struct ValueAddress {
    Value* value;
  };

  void read_requests(const Task& task);
  void sort_sources();
  void merge_ghosts(const Task& task, const Entries* old_entries);
  void build_entries(const Task& task, Ghost& ghost, KeyView key);
  void expand_hubs(const Task& task);
  void apply_entries(const GroupTable& group);
  // Adds the branches of `operands_` to their partners, and fills `sums_`.
  void multiply_batch(const GroupTable& group, size_t first_entry);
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
  Entries entries_;  // The slots of the hubs' paths follow those of the entries.
  Buffer<Value> path_addends_;
  // The next five have an element for each entry of a batch; `addends_` has four such arrays.
  Buffer<Operand> operands_;
  Buffer<GroupTable::EntryFactors> factors_;
  Buffer<ValueAddress> addresses_;
  Buffer<Value> addends_;
  Buffer<Value> sums_;  // Of the partners' branches before this entry, modulo 2^32, and of all.
  SlotResolver resolver_;
};

}  // namespace paulimesh::layers
