#pragma once

// The index of the jobs that have never started. An update of the cluster visits only ClusterState::listed_jobs: the
// other active jobs, and the front of each user's backlog; see scheduler/backlog_listing.h.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

void add_to_backlog(ClusterState& state, ActiveJob& job, const BacklogEntry& entry);
// Lists the job, and removes it from its backlog until the next update. It has to follow any change of a job that may
// be unlisted.
void remove_from_backlog(ClusterState& state, ActiveJob& job);
// Raises the job's `listing` to at least this one.
void list_job(ClusterState& state, ActiveJob& job, JobListing listing);

}  // namespace paulimesh
