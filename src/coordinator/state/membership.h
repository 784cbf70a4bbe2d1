#pragma once

// Workers' sessions: heartbeats, the desired state, eviction and draining.

#include <map>
#include <memory>
#include <string>

#include "coordinator/state/cluster_state.h"
#include "protocol/control_messages.h"

namespace paulimesh {

using LargePlans = std::map<uint64_t, std::shared_ptr<const AttemptPlan>>;  // By epoch.

// Throws RequestError if the worker cannot be admitted. Sets `needs_update` if the heartbeat may call for a decision.
HeartbeatReply apply_heartbeat(ClusterState& state, Heartbeat heartbeat, bool& needs_update);

// Returns null unless `key` is that of the worker's present session.
WorkerState* find_session(ClusterState& state, const SessionKey& key);
// If `large_plans` is set, those plans go there, and their orders get only the epoch.
DesiredState build_desired_state(ClusterState& state, const WorkerState& worker,
                                 const std::vector<uint64_t>& known_epochs, LargePlans* large_plans = nullptr);

// Makes a new leader wait for the workers that were up, and adopt their attempts.
void begin_adoption(ClusterState& state);
// Ends the adoption when it is due, and evicts silent workers.
void update_membership(ClusterState& state);
// Isolates the worker that most of the failed links reported by the attempt's members lead to or from.
void isolate_unreachable_worker(ClusterState& state, const ActiveAttempt& attempt);

// These throw RequestError.
void set_worker_draining(ClusterState& state, const std::string& name, bool is_draining);
void forget_worker(ClusterState& state, const std::string& name);

}  // namespace paulimesh
