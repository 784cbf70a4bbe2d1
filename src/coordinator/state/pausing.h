#pragma once

// Why a job or a run cannot start on the present workers. Each function returns an empty string if it can.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Applies to all jobs.
std::string describe_lack_of_workers(const ClusterState& state);
std::string find_job_pause_reason(const ClusterState& state, const ActiveJob& job);
// Also discards a checkpoint that has been missing or unreadable for the job's `restart_timeout_seconds`.
std::string find_run_pause_reason(ClusterState& state, const ActiveJob& job, uint32_t run_index, ActiveRun& run);

}  // namespace paulimesh
