#pragma once

#include <atomic>
#include <string>

#include "protocol/messages.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Connects to a sample of the other members of `plan`, so that the leader can tell which side of a split is larger.
// `failed_peer` counts as unreachable.
LinkProbe probe_links(const WorkerContext& context, const AttemptPlan& plan, const std::string& failed_peer,
                      const std::atomic<bool>& cancelled);

}  // namespace paulimesh
