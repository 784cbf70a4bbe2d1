#include "engine/layers/slot_index.h"

namespace paulimesh::layers {

void SlotIndex::rebuild_index(const matrix::MatrixContext& context, SlotStore& store, uint64_t capacity) {
  buckets_.assign_zeros(capacity / kMeanBucketLoad + 1);
  store.set_block_limit(buckets_.size() * (kMeanBucketLoad + 1) / kBlockSize);
  store.publish_counts();
  // A huge page that several threads touch at once is zeroed by each of them.
  constexpr size_t kPageBucketCount = kHugePageBytes / sizeof(Bucket);
  context.pool.run_tasks((buckets_.size() + kPageBucketCount - 1) / kPageBucketCount,
                         [&](size_t page, uint32_t) { buckets_[page * kPageBucketCount] = {}; });
  visit_blocks(context, 0, store.get_block_count(), [&](Slot first_slot, uint32_t) {
    constexpr uint32_t kBatchSize = 128;
    std::array<Fingerprint, kBlockSize> fingerprints;
    const uint32_t count = store.get_block(first_slot).used_count;
    for (uint32_t index = 0; index < count; ++index) fingerprints[index] = hash_key(store.get_key(first_slot + index));
    for (uint32_t first = 0; first < count; first += kBatchSize) {
      const uint32_t end = std::min(first + kBatchSize, count);
      for (uint32_t index = first; index < end; ++index) prefetch_bucket(fingerprints[index]);
      for (uint32_t index = first; index < end; ++index) insert_slot(fingerprints[index], first_slot + index);
    }
  });
}

}  // namespace paulimesh::layers
