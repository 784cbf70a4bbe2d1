#pragma once

// A long run needs its threads early to end with the rest of the queue, so it comes first among its user's runs of
// equal priority. It is critical if it cannot catch up later, because it can use only part of the cluster. Critical
// runs get threads ahead of their users' turns, and the users are charged for them.

#include <vector>

#include "coordinator/scheduler/thread_allocator.h"

namespace paulimesh {

struct LongRun {
  ActiveJob* job = nullptr;
  ActiveRun* run = nullptr;    // Null for a run that has not started.
  double backlog_seconds = 0;  // Its work over the capacity of its workers.
  uint32_t thread_count = 1;   // With which it keeps pace with the queue; 0 once this pass has started it.
  bool is_critical = false;
};

// Returns them by descending `backlog_seconds`.
std::vector<LongRun> list_long_runs(ClusterState& state, ClusterLoad& load, ThreadAllocator& allocator);
// Starts the run or adds a thread to it. Returns false if it needs none, or there is none for it.
bool assign_thread_to_long_run(ClusterState& state, ThreadAllocator& allocator, LongRun& run);
// Gives the critical runs at most ControlOptions::critical_thread_fraction of the threads.
void assign_critical_threads(ClusterState& state, const ClusterLoad& load, ThreadAllocator& allocator,
                             std::vector<LongRun>& runs);

}  // namespace paulimesh
