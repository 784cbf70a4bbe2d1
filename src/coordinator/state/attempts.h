#pragma once

// Creating, resizing and removing attempts.

#include <cstdint>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

struct Assignment {
  WorkerState* worker = nullptr;
  double share = 1;  // Relative.
  uint64_t memory_bytes = 0;
};

using Placement = std::vector<Assignment>;

// Each of the next four logs an event, to which `fields` adds the figures behind the decision.
// Starts the run from its latest checkpoint, if it has one.
ActiveAttempt& start_attempt(ClusterState& state, ActiveJob& job, uint32_t run_index, Placement placement,
                             nlohmann::json fields);
// Moves a steady attempt to `placement`; members that it omits leave.
void resize_attempt(ClusterState& state, ActiveAttempt& attempt, const Placement& placement, const std::string& reason,
                    nlohmann::json fields);
// Requeues the run after a save at the end of its step.
void suspend_attempt(ClusterState& state, ActiveAttempt& attempt, const std::string& reason, nlohmann::json fields);
// Requeues the run at once, and removes `attempt`.
void discard_attempt(ClusterState& state, const ActiveAttempt& attempt, const std::string& reason,
                     nlohmann::json fields);

// Makes the workers abort or forget the attempt.
void remove_attempt(ClusterState& state, uint64_t attempt_id);
void remove_member(ClusterState& state, ActiveAttempt& attempt, const WorkerState& worker);
// Takes over an attempt that an earlier leader ordered `worker` to run, unless its job has changed since.
void adopt_attempt(ClusterState& state, WorkerState& worker, const AttemptOrder& order);

void mark_members_changed(ClusterState& state, ActiveAttempt& attempt);
MemberState* find_member(ActiveAttempt& attempt, const WorkerState& worker);
ActiveRun& get_run(ClusterState& state, const ActiveAttempt& attempt);
// Whether the member has entered the attempt's present epoch and finished starting.
bool has_entered_epoch(const ActiveAttempt& attempt, const MemberState& member);
// Whether every member with a positive share has entered the epoch, so that the leaving ones hold no terms.
bool has_completed_resize(const ActiveAttempt& attempt);
// Whether all members are computing, or waiting for memory, in the present epoch, and none has to stop.
bool is_steady(const ActiveAttempt& attempt);
bool is_waiting_for_memory(const ActiveAttempt& attempt);
bool has_attempt(const ActiveJob& job);

}  // namespace paulimesh
