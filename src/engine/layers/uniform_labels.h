#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/layer_context.h"
#include "engine/matrix/placement/placement_sample.h"

namespace paulimesh::layers {

// The orbits of a label's lowest bits are its cells, about one for each worker. The symmetry group fixes the other
// bits, which divide a cell into slices. Lower ones among them add fewer ghosts.
struct UniformLabels {
  std::vector<matrix::Label> mode_labels;  // Empty if there are no such labels.
  uint32_t cell_bit_count = 0;
  double cost = INFINITY;  // Compares the results of searches on one sample.
};

struct LabelSearchInput {
  const matrix::BranchTable& branches;
  // Its terms consist of `part_count` equal parts, each in random order.
  const matrix::PlacementSample& sample;
  size_t part_count = 1;
  std::span<const Value> source_values;  // Of the first sources of the sample.
  size_t worker_count = 0;
  // Searches with different indices use other random numbers, and some also other images of the cuts.
  uint32_t search_index = 0;
  size_t attempt_count = 1;
  int step_count = 0;  // Of each attempt.
};

// Returns labels under which each part of the sample's terms is nearly uniform, and the partners of a source lie in few
// cells. Each bit is the parity over several cuts, so it stays nearly unbiased while the operator spreads.
UniformLabels search_uniform_labels(const LayerContext& context, const LabelSearchInput& input);

}  // namespace paulimesh::layers
