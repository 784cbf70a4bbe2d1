#pragma once

#include <cstdint>
#include <vector>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// Collective. Returns the strings of all workers in each partition of the random map. An orbit counts for the partition
// of its stored string, so the result does not depend on the workers.
std::vector<uint64_t> count_partition_terms(const LayerContext& context, uint32_t partition_count);

}  // namespace paulimesh::layers
