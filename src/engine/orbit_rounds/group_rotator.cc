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
constexpr size_t kListBytesPerBranch = 20;      // With its share of a record.
constexpr uint64_t kMaxStateRatio = 4;          // Of the open shards to all other memory, until a group has crossed.
constexpr size_t kMaxShardCount = 2 << 16;      // See Frames::shard_hash.
constexpr size_t kShardGrowthFactor = 4;
// Each stage of a crossing shard has a fixed cost for each peer, so these shards are larger.
constexpr size_t kMaxTermsPerCrossingShard = 1 << 17;
constexpr size_t kMaxBatchCount = 4;
constexpr size_t kPeersPerLatency = 8;  // Messages to so many peers take as long as the transit of one.
constexpr size_t kMaxNeighborhoodCount = 64;

// One component can have as many branches as a thread's share of the whole group, so it must not start last.
std::vector<uint32_t> order_shards(std::span<const size_t> branch_counts) {
  std::vector<uint32_t> shards(branch_counts.size());
  std::iota(shards.begin(), shards.end(), 0);
  const auto get_size = [&](uint32_t shard) { return branch_counts[shard]; };
  const size_t branch_count = std::reduce(branch_counts.begin(), branch_counts.end());
  const auto small_shards = std::ranges::partition(
      shards, [&](uint32_t shard) { return get_size(shard) > 4 * branch_count / shards.size(); });
  std::ranges::sort(shards.begin(), small_shards.begin(), std::greater(), get_size);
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

void GroupRotator::report_resources(StepTotals& totals, double growth) const {
  const MemoryBudget& budget = terms_.budget;
  const double available_bytes =
      static_cast<double>(budget.get_free_bytes()) + static_cast<double>(budget.get_used_bytes());
  const uint64_t other_bytes = budget.get_required_bytes() - state_budget_.get_used_bytes();
  const uint64_t state_bytes = max_state_bytes_ != 0 ? max_state_bytes_ : kMaxStateRatio * other_bytes;
  for (size_t index = 0; index < totals.pass_shortage_counts.size(); ++index)
    totals.pass_shortage_counts[index] =
        growth * static_cast<double>(other_bytes + (state_bytes >> index)) > available_bytes ? 1 : 0;
}

void GroupRotator::record_totals(const StepTotals& totals) {
  mean_term_count_ = totals.stored_count / terms_.workers.get_size();
  mean_thread_count_ = totals.thread_count / terms_.workers.get_size();
  pass_count_ = 1 << std::ranges::count_if(totals.pass_shortage_counts, std::identity());
  if (pass_count_ > 1) shard_states_.clear();
}

size_t GroupRotator::count_useful_threads() const {
  const size_t slot_count = terms_.table->get_store().get_blocks().size() * kBlockSize;
  // Before the first scaling pass, the term count is unknown. One worker may hold all terms.
  const size_t term_count = mean_term_count_ == 0 ? slot_count : mean_term_count_ * terms_.workers.get_size();
  return std::min<size_t>(terms_.pool.get_thread_count(), 1 + term_count / kMinTermsPerThread);
}

size_t GroupRotator::choose_shard_count(const CachedGroup& group) const {
  size_t min_count = std::max(mean_term_count_ / kMaxTermsPerCrossingShard,
                              std::min(kMinShardsPerThread * mean_thread_count_, mean_term_count_ / kMinSlotsPerShard));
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
    const WorkerGroup& workers = terms_.workers;
    neighborhoods_[labels] = table.has_symmetric_labels()
                                 ? find_neighborhood(*terms_.ownership, labels, workers.get_rank(), workers.get_size())
                                 : make_complete_neighborhood(workers.get_size());
  }
  return &neighborhoods_.at(labels);
}

std::span<const std::unique_ptr<ShardRotator>> GroupRotator::prepare_rotators(size_t shard_count) {
  rotators_.resize(terms_.pool.get_thread_count());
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
    terms_.pool.run_tasks(rotators.size(), [&](size_t task, uint32_t) {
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
    terms_.table->grow_index(true);
  }
}

void GroupRotator::rotate_crossing_shards(const OrbitRoundContext& context, std::span<const uint32_t> shards) {
  const auto choose_count = [&](uint64_t count, size_t max_count) {
    return static_cast<uint32_t>(
        std::bit_floor(std::clamp<uint64_t>(count, 1, std::min(max_count, shards.size() / 2))));
  };
  // All shards of a pass are open at once, and each pass takes all phases.
  const uint64_t relative_size = mean_term_count_ / options_.batch_term_count;
  const uint32_t pass_count = choose_count(pass_count_, pass_count_);
  // Batches hide the transit of messages but multiply their number, so that number grows more slowly than their size.
  const size_t message_cost = std::max<size_t>(context.neighborhood->max_peer_count / kPeersPerLatency, 1);
  const uint32_t batch_count =
      choose_count(std::llround(std::cbrt(relative_size / pass_count / message_cost)), kMaxBatchCount);
  while (shard_states_.size() < shards.size() / pass_count) shard_states_.emplace_back(state_budget_);
  for (uint32_t pass = 0; pass < pass_count; ++pass) {
    std::vector<uint32_t> pass_shards;
    std::ranges::copy_if(shards, std::back_inserter(pass_shards),
                         [&](uint32_t shard) { return shard / 2 % pass_count == pass; });
    StageScheduler(terms_, context, pass_shards, shard_states_, prepare_rotators(shards.size()),
                   {pass_count, batch_count})
        .run_phases();
  }
  // The lists of open shards cannot be evicted.
  max_state_bytes_ = std::max(
      max_state_bytes_, pass_count * state_budget_.get_used_bytes() + kListBytesPerBranch * context.group.branch_count);
  if (pass_count_ > 1) shard_states_.clear();
}

void GroupRotator::release_memory() {
  rotators_.clear();
  shard_states_.clear();
  neighborhoods_.clear();
}

}  // namespace paulimesh
