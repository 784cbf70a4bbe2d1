#pragma once

#include "engine/worker_operator.h"
#include "partition/planner.h"

namespace paulimesh {

// Collective. Samples the terms, and those that can branch in `step`. The result is complete on rank 0 only.
OperatorSample sample_operator(WorkerOperator& state, const GrowthStep& step);

}  // namespace paulimesh
