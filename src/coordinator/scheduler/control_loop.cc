#include "coordinator/scheduler/control_loop.h"

#include "coordinator/scheduler/scheduler.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/run_outcomes.h"

namespace paulimesh {

void update_cluster(ClusterState& state) {
  update_membership(state);
  if (!state.adoption_deadline) {
    update_runs(state);
    schedule_jobs(state);
    store_partial_files(state);
    reconcile_files(state);
  }
  state.updated_at = state.now;
}

}  // namespace paulimesh
