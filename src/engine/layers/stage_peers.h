#pragma once

#include <vector>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// Returns for each rank whether a path of the group's gates may lead from this worker's terms to that worker's. The
// relation is symmetric.
std::vector<bool> find_group_peers(const LayerContext& context, const GroupTable& group);

}  // namespace paulimesh::layers
