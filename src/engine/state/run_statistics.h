#pragma once

#include "engine/state/run_result.h"

namespace paulimesh {

// Adds the counts of `run` to `total`, and takes the larger peaks.
void add_statistics(RunStatistics& total, const RunStatistics& run);

// Returns the layers before the refused step within its level. CapacityError::layer counts those of all levels.
uint64_t get_refused_circuit_layer(const CapacityError& error, const RunStatistics& statistics);

}  // namespace paulimesh
