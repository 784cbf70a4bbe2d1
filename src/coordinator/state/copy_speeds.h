#pragma once

// Finds the copies that a slow target delays. A rate alone does not show whether the source or the target is slow, so
// such a file gets a second target, and the first counts as slow only if the second completes its copy before it.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Measures the rate at which the worker receives copies, from its latest report.
void update_copy_speed(const ClusterState& state, WorkerState& worker);
// Call it when `worker` reports a file, while its copy order still exists.
void record_completed_copy(ClusterState& state, WorkerState& worker, const std::string& file_name,
                           const FileState& file);

// Whether the ordered copy has taken seconds at a low rate, and is not about to end.
bool is_copy_delayed(const ClusterState& state, const WorkerState& target, const std::string& file_name);
// Whether other workers are to be preferred as targets.
bool is_slow_target(const ClusterState& state, const WorkerState& worker);

}  // namespace paulimesh
