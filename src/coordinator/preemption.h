#pragma once

#include "coordinator/thread_ledger.h"

namespace paulimesh {

// For users who found no free thread: starts an extra run on a full worker, or suspends a run that they outrank.
// `users` is in fair-share order.
void preempt_runs(ClusterState& state, ClusterLoad& load, ThreadLedger& ledger, const std::vector<UserAccount*>& users);

}  // namespace paulimesh
