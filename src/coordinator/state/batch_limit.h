#pragma once

#include <cstddef>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// A job's record refers to each batch, also of its previous results, with 125 bytes. etcd rejects requests above
// 1.5 MiB, and no later write could pass one.
inline constexpr size_t kMaxBatchCount = 8192;

// Fails the jobs that have kMaxBatchCount batches. Their finished runs stay readable.
void enforce_batch_limit(ClusterState& state);

}  // namespace paulimesh
