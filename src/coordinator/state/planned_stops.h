#pragma once

// Saves that precede a planned stop. The affected runs are suspended, and restart as soon as their layers are
// committed. The stopping workers wait until then, since the copies may need them.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns HeartbeatReply::delays_stop.
bool delays_stop(const ClusterState& state, const WorkerState& worker);
// Saves every run, as before a stop of the whole cluster. A repetition of the last `request_id` has no effect.
void save_all_runs(ClusterState& state, const std::string& request_id);
// Whether each requested save is durable or has failed.
bool has_completed_saves(const ClusterState& state);
// Call it between update_runs and the scheduler.
void update_planned_stops(ClusterState& state);

}  // namespace paulimesh
