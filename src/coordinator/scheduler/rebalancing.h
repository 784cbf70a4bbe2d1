#pragma once

#include "coordinator/scheduler/placement.h"

namespace paulimesh {

// Resizes attempts for speed: moves them off the longest backlogs, spreads them onto idle workers, gathers them when
// their workers are contended, and evicts stragglers. Call it after plan_threads.
void rebalance_attempts(ClusterState& state, ClusterLoad& load);

}  // namespace paulimesh
