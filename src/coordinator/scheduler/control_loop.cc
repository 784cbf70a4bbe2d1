#include "coordinator/scheduler/control_loop.h"

#include "coordinator/scheduler/backlog_listing.h"
#include "coordinator/scheduler/scheduler.h"
#include "coordinator/state/batch_limit.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/disk_pressure.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/planned_stops.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/tombstones.h"

namespace paulimesh {

void update_cluster(ClusterState& state) {
  update_membership(state);
  update_catalog(state);
  if (!state.adoption_deadline && !state.catalog.is_behind()) {
    update_listed_jobs(state);
    update_runs(state);
    update_disk_pressure(state);
    update_planned_stops(state);
    enforce_batch_limit(state);
    schedule_jobs(state);
    store_partial_files(state);
    discard_uncommitted_saves(state);
    delete_old_tombstones(state);
  }
  if (!state.adoption_deadline) reconcile_files(state);
  state.updated_at = state.now;
}

}  // namespace paulimesh
