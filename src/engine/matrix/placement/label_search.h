#pragma once

#include <vector>

#include "engine/matrix/placement/placement_sample.h"

namespace paulimesh::matrix {

// Returns labels that divide the sample into many more classes than `worker_count`, and that few branches change. They
// satisfy is_closed_under_group, and are all 0 if no parity is better than a hash. The `sample` must have branches,
// and stands for `term_count` terms.
std::vector<Label> search_mode_labels(const MatrixContext& context, const BranchTable& branches,
                                      const PlacementSample& sample, size_t worker_count, uint64_t term_count);

}  // namespace paulimesh::matrix
