#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Makes every decision that is due at `state.now`. Call it after each event, and at least a few times a second.
void update_cluster(ClusterState& state);

}  // namespace paulimesh
