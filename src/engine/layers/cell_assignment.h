#pragma once

#include <cstdint>
#include <span>

#include "engine/layers/class_loads.h"
#include "engine/matrix/placement/term_map.h"

// A slice of UniformLabels is a class. `shares` are by rank and sum to 1. A rank with the share 0 gets nothing.
namespace paulimesh::layers {

// Gives whole cells to the workers, without regard to their loads.
matrix::TermMap assign_cells(const matrix::LabelClasses& classes, uint32_t cell_bit_count,
                             std::span<const double> shares);

// Returns `map`, which has the labels of `classes`, with slices moved from overloaded workers to others. Unless
// `worker_work` is empty, it has the measured work of each rank under `map`, which `loads` only divides among slices.
matrix::TermMap balance_slices(const matrix::LabelClasses& classes, const matrix::TermMap& map, const ClassLoads& loads,
                               std::span<const double> shares, std::span<const double> worker_work = {});

}  // namespace paulimesh::layers
