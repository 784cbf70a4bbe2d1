#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "circuit/model/model.h"

namespace paulimesh {

// Returns sublattice 0 or 1 for each site of a model without coordinates, from its listed bonds or else from the terms
// that couple two sites. The lowest site of each connected component has the parity of its index. If the graph is not
// bipartite but joins all consecutive sites, by the strongest of any listed bonds, it is a chain with further
// couplings. Otherwise returns nothing.
std::optional<std::vector<uint32_t>> find_graph_sublattices(const Model& model);

}  // namespace paulimesh
