#pragma once

#include "coordinator/scheduler/placement.h"

namespace paulimesh {

// Divides the threads between users, starts new runs, and sets every member's thread count.
void plan_threads(ClusterState& state, ClusterLoad& load);

}  // namespace paulimesh
