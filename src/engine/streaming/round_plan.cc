#include "engine/streaming/round_plan.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

// A bucket should fit a core's L2 cache. But each thread leaves one partly filled chunk in each bucket, so that many
// threads need larger buckets.
constexpr uint64_t kPreferredBucketSize = 4096;
constexpr uint64_t kMinBucketSizePerThread = 12 * kUnitSize;
constexpr uint64_t kMinBucketSize = 2048;
constexpr uint64_t kMinBucketsPerThread = 6;
// The ends of more streams than the first count leave the writer's TLB, which pays only for very large buckets.
constexpr uint64_t kCachedBucketCount = 384;
constexpr uint64_t kLargeBucketSize = 1 << 19;
constexpr uint64_t kMaxBucketCount = 4096;
// The window needs many buckets to keep the threads busy.
constexpr uint64_t kLargeCrossingBucketSize = 1 << 18;
constexpr uint64_t kMinFreeBytesPerOpenChunk = 16 << 10;
constexpr double kMaxExpectedGrowth = 4;
constexpr double kMaxGrowth = 100;
// StreamKernel joins the batches of a bucket without crossing gates according to their growth. With crossing gates, a
// larger batch has fewer message sections and less fixed cost for each term.
constexpr uint64_t kMaxLocalBatchSize = 640;
constexpr uint64_t kMinLocalBatchSize = 16;
constexpr uint64_t kPreferredBatchCount = 32;
constexpr uint64_t kCrossingBatchSize = 3072;
constexpr uint64_t kMaxBatchCount = 4096;
// The buckets in progress grow to a fraction of a worker's peak term count, and take at most a quarter of the free
// memory.
constexpr uint64_t kWindowDivisor = 10;
constexpr uint64_t kMinWindowTermCount = 1 << 22;
constexpr uint64_t kMaxWindowTermCount = 1 << 24;
constexpr uint64_t kMinFreeBytesPerWindowColumn = 320;
// A bucket is too large if it would keep the other threads waiting, or if its batch would not fit the memory.
constexpr uint64_t kMinOversizedBucketSize = 16384;
constexpr uint64_t kMinSerialBucketSize = 65536;
constexpr uint64_t kBatchBytesPerTerm = 400;

bool has_oversized_bucket(const WorkerOperator& state, const BucketedTerms& terms) {
  const uint64_t term_count = terms.get_term_count();
  const uint64_t thread_count = state.context.pool.get_thread_count();
  const uint64_t memory_limit = state.context.budget.get_free_bytes() / (kBatchBytesPerTerm * thread_count);
  const uint64_t serial_limit = std::max(kMinSerialBucketSize, 4 * term_count / thread_count);
  return std::ranges::max(terms.get_bucket_sizes()) >
         std::max(
             {kMinOversizedBucketSize, 4 * term_count / terms.get_hash_count(), std::min(memory_limit, serial_limit)});
}

}  // namespace

uint64_t choose_bucket_count(const WorkerOperator& state, const BucketedTerms& terms, uint64_t term_count,
                             double growth) {
  const uint64_t thread_count = state.context.pool.get_thread_count();
  const bool is_distributed = state.context.workers.get_size() > 1;
  const uint64_t cached_count = term_count / std::max(kPreferredBucketSize, kMinBucketSizePerThread * thread_count);
  // A small operator can grow a hundredfold in a round, and too few buckets cost more than too many. It stays well
  // below the number of terms at the cutoff that its norm allows.
  const double count_limit = std::max(static_cast<double>(term_count), std::pow(2 * state.truncation.cutoff, -2));
  const double grown_count =
      std::min(static_cast<double>(term_count) * std::pow(std::clamp(growth, 1.0, kMaxGrowth), 2.5), count_limit);
  const uint64_t parallel_count =
      std::min(static_cast<uint64_t>(grown_count) / kMinBucketSize, kMinBucketsPerThread * thread_count);
  uint64_t count = std::min(std::max(cached_count, parallel_count), kCachedBucketCount);
  // Open chunks can also be those that an earlier peak has left. Fewer buckets would need larger buffers, which cannot.
  const uint64_t bucket_bytes = kMinFreeBytesPerOpenChunk * thread_count;
  if (const uint64_t free_bytes = state.context.budget.get_free_bytes(); free_bytes < count * bucket_bytes)
    count = std::min(count, (free_bytes + terms.count_free_chunk_bytes()) / bucket_bytes);
  return std::clamp<uint64_t>(
      std::max(count, term_count / (is_distributed ? kLargeCrossingBucketSize : kLargeBucketSize)), 1, kMaxBucketCount);
}

