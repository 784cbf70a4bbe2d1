#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "engine/layers/layer_context.h"
#include "engine/matrix/placement/placement_sample.h"

namespace paulimesh::layers {

// The orbits of a label's lowest bits are its cells, about one for each worker. The symmetry group fixes the other
// bits, which divide a cell into slices. Lower ones among them add fewer ghosts.
struct UniformLabels {
  std::vector<matrix::Label> mode_labels;
  uint32_t cell_bit_count = 0;
};

// Returns labels under which each of `part_count` equal parts of the sample's terms is nearly uniform, and the partners
// of a source lie in few cells. Each bit is the parity over several cuts, so it stays unbiased while the operator
// spreads. Returns nothing if there are no such labels.
std::optional<UniformLabels> search_uniform_labels(const LayerContext& context, const matrix::BranchTable& branches,
                                                   const matrix::PlacementSample& sample, size_t part_count,
                                                   size_t worker_count);

}  // namespace paulimesh::layers
