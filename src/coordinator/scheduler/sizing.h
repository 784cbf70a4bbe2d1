#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Computes the plan's makespan, and for each run the smallest size with which it ends by then. Returns the critical
// runs, in the order in which they choose their workers.
std::vector<RunPlan*> size_runs(Plan& plan);

}  // namespace paulimesh
