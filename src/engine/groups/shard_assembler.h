#pragma once

#include <span>
#include <string>

#include "engine/groups/section_exchange.h"
#include "engine/groups/shard_executor.h"

// The sections that the owner of a shard receives. All integers are varints, apart from changes of attenuation.
//
// Pairs:  the number of requests and the owner of each; then for each pair two string references, its sub-round and
//         the number of its weights within the section, followed by their WeightKey if that number is new.
// Values: the number of members and, unless the sender owns the shard, their values; then for each worker whose
// requests were served its rank, a byte
//         count and the member of each request.
namespace paulimesh {

// Replaces `section` with the pairs of the last expansion of `expander`.
void encode_pairs(const Expander& expander, const WeightDictionary& weights, FlatMap<IndexKey>& codes,
                  std::string& section);

// Stores the values of the other workers in ShardWorkspace::values, and adds all new pairs to `shard`. Returns the
// offset of the room for the values of `rank`. Throws std::runtime_error if the sections do not fit together.
uint32_t assemble_shard(std::span<const ShardSection> value_sections, std::span<const ShardSection> pair_sections,
                        uint32_t rank, OwnedShard& shard, WeightDictionary& weights, ShardWorkspace& workspace);

}  // namespace paulimesh
