#pragma once

// Work is measured in nominal seconds of one thread. It follows from counts, so it is equal on every machine. Pilots
// measure the time of a unit of work for each job.

#include <cstdint>

#include "engine/state/run_result.h"

namespace paulimesh {

// A GrowthExtrapolator is unreliable before the run has done this much work.
inline constexpr double kMinForecastWork = 0.02;

// Returns the work of a run that has completed `step_count` steps with `statistics`.
inline double compute_work(const RunStatistics& statistics, uint64_t step_count) {
  constexpr double kBranchWork = 1e-7;
  constexpr double kSweptTermWork = 3e-8;
  constexpr double kStepWork = 2e-5;
  return kBranchWork * static_cast<double>(statistics.branch_count) +
         kSweptTermWork * static_cast<double>(statistics.swept_term_count) +
         kStepWork * static_cast<double>(step_count);
}

}  // namespace paulimesh
