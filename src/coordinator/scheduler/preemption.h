#pragma once

#include "coordinator/scheduler/thread_allocator.h"

namespace paulimesh {

// For users who found no free thread: starts an extra run on a full worker, or suspends a run that they outrank.
// `users` is in fair-share order.
void preempt_runs(ClusterState& state, ClusterLoad& load, ThreadAllocator& allocator,
                  const std::vector<UserAccount*>& users);

}  // namespace paulimesh
