#pragma once

// Numbers that no leader repeats, whatever its clock and however many of its writes became durable.

#include <cstdint>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Raises the leader term above every number of the earlier leaders. Its write must be durable before the first number.
void begin_leader_term(ClusterState& state);
// Returns a number above all earlier ones, and below 2^53.
uint64_t create_unique_number(ClusterState& state);
// Returns whether create_unique_number has returned `number` in this term.
bool is_number_of_current_term(const ClusterState& state, uint64_t number);
// Returns the term of the leader that has created `number`, or one of its reserved terms.
uint64_t get_number_term(uint64_t number);
// Returns a JobRecord::revision for the job file `input`. It is not 0.
uint64_t create_revision(ClusterState& state, const FileReference& input);

}  // namespace paulimesh
