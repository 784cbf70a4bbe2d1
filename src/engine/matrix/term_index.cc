#include "engine/matrix/term_index.h"

#include <array>
#include <atomic>

#include "engine/matrix/prefetch_pipeline.h"

namespace paulimesh::matrix {

constexpr size_t kFilterWordTermCount = 6;
constexpr size_t kIndexShardTermCount = 1 << 28;

TermIndex::TermIndex(const MatrixContext& context, const TermList& terms)
    : filter_(context.budget, 1 + terms.size() / kFilterWordTermCount),
      table_(context.budget, 1 + terms.size() / kIndexShardTermCount) {
  constexpr size_t kBatchSize = 64;
  constexpr size_t kMinRangeSize = 4096;
  table_.reset_slots(7 * terms.size() / 4 / table_.get_shard_count());
  context.pool.run_ranges(terms.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t) {
    std::array<Fingerprint, kBatchSize> batch;
    for (size_t first = begin; first < end; first += kBatchSize) {
      const std::span fingerprints(batch.data(), std::min(kBatchSize, end - first));
      for (size_t offset = 0; offset < fingerprints.size(); ++offset)
        fingerprints[offset] = context.hasher.hash_string(terms.get_modes(first + offset));
      prefetch_each_into_l2(fingerprints,
                            [&](const Fingerprint& fingerprint) { return table_.get_first_slot(fingerprint); });
      prefetch_each_into_l2(fingerprints,
                            [&](const Fingerprint& fingerprint) { return get_filter_word(fingerprint.second); });
      for (size_t offset = 0; offset < fingerprints.size(); ++offset) {
        const uint64_t hash = fingerprints[offset].second;
        std::atomic_ref(*get_filter_word(hash)).fetch_or(get_filter_mask(hash), std::memory_order_relaxed);
        table_.insert_concurrently(fingerprints[offset], first + offset);
      }
    }
  });
}

}  // namespace paulimesh::matrix
