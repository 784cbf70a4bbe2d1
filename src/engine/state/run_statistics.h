#pragma once

#include "engine/state/run_result.h"

namespace paulimesh {

// Adds the counts of `run` to `total`, and takes the larger peaks.
void add_statistics(RunStatistics& total, const RunStatistics& run);

}  // namespace paulimesh
