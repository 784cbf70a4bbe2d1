#pragma once

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Returns the version for a job that starts now: this release's, unless every live worker has an earlier release.
uint32_t choose_arithmetic_version(const ClusterState& state);
// Whether this release or a live worker can run a job of `version`.
bool is_arithmetic_version_available(const ClusterState& state, uint32_t version);

}  // namespace paulimesh
