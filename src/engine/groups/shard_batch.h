#pragma once

#include <cstdint>
#include <vector>

#include "engine/groups/group_context.h"
#include "engine/groups/section_exchange.h"

namespace paulimesh {

// Applies a round group to some shards of all workers, in three message phases. Each method but the last ends by
// sending a phase, and the next one starts by receiving it. In between, other batches can compute.
class ShardBatch {
 public:
  static constexpr uint32_t kStageCount = 4;

  // The batch has the shards whose local index is `batch_index` modulo `batch_count`.
  ShardBatch(const GroupContext& context, uint32_t batch_index, uint32_t batch_count);

  // Collective. The stages are called in ascending order.
  void run_stage(uint32_t stage);

 private:
  // Sends new strings to their owners, and new pairs to the owner of their shard.
  void expand_sources();
  // Sends the members' values, and the indices of the requested strings, to the owner of each shard.
  void send_values();
  // Sends the rotated values back.
  void rotate_shards();
  void store_values();

  void write_requests(uint32_t shard, ShardWorkspace& workspace);
  void write_pairs(uint32_t shard, ShardWorkspace& workspace);
  void rotate_shard(uint32_t shard, ShardWorkspace& workspace);

  const GroupContext& context_;
  GroupState& group_;
  uint32_t batch_count_;
  std::vector<uint32_t> shards_;
  SectionExchange expansions_;
  SectionExchange values_;
  SectionExchange results_;
};

}  // namespace paulimesh
