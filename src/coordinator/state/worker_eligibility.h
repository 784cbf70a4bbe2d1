#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Whether the worker can run the job once it is upgraded. Maintenance is no reason to refuse a job.
inline bool counts_toward_capacity(const WorkerState& worker, const ActiveJob& job) {
  return worker.get_identity().memory_bytes > job.results.insufficient_worker_bytes;
}

// Whether the worker has the active job's arithmetic version, and more memory than any that failed to compile it.
inline bool can_run_job(const WorkerState& worker, const ActiveJob& job) {
  return worker.get_identity().arithmetic_version == job.record->arithmetic_version &&
         counts_toward_capacity(worker, job);
}

}  // namespace paulimesh
