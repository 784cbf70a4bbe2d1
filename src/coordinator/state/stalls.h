#pragma once

// Runs that are not advancing although their workers are up. Each goes on without the faulty worker, or gets a
// RunRecovery::stall_reason.

#include <optional>
#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Call it in each update, after the run's progress is updated.
void track_attempt_progress(const ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt);
// Call it while a transfer of the job's file to a worker advances, so that the members that wait are not stalled.
void record_job_file_progress(ClusterState& state, const std::string& job_id);
// Returns why the attempt has to restart without one of its workers, which is then isolated.
std::optional<std::string> find_disk_fault(ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt);
// Records a restart for lack of capacity. Returns whether it counts as an interruption, since too many have started
// from `saved_step_index`.
bool count_capacity_restart(RunRecovery& recovery, uint64_t saved_step_index);
std::string describe_interruptions(uint32_t count, const std::string& last_cause);
// Call it before the interrupted attempt is removed, and after `interruption_count` is raised.
void track_interruption(ClusterState& state, ActiveRun& run, const ActiveAttempt& attempt, const std::string& reason);
// Call it in each update in which the run has no attempt.
void track_waiting_run(const ClusterState& state, const JobRecord& record, ActiveRun& run);
// Stores how long a run has been stalled, so that the next leader's timeouts do not start over. Call it in each update,
// after those of the job's runs.
void store_stall_duration(ClusterState& state, ActiveJob& job);
// Returns why the run's final operator has to be recomputed: a file of it is only on isolated workers, and cannot be
// copied.
std::optional<std::string> find_undeliverable_operator(const ClusterState& state, const ActiveRun& run);

// Returns why a file of `checkpoint` lacks copies that no worker is making, or nothing if all are under way.
std::optional<std::string> describe_copy_failure(const ClusterState& state, const JobRecord& record,
                                                 const CheckpointRecord& checkpoint);

}  // namespace paulimesh
