#pragma once

// What the cluster can offer one job, and what follows when that is too little.

#include <cstdint>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns the part of the worker's memory that is planned with. The rest absorbs steps that outgrow their estimate.
int64_t get_plannable_bytes(const WorkerState& worker);

// The workers that the job could use if it were alone.
struct JobCapacity {
  uint32_t worker_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t full_memory_bytes = 0;  // If the workers that are down or isolated returned.
};

// With `run`, its own limits apply too. A worker counts only if it can hold more than `table_bytes`, which by default
// are those with which the run last started.
JobCapacity get_job_capacity(const ClusterState& state, const JobRecord& record, const ActiveRun* run = nullptr,
                             std::optional<uint64_t> table_bytes = std::nullopt);
// Returns the job's `resources.workers`, unless the run has to try fewer workers.
std::optional<uint32_t> get_fixed_worker_count(const JobRecord& record, const ActiveRun* run);

// Decides between more resources for the next attempt, a pause until workers return, and a refusal (`run.refusal`).
// `member` has reported `error`.
void handle_capacity_error(ClusterState& state, const JobRecord& record, ActiveRun& run, const ActiveAttempt& attempt,
                           const MemberState& member, const CapacityError& error);
// Returns a waiting run to its deferred fallback, once a larger worker is live.
void resume_deferred_fallback(const ClusterState& state, const JobRecord& record, ActiveRun& run);

// Whether the attempt has ended before any member had its part of the checkpoint.
bool has_failed_in_restore(const ActiveAttempt& attempt);
// Prepares another replay of a refused run, after `member` has lacked the memory for one. Returns false if none is
// left.
bool prepare_next_replay(const ClusterState& state, const JobRecord& record, ActiveRun& run, const MemberState& member);

}  // namespace paulimesh
