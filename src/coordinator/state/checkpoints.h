#pragma once

// From the members' saved parts to a committed manifest.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Lets the members start their next save.
void close_checkpoint_step(ClusterState& state, ActiveAttempt& attempt, uint64_t step_index);
// The last part of a step makes it the run's pending checkpoint.
void collect_saved_part(ClusterState& state, ActiveAttempt& attempt, ActiveRun& run, const SavedPart& part);
// Commits the pending checkpoint once every file has enough copies, and abandons it if a file has none.
void resolve_pending_checkpoint(ClusterState& state, const JobRecord& record, ActiveRun& run);
// Adds the repetitions that have arrived since the last commit to the manifest of a run without an attempt.
void store_partial_result(ClusterState& state, const JobRecord& record, uint32_t run_index, ActiveRun& run);
// Records in the run's manifest that it holds the final or the refused operator. A refusal that lacks a digest, since
// its operator could not be restored, gets the result of the earlier refusal at that step.
void mark_kept_operator(ClusterState& state, const JobRecord& record, uint32_t run_index, RunOutcome& outcome);
std::optional<RunResult> decode_partial_result(const CheckpointRecord& checkpoint);
void store_checkpoint(ClusterState& state, CheckpointRecord checkpoint);
void delete_checkpoint(ClusterState& state, const std::string& job_id, uint32_t run_index);
void delete_checkpoints(ClusterState& state, const std::string& job_id);

std::vector<uint32_t> list_checkpointed_runs(const ClusterState& state, const std::string& job_id);
// These return null if there is none. The latest checkpoint may be the pending one.
const CheckpointRecord* find_checkpoint(const ClusterState& state, const std::string& job_id, uint32_t run_index);
const CheckpointRecord* find_latest_checkpoint(const ClusterState& state, const ActiveJob& job, uint32_t run_index);
// Whether the committed checkpoint is one of series_states.h.
bool has_series_state(const ClusterState& state, const std::string& job_id, uint32_t run_index);
// The operator that can be exported: a refused run's, or with JobSettings::keep_operator a finished run's.
const CheckpointRecord* find_kept_operator(const ClusterState& state, const JobRecord& record, uint32_t run_index);

CheckpointSource locate_checkpoint(const ClusterState& state, const CheckpointRecord& checkpoint);
// Returns, for a message, the files that no live worker has; empty if there are none.
std::string describe_missing_files(const ClusterState& state, const CheckpointRecord& checkpoint);

}  // namespace paulimesh
