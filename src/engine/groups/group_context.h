#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "engine/groups/shard_executor.h"

namespace paulimesh {

// One application of a round group.
struct GroupContext {
  WorkerOperator& terms;
  GroupState& group;
  const SourceList& sources;
  ShardExecutor& executor;
  ScatterContext scatter;
};

// Moves the largest of this worker's own `shards` to the front. One coset can have as many pairs as a thread's share of
// the whole group, so it must not start last.
inline void order_shards(const GroupState& group, std::span<uint32_t> shards) {
  const auto get_size = [&](uint32_t shard) {
    return group.owned_shards[group.layout.get_local_index(shard)].pairs.get_size();
  };
  const size_t min_size = 2 * group.pair_count / group.layout.get_local_count();
  const auto small = std::ranges::partition(shards, [&](uint32_t shard) { return get_size(shard) > min_size; });
  std::ranges::sort(shards.begin(), small.begin(), std::greater(), get_size);
}

// Writes the rotated values of this worker's members of `shard`, and removes the members that do not stay cached.
// `flags` is read only after an eviction.
inline void store_members(const GroupContext& context, uint32_t shard, const void* values, const uint8_t* flags,
                          ShardWorkspace& workspace) {
  MemberList& members = context.group.members[shard];
  members.scatter_values(context.scatter, values, workspace.member_scratch,
                         context.terms.workspaces[workspace.thread_index].totals);
  if (context.group.eviction_threshold) members.keep_members(flags, workspace.member_scratch);
  if (!context.group.is_cached()) members = MemberList(context.group.budget);
}

}  // namespace paulimesh
