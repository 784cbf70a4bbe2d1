#pragma once

// The ids that a supervisor gives the etcd clusters that it rebuilds. Members store the id, learners inherit it, and
// every response has it. etcd's own ids are hashes.

#include <cstdint>

namespace paulimesh {

enum class RebuildCause : uint8_t { kForcedStart, kChangedHosts };

uint64_t make_rebuilt_cluster_id(uint64_t previous_id, RebuildCause cause);

// Returns how many rebuilds, of either cause, have led to the etcd cluster with `cluster_id`.
uint32_t get_forced_start_count(uint64_t cluster_id);

bool is_rebuilt_for_changed_hosts(uint64_t cluster_id);

}  // namespace paulimesh
