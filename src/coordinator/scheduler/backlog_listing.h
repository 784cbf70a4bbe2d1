#pragma once

// Keeps the time of a scheduling pass independent of the number of waiting jobs. Of a long backlog, a pass sees the
// jobs that start next, those whose pilots are next, and those with a run that may be critical.

#include <functional>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// With at most this many active jobs, all are listed.
inline constexpr size_t kMaxFullyListedJobCount = 400;

// Updates the backlogs and ClusterState::listed_jobs.
void update_listed_jobs(ClusterState& state);

// Updates the status of the next few jobs of `backlog` that are not listed as kScheduled. `predict_wait_seconds`
// returns the time in which the backlog's user completes the given thread seconds of it.
void refresh_backlog(ClusterState& state, UserBacklog& backlog,
                     const std::function<double(double thread_seconds)>& predict_wait_seconds);

}  // namespace paulimesh
