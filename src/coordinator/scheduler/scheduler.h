#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// One scheduling pass: starts, resizes and suspends attempts, and sets their threads and memory. See
// docs/operations.md.
void schedule_jobs(ClusterState& state);

}  // namespace paulimesh
