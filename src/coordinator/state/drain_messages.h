#pragma once

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns what the drain of `worker` waits for; empty unless the worker is up, draining and not drained.
std::string describe_drain(const ClusterState& state, const WorkerState& worker);

}  // namespace paulimesh
