#pragma once

// The final state of a costly run with `accuracy` has the results of its levels, and no terms. It is stored as the
// run's checkpoint with CheckpointRecord::is_series_state, so that `refine` need not repeat those levels. It only saves
// time: nothing waits long for it, no backup has it, and a run without it starts from layer 0.

#include <optional>
#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns the newest series state of the run that a live worker has, from the job or its previous results.
std::optional<FileLocation> locate_series_state(const ClusterState& state, const JobRecord& record, uint32_t run_index);
// Lets a run's outcome proceed without its series state, if that is not replicated in time.
void abandon_late_series_state(ClusterState& state, const JobRecord& record, ActiveRun& run);
// For a run that has to start again, which then neither waits for its own series state nor counts its steps as saved.
void discard_unavailable_series_state(ClusterState& state, const std::string& job_id, uint32_t run_index);
// Deletes the manifests of the job's series states of which no worker has a copy.
void delete_lost_series_states(ClusterState& state, const std::string& job_id);

}  // namespace paulimesh
