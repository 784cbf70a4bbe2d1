#include "engine/orbit_rounds/group_rotator.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "engine/orbit_rounds/stage_scheduler.h"

namespace paulimesh {
namespace {

// The values that a shard touches fit a core's own cache.
constexpr size_t kMaxBranchesPerShard = 1 << 14;
constexpr size_t kExpectedSlotsPerBranch = 4;  // Before a group's first use.
constexpr size_t kMinSlotsPerShard = 1 << 8;
constexpr size_t kMinShardsPerThread = 16;
constexpr size_t kMinTermsPerThread = 1 << 11;  // A group takes less time on fewer terms than waking a thread.
constexpr size_t kMaxShardCount = 2 << 16;      // See Frames::shard_hash.
constexpr size_t kShardGrowthFactor = 4;
// Each stage of a crossing shard has a fixed cost for each peer, so these shards are larger. Splitting them discards
// their links, so they may grow from the first size to the second.
constexpr size_t kInitialTermsPerCrossingShard = 1 << 16;
constexpr size_t kMaxTermsPerCrossingShard = 1 << 19;
constexpr size_t kMaxBatchCount = size_t{4} * kDepthClassCount;
constexpr size_t kMaxNeighborhoodCount = 64;

// One component can have as many branches as a thread's share of the whole group, so it must not start last.
std::vector<uint32_t> order_shards(std::span<const size_t> branch_counts) {
  std::vector<uint32_t> shards(branch_counts.size());
  std::iota(shards.begin(), shards.end(), 0);
  std::ranges::sort(shards, std::greater(), [&](uint32_t shard) { return branch_counts[shard]; });
  return shards;
}

std::unique_ptr<ShardRotator> make_rotator(InstructionSet instruction_set, WorkerOperator& terms,
                                           uint32_t thread_index) {
  switch (std::min(instruction_set, detect_instruction_set())) {
    case InstructionSet::kAvx512:
      return avx512::make_shard_rotator(terms, thread_index);
    case InstructionSet::kAvx2:
      return avx2::make_shard_rotator(terms, thread_index);
    default:
      return baseline::make_shard_rotator(terms, thread_index);
  }
}

}  // namespace

void GroupRotator::record_totals(const StepTotals& totals) {
  mean_term_count_ = totals.stored_count / terms_.context.workers.get_size();
  mean_thread_count_ = totals.thread_count / terms_.context.workers.get_size();
}

size_t GroupRotator::count_useful_threads() const {
  const size_t slot_count = terms_.table->get_store().get_blocks().size() * kBlockSize;
  // Before the first scaling pass, the term count is unknown. One worker may hold all terms.
  const size_t term_count = mean_term_count_ == 0 ? slot_count : mean_term_count_ * terms_.context.workers.get_size();
  return std::min<size_t>(terms_.context.pool.get_thread_count(), 1 + term_count / kMinTermsPerThread);
}

size_t GroupRotator::choose_shard_count(const CachedGroup& group) const {
  const bool keeps_shards = mean_term_count_ <= group.shards.size() * kMaxTermsPerCrossingShard;
  size_t min_count = std::max(keeps_shards ? 0 : mean_term_count_ / kInitialTermsPerCrossingShard,
                              std::min(std::max(kMinShardsPerThread * mean_thread_count_, 2 * kMaxBatchCount),
                                       mean_term_count_ / kMinSlotsPerShard));
  if (!group.table.has_crossing_gate()) {
    const size_t slot_count = terms_.table->get_store().get_blocks().size() * kBlockSize;
    const size_t branch_count = group.shards.empty() ? slot_count / kExpectedSlotsPerBranch : group.branch_count.load();
    min_count = std::max(branch_count / kMaxBranchesPerShard,
                         std::min(kMinShardsPerThread * count_useful_threads(), slot_count / kMinSlotsPerShard));
  }
  size_t shard_count = 2;
  while (shard_count < std::min(min_count, kMaxShardCount)) shard_count *= kShardGrowthFactor;
  return shard_count;
}

const Neighborhood* GroupRotator::get_neighborhood(const FrameTable& table) {
  if (!table.has_crossing_gate()) return nullptr;
  const std::vector<Label>& labels = table.get_crossing_labels();
  if (!neighborhoods_.contains(labels)) {
    if (neighborhoods_.size() == kMaxNeighborhoodCount) neighborhoods_.clear();
    const WorkerGroup& workers = terms_.context.workers;
    neighborhoods_[labels] = table.has_symmetric_labels() ? find_neighborhood(*terms_.context.ownership, labels,
                                                                              workers.get_rank(), workers.get_size())
                                                          : make_complete_neighborhood(workers.get_size());
  }
  return &neighborhoods_.at(labels);
}

std::span<const std::unique_ptr<ShardRotator>> GroupRotator::prepare_rotators(size_t shard_count) {
  rotators_.resize(terms_.context.pool.get_thread_count());
  const std::span rotators = std::span(rotators_).first(std::min(shard_count / 2, count_useful_threads()));
  for (uint32_t task = 0; task < rotators.size(); ++task) {
    if (!rotators[task]) rotators[task] = make_rotator(options_.instruction_set, terms_, task);
  }
  return rotators;
}

void GroupRotator::rotate_shards(const OrbitRoundContext& context) {
  const std::vector<uint32_t> shards = order_shards(context.cache.count_branches(context.group));
  context.neighborhood != nullptr ? rotate_crossing_shards(context, shards) : rotate_local_shards(context, shards);
}

void GroupRotator::rotate_local_shards(const OrbitRoundContext& context, std::span<const uint32_t> shards) {
  const std::span rotators = prepare_rotators(shards.size());
  while (shard_states_.size() < rotators.size()) shard_states_.emplace_back(state_budget_);
  const ShardStage stage{.end_layer = static_cast<uint8_t>(context.group.table.get_layers().size())};
  std::atomic<size_t> next_index = 0;
  while (true) {
    std::atomic<bool> is_index_full = false;
    terms_.context.pool.run_tasks(rotators.size(), [&](size_t task, uint32_t) {
      ShardRotator& rotator = *rotators[task];
      while (true) {
        if (!rotator.finish_stage()) is_index_full = true;
        const size_t index = is_index_full ? shards.size() : next_index++;
        if (index >= shards.size()) break;
        rotator.open_stage(context, shards[index], shard_states_[task], stage);
      }
      rotator.release_entries();
    });
    if (!is_index_full) return;
    terms_.table->grow_index();
  }
}

void GroupRotator::rotate_crossing_shards(const OrbitRoundContext& context, std::span<const uint32_t> shards) {
  const size_t batch_count = std::bit_floor(
      std::clamp<size_t>(mean_term_count_ / options_.batch_term_count, 1, std::min(kMaxBatchCount, shards.size() / 2)));
  while (shard_states_.size() < shards.size()) shard_states_.emplace_back(state_budget_);
  StageScheduler(terms_, context, {shard_states_, state_budget_}, prepare_rotators(shards.size()))
      .run_stages(shards, batch_count);
  // The states keep their buffers for the next group only while the operator could double beside them.
  const MemoryBudget& budget = terms_.context.budget;
  if (budget.get_free_bytes() + budget.get_cache_bytes() < budget.get_required_bytes()) shard_states_.clear();
}

void GroupRotator::release_memory() {
  rotators_.clear();
  shard_states_.clear();
  neighborhoods_.clear();
}

}  // namespace paulimesh
