#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Once the workers have reported to a new leader: marks the adopted attempts that lack a member, and counts a recovery
// for each job whose attempts may have been on a lost worker.
void resolve_adopted_attempts(ClusterState& state);

}  // namespace paulimesh
