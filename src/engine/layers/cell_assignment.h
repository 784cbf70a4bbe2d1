#pragma once

#include <cstdint>
#include <span>

#include "engine/matrix/placement/class_assignment.h"

namespace paulimesh::layers {

// Gives whole cells of UniformLabels to the workers, and then moves slices from overloaded workers to others. A slice
// is a class, and `class_work` has an element for each. `shares` are by rank and sum to 1. A rank with the share 0 gets
// nothing.
matrix::ClassOwners assign_cells(const matrix::LabelClasses& classes, uint32_t cell_bit_count,
                                 std::span<const uint64_t> class_work, std::span<const double> shares);

}  // namespace paulimesh::layers
