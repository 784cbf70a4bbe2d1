#pragma once

// Jobs that crash their workers. Only an end that the worker's next process reports as a crash counts, and only
// against a job whose thread received the signal or that was alone on the worker.

#include <optional>
#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Sets the job's history from its record.
void load_crash_history(ActiveJob& job);
// Call it when the worker's session ends.
void record_lost_tasks(const ClusterState& state, WorkerState& worker);
// Call it when a new process of the worker registers.
void attribute_crash(ClusterState& state, WorkerState& worker, const std::optional<CrashReport>& crash);
// Returns the job's error message if it has to fail. Otherwise, if the job has repeatedly been among several on a
// worker that crashed, it requeues the other jobs' runs on its workers. Call it in each update.
std::optional<std::string> update_crash_history(ClusterState& state, ActiveJob& job);

}  // namespace paulimesh
