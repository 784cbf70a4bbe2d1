#pragma once

// Live workers that get no attempts or files for a time, because their links or disks fail.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

inline constexpr double kDeliveryTimeoutSeconds = 20;

// The duration doubles with each repetition. Isolations for other causes keep their ends. `reason` follows "NAME is".
void isolate_worker(ClusterState& state, WorkerState& worker, IsolationCause cause, std::string reason);
// Isolates the only holder of `file` if several workers have failed to copy it.
void isolate_unreachable_holder(ClusterState& state, const FileState& file);
// Isolates the smaller side of a split between the attempt's members, or else the worker that most of their failed
// links lead to or from. Readmits the workers that an earlier stage of the split has isolated on its larger side.
void isolate_unreachable_worker(ClusterState& state, const ActiveAttempt& attempt);
// Whether the worker's desired state has not reached it within kDeliveryTimeoutSeconds.
bool lacks_desired_state(const ClusterState& state, const WorkerState& worker);
// Isolates a worker that the leader's messages do not reach, unless the cluster needs it for a second copy.
void isolate_unresponsive_worker(ClusterState& state, WorkerState& worker);
// An operator that is too large for most disks must not isolate their workers.
bool has_unusually_full_disk(const ClusterState& state, const WorkerState& worker);
void isolate_full_worker(ClusterState& state, WorkerState& worker);
// Isolates a worker while its disk hangs or fails, and ends an isolation for a full disk once that has room.
void update_disk_isolation(const ClusterState& state, WorkerState& worker);

}  // namespace paulimesh
