#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/coefficient.h"
#include "circuit/model/model.h"

namespace paulimesh {

// Returns one entry for each pair of `model`'s sites that one of `terms` couples.
std::vector<SiteCoupling> list_term_couplings(const Model& model, std::span<const OperatorTerm> terms);

// Returns sublattice 0 or 1 for each site of a model without coordinates, from its listed bonds or else from its
// `term_couplings`. The lowest site of each connected component has the parity of its index. If the graph is not
// bipartite, but is a chain with further couplings, the sites alternate. Otherwise returns nothing.
std::optional<std::vector<uint32_t>> find_graph_sublattices(const Model& model);

}  // namespace paulimesh
