#pragma once

// Chooses the worker that gets another copy of a file.

#include <cstdint>
#include <functional>
#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

using WorkerPredicate = std::function<bool(WorkerState&)>;

// Returns the first suitable worker after `start_name` in the cyclic order of names, or null. A worker's copies
// therefore go to one fixed partner, and few pairs of machines hold the only copies of anything.
WorkerState* find_partner(ClusterState& state, const std::string& start_name, const WorkerPredicate& is_suitable);

// For a file of an active job, returns the suitable worker on which the copy is fastest and delays runs least.
// Ties and other files follow find_partner.
WorkerState* choose_copy_target(ClusterState& state, const JobRecord& record, uint64_t size_bytes,
                                const std::string& source_name, const WorkerPredicate& is_suitable);

}  // namespace paulimesh
