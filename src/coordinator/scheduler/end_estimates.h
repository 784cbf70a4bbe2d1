#pragma once

#include "coordinator/scheduler/placement.h"

namespace paulimesh {

// Sets ActiveJob::queue_end_at, twice a second. The model divides the cluster equally among the users who have
// work left, runs each user's jobs in order, and expects no further submissions.
void estimate_queue_ends(ClusterState& state, const ClusterLoad& load);

}  // namespace paulimesh
