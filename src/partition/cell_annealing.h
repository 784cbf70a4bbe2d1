#pragma once

#include <cstdint>
#include <span>

#include "partition/cell_tree.h"

namespace paulimesh {

// Gives each cell an owner with a positive share, by simulated annealing of an approximation of compute_map_cost that
// starts from the cells' present owners. Loads may exceed their targets by the fraction `tolerance` at no cost.
void anneal_owners(std::span<Cell> cells, const TrafficModel& model, const WorkerModel& workers, double tolerance,
                   uint64_t seed);

}  // namespace paulimesh
