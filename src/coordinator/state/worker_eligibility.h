#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Whether the worker has the active job's arithmetic version, and more memory than any that failed to compile it.
inline bool can_run_job(const WorkerState& worker, const ActiveJob& job) {
  const WorkerIdentity& identity = worker.get_identity();
  return identity.arithmetic_version == job.record->arithmetic_version &&
         identity.memory_bytes > job.results.insufficient_worker_bytes;
}

}  // namespace paulimesh