RoundPlan plan_round(WorkerOperator& state, BucketedTerms& terms, const RoundHistory& history) {
  const double expected_growth = history.expected_growth;
  // One reduction takes the maximum of these words, of a flag for each position, and of the size of each bucket that
  // has crossing gates.
  enum Word : uint8_t { kIsOversized, kBucketCount, kPreferredWindow, kInvertedAffordableWindow, kFirstPosition };
  const size_t position_count = terms.get_order().is_identity() ? 0 : terms.get_order().get_position_count();
  const std::span<const uint64_t> own_sizes = terms.get_bucket_sizes();
  std::vector<uint64_t> words(kFirstPosition);
  words[kIsOversized] = !state.orbits && has_oversized_bucket(state, terms) ? 1 : 0;
  const auto expected_count = static_cast<uint64_t>(static_cast<double>(terms.get_term_count()) *
                                                    std::min(expected_growth, kMaxExpectedGrowth));
  words[kBucketCount] =
      choose_bucket_count(state, terms, expected_count, std::max(expected_growth, history.latest_growth));
  // A worker also holds the requests of its neighbors' windows, so the least free memory limits all windows.
  const auto growth = static_cast<uint64_t>(std::lround(std::clamp(expected_growth, 1.0, kMaxGrowth)));
  words[kPreferredWindow] = std::clamp(std::max(history.peak_term_count, expected_count) / kWindowDivisor / growth,
                                       kMinWindowTermCount, kMaxWindowTermCount);
  words[kInvertedAffordableWindow] = ~(state.context.budget.get_free_bytes() /
                                       (kMinFreeBytesPerWindowColumn * state.layout.get_column_count() * growth));
  for (size_t position = 0; position < position_count; ++position)
    words.push_back(test_bit(terms.get_support(), position) ? 1 : 0);
  words.insert(words.end(), own_sizes.begin() + terms.get_hash_count(), own_sizes.end());
  state.context.workers.maximize_words(words);

  RoundPlan plan;
  plan.next_bucket_count = words[kBucketCount];
  plan.has_oversized_bucket = words[kIsOversized] != 0;
  plan.window_term_count = std::min(words[kPreferredWindow], ~words[kInvertedAffordableWindow]);
  for (size_t position = 0; position < kMaxPositionCount; ++position) {
    if (position >= position_count || words[kFirstPosition + position] != 0) set_bit(plan.support, position);
  }
  if (state.orbits) add_image_positions(*state.orbits, terms.get_order(), plan.support);
  for (uint32_t bucket = 0; bucket < own_sizes.size(); ++bucket) {
    const uint32_t crossing_count = bucket / terms.get_hash_count();
    const uint64_t size = crossing_count == 0 ? own_sizes[bucket] : words[words.size() - own_sizes.size() + bucket];
    if (size == 0) continue;
    const uint64_t split_count =
        crossing_count != 0
            ? size / kCrossingBatchSize
            : std::max(size / kMaxLocalBatchSize, std::min(size / kMinLocalBatchSize, kPreferredBatchCount));
    const auto batch_count = static_cast<uint32_t>(std::min(split_count + 1, kMaxBatchCount));
    plan.buckets.push_back({bucket, crossing_count, batch_count, size});
  }
  std::ranges::stable_sort(plan.buckets, std::greater(), [](const BucketPlan& bucket) {
    return std::pair(bucket.crossing_count, bucket.max_term_count);
  });
  return plan;
}

}  // namespace paulimesh
