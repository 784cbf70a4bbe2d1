#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/groups/depth_marks.h"
#include "engine/groups/group_table.h"
#include "engine/groups/member_list.h"
#include "engine/groups/pair_list.h"
#include "engine/groups/shard_layout.h"
#include "engine/groups/weight_dictionary.h"

namespace paulimesh {

// A shard that this worker rotates. Its values are the members of all workers, in the order of their ranks.
struct OwnedShard {
  struct Contribution {
    uint32_t rank;
    uint32_t member_count;
  };

  explicit OwnedShard(MemoryBudget& budget) : pairs(budget), contributions(budget) {}

  PairList pairs;
  Buffer<Contribution> contributions;  // Empty on a single worker.
};

// One round group on one worker. If it is cached, its lists grow from step to step, and the terms that they name stay
// in their slots, as zeros if necessary. Otherwise each list is released as soon as its shard is finished.
struct GroupState {
  GroupState(GroupTable group_table, MemoryBudget& memory_budget)
      : budget(memory_budget),
        table(std::move(group_table)),
        weights(table.get_angles(), budget),
        reservation(budget) {}

  // Discards the lists.
  void reset_shards(const ShardLayout& new_layout, bool is_cached) {
    members.clear();
    owned_shards.clear();
    marks.reset();
    layout = new_layout;
    pair_count = use_count = 0;
    reservation.set_bytes(table.get_byte_count() + layout.get_shard_count() * sizeof(MemberList) +
                          layout.get_local_count() * sizeof(OwnedShard));
    members.reserve(layout.get_shard_count());
    owned_shards.reserve(layout.get_local_count());
    while (members.size() < layout.get_shard_count()) members.emplace_back(budget);
    while (owned_shards.size() < layout.get_local_count()) owned_shards.emplace_back(budget);
    if (is_cached) marks.emplace(budget);
  }
  [[nodiscard]] bool is_cached() const { return marks.has_value(); }

  MemoryBudget& budget;
  const GroupTable table;
  WeightDictionary weights;
  Reservation reservation;
  ShardLayout layout;
  std::optional<DepthMarks> marks;
  std::vector<MemberList> members;       // By shard.
  std::vector<OwnedShard> owned_shards;  // By local index.
  uint64_t use_count = 0;
  Truncation truncation;  // The rule that selects pairs in the present use.
  // If set, the pairs around strings up to this magnitude leave the cache after the present use.
  std::optional<double> eviction_threshold;
  uint64_t pair_count = 0;  // In the lists of `owned_shards`, if the group is cached.
};

}  // namespace paulimesh
