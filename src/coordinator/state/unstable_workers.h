#pragma once

// A worker that keeps interrupting spread runs gets no attempts while they fit without it. It still stores files. A new
// leader counts the losses again.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Call it when the worker's session ends unexpectedly. That extends an exclusion.
void record_worker_loss(ClusterState& state, WorkerState& worker);
// The last loss was a crash, which counts against a job instead; see crashes.h.
void discard_last_loss(WorkerState& worker);
// Call it before the run's interrupted attempt is removed.
void exclude_unstable_worker(ClusterState& state, const ActiveJob& job, const ActiveRun& run);
// Ends all exclusions, since a job cannot run on the other workers.
void readmit_unstable_workers(ClusterState& state);

}  // namespace paulimesh
