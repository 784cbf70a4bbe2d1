#pragma once

#include <cstdint>
#include <span>

#include "engine/peers/communicator.h"

namespace paulimesh {

// The first workers of a run, which compute a level that is too small to gain from the others. It changes no bit.
struct SubgroupPlan {
  uint32_t worker_count = 0;             // 0 for all workers.
  uint64_t max_term_count = UINT64_MAX;  // All workers take over a larger operator.
  bool operator==(const SubgroupPlan&) const = default;
};

// The least that any worker has.
struct WorkerResources {
  uint64_t thread_count = 1;
  uint64_t free_bytes = UINT64_MAX;
  uint64_t index_ceiling = UINT32_MAX;
};

// Collective.
WorkerResources find_min_resources(Communicator* communicator, const WorkerResources& local_resources);

// `shares` has an element for each worker, here and below.
SubgroupPlan plan_budget_subgroup(uint64_t term_budget, std::span<const double> shares,
                                  const WorkerResources& resources);
// `previous_term_count` is the peak of the next coarser cutoff, or 0.
SubgroupPlan plan_cutoff_subgroup(uint64_t previous_term_count, std::span<const double> shares,
                                  const WorkerResources& resources);

}  // namespace paulimesh
