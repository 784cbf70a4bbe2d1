#include "coordinator/control_loop.h"

#include "coordinator/membership.h"
#include "coordinator/memory_planner.h"
#include "coordinator/rebalancing.h"
#include "coordinator/recovery.h"
#include "coordinator/replication.h"
#include "coordinator/thread_planner.h"

namespace paulimesh {

void update_cluster(ClusterState& state) {
  update_membership(state);
  if (!state.adoption_deadline) {
    update_runs(state);
    ClusterLoad load(state);
    plan_memory(state, load);
    plan_threads(state, load);
    if (state.options.policy == SchedulingPolicy::kFairShare) rebalance_attempts(state, load);
    grant_headroom(state, load);
    reconcile_files(state);
  }
  state.updated_at = state.now;
}

}  // namespace paulimesh
