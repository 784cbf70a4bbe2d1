#pragma once

// Workers' sessions: heartbeats, eviction and draining.

#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"
#include "protocol/control_messages.h"

namespace paulimesh {

// Throws RequestError if the worker cannot be admitted. Sets `needs_update` if the heartbeat may call for a decision.
HeartbeatReply apply_heartbeat(ClusterState& state, Heartbeat heartbeat, bool& needs_update);

// Returns null unless `key` is that of the worker's present session.
WorkerState* find_session(ClusterState& state, const SessionKey& key);
// Call these when a poll arrives with `version`, and when it is answered with the worker's desired state.
void acknowledge_desired_state(WorkerState& worker, uint64_t version);
void record_sent_state(const ClusterState& state, WorkerState& worker);

// Returns the workers whose silence delays a run, so that their data ports are worth a probe.
std::vector<WorkerAddress> list_silent_workers(const ClusterState& state);
// Call it if no process listens on the worker's data port, or else if its machine does not respond.
void record_failed_probe(ClusterState& state, const std::string& name, bool is_port_closed);

// Makes a new leader wait for the workers that were up, and adopt their attempts.
void begin_adoption(ClusterState& state);
// Ends the adoption when it is due, and evicts silent workers. Time in which the leader was stalled or cut off is no
// evidence against them.
void update_membership(ClusterState& state);
// Whether at most one machine has live workers, after the last evictions have hit several machines at the same time.
bool has_lost_remote_machines(const ClusterState& state);

// These throw RequestError.
void set_worker_draining(ClusterState& state, const std::string& name, bool is_draining);
void forget_worker(ClusterState& state, const std::string& name);

}  // namespace paulimesh
