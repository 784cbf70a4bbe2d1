#include "accuracy/cumulants/fermions/block_index.h"

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "base/arithmetic.h"
#include "base/prefetch.h"

namespace paulimesh::cumulants::fermions {
namespace {

// At this mean, 2.7% of the buckets overflow. The least mean is half as large.
constexpr double kMaxRowsPerBucket = 3.5;
// The last one stays empty, so that every search ends. It would be needed with a probability below 1e-15.
constexpr size_t kOverflowBucketCount = 32;

}  // namespace

ModeHashes::ModeHashes(std::span<const ModePermutation> group, MemoryBudget& budget)
    : width_(group.size() <= kMaxTableGroupOrder / 2 ? kMaxTableGroupOrder / 2 : kMaxTableGroupOrder), hashes_(budget) {
  const size_t mode_count = group.front().images.size();
  hashes_.assign_zeros((mode_count + 1) * width_);
  for (size_t mode = 0; mode < mode_count; ++mode) {
    for (size_t index = 0; index < width_; ++index) {
      const ModePermutation& element = group[index < group.size() ? index : 0];
      const uint64_t hash = mix_bits(element.images[mode] + uint64_t{1}) >> 3 << 1;
      hashes_[(mode + 1) * width_ + index] = static_cast<int64_t>(hash | element.is_negated[mode]);
    }
  }
}

void BlockIndex::reset_buckets(size_t row_count) {
  const size_t bucket_count = std::bit_ceil(static_cast<size_t>(row_count / kMaxRowsPerBucket) + 1);
  capacity_ = static_cast<size_t>(bucket_count * kMaxRowsPerBucket);
  bucket_mask_ = bucket_count - 1;
  // The bucket implies the other bits that a row replaces.
  row_mask_ = std::max<uint64_t>(std::bit_ceil(2 * capacity_ + 2), 1U << kIgnoredBitCount) - 1;
  buckets_.assign_zeros(bucket_count + kOverflowBucketCount);
}

void BlockIndex::insert_keys(std::span<const BlockKey> keys, size_t first_row) {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t row = first_row; row < keys.size(); ++row) {
    if (row + kPrefetchDistance < keys.size()) prefetch_address(get_first_bucket(keys[row + kPrefetchDistance]));
    Bucket* bucket = get_first_bucket(keys[row]);
    if (find_row(bucket, keys[row]) != 0) continue;
    for (; bucket->slots.back() != 0; ++bucket) bucket->has_overflowed = 1;
    if (bucket + 1 == buckets_.end()) throw std::logic_error("the buckets of a block index have overflowed");
    bucket->slots[kSlotCount - std::ranges::count(bucket->slots, 0U)] = (keys[row] & ~row_mask_) | 2 * row;
  }
}

uint32_t BlockIndex::find_row(const Bucket* first_bucket, BlockKey key) const {
  for (const Bucket* bucket = first_bucket;; ++bucket) {
    for (const uint64_t slot : bucket->slots) {
      if (has_key(slot, key)) return static_cast<uint32_t>((slot & row_mask_) / 2);
    }
    if (bucket->has_overflowed == 0) return 0;
  }
}

PairIndex::PairIndex(size_t mode_count, MemoryBudget& budget)
    : tiles_per_side_((mode_count + kTileSize - 1) / kTileSize), tile_offsets_(budget), rows_(budget) {
  tile_offsets_.assign_zeros(tiles_per_side_ * tiles_per_side_);
  rows_.assign_zeros(kTileSize * kTileSize);
}

void PairIndex::set_row(Mode first, Mode second, SignedRow row) {
  uint32_t& offset = tile_offsets_[get_tile(first, second)];
  if (offset == 0) {
    rows_.set_end(std::fill_n(rows_.reserve_tail(kTileSize * kTileSize), kTileSize * kTileSize, 0));
    offset = static_cast<uint32_t>(rows_.size() - kTileSize * kTileSize);
  }
  rows_[offset + get_offset(first, second)] = row;
}

void PairIndex::insert_orbit(std::span<const ModePermutation> group, const Block& pair, uint32_t row) {
  for (const ModePermutation& element : group) {
    float sign = 1;
    const Block image = map_block(element, pair, sign);
    const SignedRow signed_row = 2 * row + (sign < 0 ? 1 : 0);
    set_row(image.modes[0], image.modes[1], signed_row);
    set_row(image.modes[1], image.modes[0], signed_row ^ 1);
  }
}

}  // namespace paulimesh::cumulants::fermions
