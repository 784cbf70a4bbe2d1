#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Acts on the attempts that have ended or lost a member, settles checkpoints, and records why waiting runs cannot
// start on the present workers.
void update_runs(ClusterState& state);

}  // namespace paulimesh
