#include "engine/groups/shard_executor.h"

#include <algorithm>
#include <atomic>
#include <numeric>

namespace paulimesh {
namespace {

constexpr uint64_t kMinWorkPerRange = 1024;
constexpr size_t kMaxRangesPerThread = 32;

FixedPoint sum_squares(std::span<const double> values) {
  FixedPoint sum = 0;
  for (const double value : values) sum += convert_to_fixed_point(value * value);
  return sum;
}

}  // namespace

void ShardExecutor::run_tasks(size_t task_count, uint64_t work, const Task& task) {
  if (task_count == 0) return;
  workspaces_.resize(terms_.pool.get_thread_count());
  const size_t range_count =
      std::clamp<size_t>(work / kMinWorkPerRange, 1, std::min(task_count, kMaxRangesPerThread * workspaces_.size()));
  std::vector<size_t> next_tasks(range_count);
  std::iota(next_tasks.begin(), next_tasks.end(), 0);
  while (true) {
    std::atomic<bool> is_index_full = false;
    terms_.pool.run_tasks(range_count, [&](size_t range, uint32_t thread_index) {
      std::unique_ptr<ShardWorkspace>& workspace = workspaces_[thread_index];
      if (!workspace) workspace = std::make_unique<ShardWorkspace>(terms_, thread_index);
      size_t index = next_tasks[range];
      try {
        for (; index < task_count && !is_index_full; index += range_count) task(index, *workspace);
      } catch (const IndexFull&) {
        is_index_full = true;
      }
      next_tasks[range] = index;
    });
    for (const std::unique_ptr<ShardWorkspace>& workspace : workspaces_) {
      if (workspace) workspace->expander.release_entries();
    }
    if (!is_index_full) return;
    terms_.table->grow_index();
  }
}

void ShardExecutor::rotate_shard(GroupState& group, uint32_t shard, ShardWorkspace& workspace) const {
  PairList& pairs = group.owned_shards[group.layout.get_local_index(shard)].pairs;
  const std::span<double> values(workspace.values.data(), workspace.values.size());
  StepTotals& totals = terms_.workspaces[workspace.thread_index].totals;
  if (const std::optional<double> threshold = group.eviction_threshold) {
    std::ranges::transform(values, workspace.flags.reset_size(values.size()),
                           [&](double value) { return std::abs(value) > *threshold ? 1 : 0; });
  }
  // The next scaling pass finds the norm in the terms, so it notices a value that is lost or altered on its way there.
  const uint64_t orbit_size = group.layout.is_symmetric(shard) ? 0 : terms_.orbits->get_order();
  if (orbit_size != 0) totals.skipped_norm += orbit_size * sum_squares(values);
  totals.branch_count += pairs.rotate_pairs(values, group.weights.get_weights(), group.truncation, workspace.scratch);
  if (orbit_size != 0) totals.skipped_norm -= orbit_size * sum_squares(values);
  totals.listed_pair_count += pairs.get_size();
  if (group.eviction_threshold) pairs.evict_pairs(workspace.flags, workspace.scratch);
}

}  // namespace paulimesh
