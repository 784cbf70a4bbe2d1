#include "coordinator/control_loop.h"

#include "coordinator/end_estimates.h"
#include "coordinator/membership.h"
#include "coordinator/memory_planner.h"
#include "coordinator/pilots.h"
#include "coordinator/rebalancing.h"
#include "coordinator/recovery.h"
#include "coordinator/replication.h"
#include "coordinator/thread_planner.h"
#include "coordinator/work_estimates.h"

namespace paulimesh {

void update_cluster(ClusterState& state) {
  update_membership(state);
  if (!state.adoption_deadline) {
    update_runs(state);
    for (auto& [job_id, job] : state.active_jobs) state.planned_jobs.push_back(&job);
    apply_pilot_reports(state);
    update_forecasts(state);
    ClusterLoad load(state);
    plan_memory(state, load);
    plan_threads(state, load);
    if (state.options.policy == SchedulingPolicy::kFairShare) {
      rebalance_attempts(state, load);
      order_pilots(state);
      estimate_queue_ends(state, load);
    }
    grant_headroom(state, load);
    state.planned_jobs.clear();
    reconcile_files(state);
  }
  state.updated_at = state.now;
}

}  // namespace paulimesh
