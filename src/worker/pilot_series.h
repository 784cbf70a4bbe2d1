#pragma once

#include <atomic>

#include "circuit/model/job.h"
#include "compiler/program.h"
#include "engine/memory_budget.h"
#include "protocol/messages.h"

namespace paulimesh {

// Runs `program`, which is the job's run with the finest cutoff, on the calling thread at descending cutoffs, and
// extrapolates to its own. It stops at about 1% of the forecast time, after a few seconds, or when `budget` is
// exhausted. The report has no works if the pilots permit no forecast. Throws Interrupted once `is_cancelled` is set.
ForecastReport forecast_runs(const Job& job, const Program& program, MemoryBudget& budget,
                             const std::atomic<bool>& is_cancelled);

}  // namespace paulimesh
