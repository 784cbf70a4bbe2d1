#pragma once

// Disks that are too full for the saves of their runs. Saved layers move off them; see replication.cc. A save that
// cannot be completed gives up its space to the results of other jobs.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

void update_disk_pressure(ClusterState& state);
// Whether files of saves are leaving the worker's disk, so that a rejected write may soon succeed.
bool is_gaining_disk_space(const ClusterState& state, const WorkerState& worker);
// Returns a message if the job's saves are deferred, or are forecast to exceed all disks; otherwise an empty string.
std::string describe_disk_shortage(const ClusterState& state, const ActiveJob& job);

// Whether the run has yet to save its refused operator, and would only be paused at that write: no usable worker has
// disk space, and one of the disks has already paused a run.
bool awaits_disk_for_refusal(const ClusterState& state, const ActiveJob& job, uint32_t run_index);

}  // namespace paulimesh
