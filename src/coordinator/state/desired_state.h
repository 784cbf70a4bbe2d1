#pragma once

// The orders that a worker polls for.

#include <map>
#include <memory>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

using LargePlans = std::map<uint64_t, std::shared_ptr<const AttemptPlan>>;  // By epoch.

// If `large_plans` is set, those plans go there, and their orders get only the epoch.
DesiredState build_desired_state(ClusterState& state, const WorkerState& worker,
                                 const std::vector<uint64_t>& known_epochs, LargePlans* large_plans = nullptr);

}  // namespace paulimesh
