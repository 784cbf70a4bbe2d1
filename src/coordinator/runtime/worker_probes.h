#pragma once

#include <stop_token>

#include "coordinator/runtime/shared_state.h"

namespace paulimesh {

// Probes the data ports of silent workers until a stop is requested, so that the leader need not wait for the timeout
// of one that has exited.
void run_worker_probes(SharedState& shared, const std::atomic<bool>& is_ready, const std::stop_token& stop_token);

}  // namespace paulimesh
