#include "engine/streaming/round_plan.h"

#include <algorithm>
#include <array>

namespace paulimesh {
namespace {

// A bucket should fit a core's L2 cache. But each thread leaves one partly filled chunk in each bucket, so that many
// threads need larger buckets.
constexpr uint64_t kPreferredBucketSize = 4096;
constexpr uint64_t kMinBucketSizePerThread = 12 * kUnitSize;
constexpr uint64_t kMinBucketSize = 1024;
constexpr uint64_t kMinBucketsPerThread = 6;
// The ends of more streams than the first count leave the writer's TLB, which pays only for very large buckets.
constexpr uint64_t kCachedBucketCount = 384;
constexpr uint64_t kLargeBucketSize = 1 << 19;
constexpr uint64_t kMaxBucketCount = 4096;
// An exchange batch needs several buckets to keep the threads busy.
constexpr uint64_t kCrossingBucketCount = 1024;
constexpr uint64_t kLargeCrossingBucketSize = 1 << 17;
constexpr uint64_t kMinFreeBytesPerOpenChunk = 16 << 10;
constexpr double kMaxExpectedGrowth = 4;
// A batch and the terms that it creates fit a small part of the L2 cache. With crossing gates, a larger
// batch has fewer message sections and less fixed cost for each term.
constexpr uint64_t kLocalBatchSize = 1280;
constexpr uint64_t kCrossingBatchSize = 4096;
constexpr uint64_t kMaxBatchCount = 4096;
// The buckets that wait for messages have a fraction of a worker's peak term count. The latency of the network limits
// the speed in proportion to that window, so it is larger if it takes at most a quarter of the free memory.
struct WindowRule {
  uint64_t divisor;
  uint64_t min_term_count;
  uint64_t min_free_bytes_per_column;
};
constexpr std::array<WindowRule, 2> kWindowRules = {{{24, 1 << 19, 256}, {6, 1 << 22, 1024}}};
constexpr double kWindowGrowth = 3;  // The growth of the term count in a round that the rules allow for.
constexpr uint64_t kMaxWindowTermCount = 1 << 24;
// A bucket is too large if it would keep the other threads waiting, or if its batch would not fit the memory.
constexpr uint64_t kMinOversizedBucketSize = 16384;
constexpr uint64_t kMinSerialBucketSize = 65536;
constexpr uint64_t kBatchBytesPerTerm = 400;

bool has_oversized_bucket(const WorkerOperator& state, const BucketedTerms& terms) {
  const uint64_t term_count = terms.get_term_count();
  const uint64_t thread_count = state.pool.get_thread_count();
  const uint64_t memory_limit = state.budget.get_free_bytes() / (kBatchBytesPerTerm * thread_count);
  const uint64_t serial_limit = std::max(kMinSerialBucketSize, 4 * term_count / thread_count);
  return std::ranges::max(terms.get_bucket_sizes()) >
         std::max(
             {kMinOversizedBucketSize, 4 * term_count / terms.get_hash_count(), std::min(memory_limit, serial_limit)});
}

uint64_t choose_window(uint64_t peak_term_count, uint64_t free_bytes_per_column) {
  uint64_t term_count = 0;
  for (const WindowRule& rule : kWindowRules) {
    const uint64_t preferred_count =
        std::clamp(peak_term_count / rule.divisor, rule.min_term_count, kMaxWindowTermCount);
    term_count =
        std::max(term_count, std::min(preferred_count, free_bytes_per_column / rule.min_free_bytes_per_column));
  }
  return term_count;
}

}  // namespace

uint64_t choose_bucket_count(const WorkerOperator& state, uint64_t term_count) {
  const uint64_t thread_count = state.pool.get_thread_count();
  const bool is_distributed = state.workers.get_size() > 1;
  const uint64_t cached_count = term_count / std::max(kPreferredBucketSize, kMinBucketSizePerThread * thread_count);
  const uint64_t parallel_count = std::min(term_count / kMinBucketSize, kMinBucketsPerThread * thread_count);
  const uint64_t affordable_count = state.budget.get_free_bytes() / (kMinFreeBytesPerOpenChunk * thread_count);
  const uint64_t count = std::min({std::max(cached_count, parallel_count), affordable_count,
                                   is_distributed ? kCrossingBucketCount : kCachedBucketCount});
  return std::clamp<uint64_t>(
      std::max(count, term_count / (is_distributed ? kLargeCrossingBucketSize : kLargeBucketSize)), 1, kMaxBucketCount);
}

RoundPlan plan_round(WorkerOperator& state, BucketedTerms& terms, double expected_growth, uint64_t peak_term_count) {
  // One reduction takes the maximum of these words, of a flag for each position, and of the size of each bucket that
  // has crossing gates.
  enum Word : uint8_t { kIsOversized, kBucketCount, kPeakTermCount, kInvertedFreeBytes, kFirstPosition };
  const size_t position_count = terms.get_order().is_identity() ? 0 : terms.get_order().get_position_count();
  const std::span<const uint64_t> own_sizes = terms.get_bucket_sizes();
  std::vector<uint64_t> words(kFirstPosition);
  words[kIsOversized] = !state.orbits && has_oversized_bucket(state, terms) ? 1 : 0;
  words[kBucketCount] =
      choose_bucket_count(state, static_cast<uint64_t>(static_cast<double>(terms.get_term_count()) *
                                                       std::min(expected_growth, kMaxExpectedGrowth)));
  words[kPeakTermCount] = peak_term_count;
  words[kInvertedFreeBytes] =
      ~static_cast<uint64_t>(static_cast<double>(std::min<uint64_t>(state.budget.get_free_bytes(), INT64_MAX)) /
                             std::max(1.0, expected_growth / kWindowGrowth));
  for (size_t position = 0; position < position_count; ++position)
    words.push_back(test_bit(terms.get_support(), position) ? 1 : 0);
  words.insert(words.end(), own_sizes.begin() + terms.get_hash_count(), own_sizes.end());
  state.workers.maximize_words(words);

  RoundPlan plan;
  plan.next_bucket_count = words[kBucketCount];
  plan.has_oversized_bucket = words[kIsOversized] != 0;
  plan.window_term_count =
      choose_window(words[kPeakTermCount], ~words[kInvertedFreeBytes] / state.layout.get_column_count());
  for (size_t position = 0; position < kMaxPositionCount; ++position) {
    if (position >= position_count || words[kFirstPosition + position] != 0) set_bit(plan.support, position);
  }
  if (state.orbits) add_image_positions(*state.orbits, terms.get_order(), plan.support);
  for (uint32_t bucket = 0; bucket < own_sizes.size(); ++bucket) {
    const uint32_t crossing_count = bucket / terms.get_hash_count();
    const uint64_t size = crossing_count == 0 ? own_sizes[bucket] : words[words.size() - own_sizes.size() + bucket];
    if (size == 0) continue;
    const uint64_t batch_size = crossing_count == 0 ? kLocalBatchSize : kCrossingBatchSize;
    const auto batch_count = static_cast<uint32_t>(std::min(size / batch_size + 1, kMaxBatchCount));
    plan.buckets.push_back({bucket, crossing_count, batch_count, size});
  }
  std::ranges::stable_sort(plan.buckets, std::greater(), [](const BucketPlan& bucket) {
    return std::pair(bucket.crossing_count, bucket.max_term_count);
  });
  return plan;
}

}  // namespace paulimesh
