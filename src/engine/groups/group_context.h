#pragma once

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
