#include "coordinator/state/control_loop.h"

#include "coordinator/scheduler/end_estimates.h"
#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/memory_planner.h"
#include "coordinator/scheduler/rebalancing.h"
#include "coordinator/scheduler/thread_planner.h"
#include "coordinator/scheduler/work_estimates.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/replication.h"

namespace paulimesh {

void update_cluster(ClusterState& state) {
  update_membership(state);
  if (!state.adoption_deadline) {
    update_runs(state);
    for (auto& [job_id, job] : state.active_jobs) state.planned_jobs.push_back(&job);
    apply_forecast_reports(state);
    update_forecasts(state);
    ClusterLoad load(state);
    plan_memory(state, load);
    plan_threads(state, load);
    if (state.options.policy == SchedulingPolicy::kFairShare) {
      rebalance_attempts(state, load);
      order_forecasts(state);
      estimate_queue_ends(state, load);
    }
    grant_headroom(state, load);
    state.planned_jobs.clear();
    reconcile_files(state);
  }
  state.updated_at = state.now;
}

}  // namespace paulimesh
