#include "accuracy/refinement/subgroup_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "engine/peers/worker_group.h"

// The members outside the subgroup hold no terms, and get the progress and the result from rank 0 after each step. All
// members take over after a resize, a restore or a lack of memory, and once the level's result exceeds 256 KiB. They
// repeat a level that its only member could not hold. Cutoffs with `partition_capacity` use all members.

namespace paulimesh {
namespace {

// journal/level-subgroups.md has the measurements. The computation of a budget falls with 1 / workers, and the time of
// its message phases rises with the workers, so the best count is the root of the terms of a thread over this.
constexpr double kBudgetTermsPerSquaredWorker = 40'000;
// Spreading about doubles the work, so fewer workers are no faster than one.
constexpr uint32_t kMinSpreadWorkerCount = 3;
// A larger subgroup gains less than its members' unknown speeds may lose.
constexpr double kMaxSubgroupFraction = 2.0 / 3;
// A spread step of a cutoff takes about 25 ms for each worker, in which a thread applies a step to twice this many
// terms.
constexpr uint64_t kCutoffTermsPerThreadAndWorker = 62'500;
constexpr uint64_t kMinCountedWorkerCount = 4;
constexpr uint64_t kCutoffLevelGrowth = 4;
// These two are about four times what a term needs.
constexpr uint64_t kFreeBytesPerTerm = 1024;
constexpr uint64_t kFreeIndicesPerTerm = 16;

uint64_t get_term_capacity(const WorkerResources& resources) {
  return std::min(resources.free_bytes / kFreeBytesPerTerm, resources.index_ceiling / kFreeIndicesPerTerm);
}

// A worker whose share is 0 is about to leave.
bool allows_subgroup(std::span<const double> shares) { return shares.size() > 1 && std::ranges::min(shares) > 0; }

}  // namespace

WorkerResources find_min_resources(Communicator* communicator, const WorkerResources& local_resources) {
  std::vector<uint64_t> words = {~local_resources.thread_count, ~local_resources.free_bytes,
                                 ~local_resources.index_ceiling};
  WorkerGroup(communicator).maximize_words(words);
  return {~words[0], ~words[1], ~words[2]};
}

SubgroupPlan plan_budget_subgroup(uint64_t term_budget, std::span<const double> shares,
                                  const WorkerResources& resources) {
  if (!allows_subgroup(shares)) return {};
  const auto term_count = static_cast<double>(term_budget);
  const double best_count =
      std::sqrt(term_count / static_cast<double>(resources.thread_count) / kBudgetTermsPerSquaredWorker);
  const auto capacity = static_cast<double>(get_term_capacity(resources));
  if (best_count < kMinSpreadWorkerCount && term_count <= capacity) return {.worker_count = 1};
  const auto max_count = static_cast<uint32_t>(kMaxSubgroupFraction * static_cast<double>(shares.size()));
  for (uint32_t count = std::max(kMinSpreadWorkerCount, static_cast<uint32_t>(best_count)); count <= max_count;
       ++count) {
    const std::span<const double> first_shares = shares.first(count);
    if (term_count * std::ranges::max(first_shares) <= capacity * std::reduce(first_shares.begin(), first_shares.end()))
      return {.worker_count = count};
  }
  return {};
}

SubgroupPlan plan_cutoff_subgroup(uint64_t previous_term_count, std::span<const double> shares,
                                  const WorkerResources& resources) {
  const uint64_t max_term_count = std::min(
      kCutoffTermsPerThreadAndWorker * resources.thread_count * std::max(shares.size(), kMinCountedWorkerCount),
      get_term_capacity(resources));
  if (!allows_subgroup(shares) || kCutoffLevelGrowth * previous_term_count >= max_term_count) return {};
  return {.worker_count = 1, .max_term_count = max_term_count};
}

}  // namespace paulimesh
