#pragma once

// A user's active runs with equal inputs have equal results, so one of them is computed and the others get its outcome.

#include <string>
#include <string_view>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns a digest of each run's inputs; `job` is the parsed `text`. Returns none for a large job, for one whose
// points differ in their circuits, and for one with `resources` or `checkpoint`, whose owner asks for an execution of
// its own.
std::vector<std::string> compute_run_digests(std::string_view text, const Job& job);
// Returns false for a job that is too large to be compared.
bool has_run_digests(std::string_view text, const Job& job);

// Takes the job's `run_digests`.
void add_identical_runs(SchedulerState& scheduler, ActiveJob& job, JobHistory& history);
void remove_identical_runs(SchedulerState& scheduler, const std::string& job_id, const JobHistory& history);
// Whether a run that is identical to this new one is being computed.
bool is_computed_elsewhere(const ClusterState& state, const JobHistory& history, uint32_t run_index);
void record_source_run(const ActiveJob& job, const JobHistory& history, uint32_t run_index);
// Ends the runs that are identical to the one that has just finished.
void share_outcome(ClusterState& state, const ActiveJob& job, const JobHistory& history, uint32_t run_index);

}  // namespace paulimesh
