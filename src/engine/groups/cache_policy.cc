#include "engine/groups/cache_policy.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace paulimesh {
namespace {

// Below this many terms for each worker, few shards keep the fixed cost of a round group low.
constexpr uint64_t kSmallTermCount = 1 << 13;
constexpr uint32_t kSmallShardCount = 8;
// A new layout discards the cache, so it starts with small shards and lasts until they outgrow a core's own cache.
constexpr uint64_t kInitialTermsPerShard = 1 << 12;
constexpr uint64_t kMaxTermsPerShard = 1 << 16;
constexpr uint32_t kShardsPerThread = 32;
// Each worker has a member list for each shard of each worker.
constexpr uint32_t kMaxShardCount = 1 << 19;

// In units of the rotation of one cached pair.
constexpr double kListingWork = 8;
constexpr double kZeroTermWork = 0.3;
// Terms stop changing just below the selected magnitudes, so a wider margin keeps many idle pairs.
constexpr double kEvictionFraction = 0.95;
constexpr uint64_t kEvictionPeriod = 3;
constexpr double kMaxListedPerSelectedPair = 1.3;

}  // namespace

void CachePolicy::reset_policy(uint32_t worker_count, uint32_t thread_count, uint64_t stored_count) {
  const uint64_t term_count = stored_count / worker_count;
  const uint32_t min_count = kShardsPerThread * thread_count / (group_order_ > 1 ? 2 : 1);
  const uint64_t shard_count = std::min<uint64_t>(std::max<uint64_t>(min_count, term_count / kInitialTermsPerShard),
                                                  kMaxShardCount / worker_count);
  const auto regular_count = static_cast<uint32_t>(
      term_count < kSmallTermCount ? kSmallShardCount
                                   : std::bit_ceil(std::max<uint64_t>(shard_count, 2 * kSmallShardCount)));
  layout_ = {worker_count, regular_count, group_order_ > 1 ? regular_count : 0};
  stored_count_ = stored_count;
  wasted_work_ = 0;
}

bool CachePolicy::record_totals(const StepTotals& totals) {
  const auto stored_count = static_cast<double>(totals.stored_count);
  growth_ = stored_count / std::max(1.0, static_cast<double>(std::exchange(stored_count_, totals.stored_count))) - 1;
  const bool allowed_cache = std::exchange(allows_cache_, totals.memory_shortage_count == 0);
  if (allowed_cache != allows_cache_) return true;

  const uint64_t term_count = totals.stored_count / layout_.worker_count;
  if (layout_.regular_count == kSmallShardCount ? term_count >= kSmallTermCount
                                                : term_count > kMaxTermsPerShard * layout_.regular_count &&
                                                      layout_.regular_count * layout_.worker_count < kMaxShardCount)
    return true;

  has_idle_pairs_ = static_cast<double>(totals.listed_pair_count) >
                    kMaxListedPerSelectedPair * static_cast<double>(totals.branch_count);
  // Zero terms leave only with the whole cache, so they stay until they have cost as much as a new one.
  wasted_work_ += kZeroTermWork * static_cast<double>(totals.zero_count);
  return wasted_work_ > kListingWork * static_cast<double>(totals.cached_pair_count) + kZeroTermWork * stored_count;
}

std::optional<double> CachePolicy::choose_eviction_threshold(uint64_t use_count, double selected_magnitude) const {
  if (!has_idle_pairs_ || use_count % kEvictionPeriod != 0) return std::nullopt;
  return kEvictionFraction * selected_magnitude;
}

bool CachePolicy::lacks_memory(const MemoryBudget& budget) const {
  // A cache must leave room for the growth of the terms, and a new one needs room for itself too.
  const double required_fraction = std::clamp(3 * growth_, 0.25, 8.0) + (allows_cache_ ? 0 : 1);
  return static_cast<double>(budget.get_free_bytes()) <
         required_fraction * static_cast<double>(budget.get_used_bytes());
}

}  // namespace paulimesh
