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
    constexpr uint32_t kBatchSize = 32;
    std::array<uint64_t, kBlockSize> hashes;
    const Block block = store.get_block(first_slot);
    const uint32_t count = block.used_count;
    for (size_t index = 0; index < count; ++index)
      hashes[index] = hash_bytes(block.keys + index * block.key_bytes, block.key_bytes);
    const auto prefetch_batch = [&](uint32_t first) {
      for (uint32_t index = first; index < std::min(first + kBatchSize, count); ++index)
        prefetch_insertion(hashes[index]);
    };
    for (uint32_t index = 0; index < count; ++index) prefetch_bucket(hashes[index]);
    prefetch_batch(0);
    for (uint32_t first = 0; first < count; first += kBatchSize) {
      prefetch_batch(first + kBatchSize);
      for (uint32_t index = first; index < std::min(first + kBatchSize, count); ++index)
        insert_slot(hashes[index], first_slot + index);
    }
  });
}

}  // namespace paulimesh::layers
