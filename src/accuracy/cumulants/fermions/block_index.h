#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "accuracy/cumulants/fermions/block.h"
#include "accuracy/cumulants/fermions/state_symmetry.h"
#include "base/buffer.h"
#include "engine/matrix/mapped_array.h"

namespace paulimesh::cumulants::fermions {

// For each mode and each element of a group, a 62-bit hash of the mode's image whose bit 0 is set if the image is
// negated. The key of a block is the least, over the elements, of the exclusive or of its modes' hashes, with bit 0
// inverted if an odd permutation sorts them.
class ModeHashes {
 public:
  ModeHashes(std::span<const ModePermutation> group, MemoryBudget& budget);

  // 8 or 16. The identity fills the rest.
  [[nodiscard]] size_t get_width() const { return width_; }
  // `mode` may be kNoMode, which has row 0.
  static size_t get_row(Mode mode) { return static_cast<Mode>(mode + 1); }
  [[nodiscard]] const int64_t* get_hashes(Mode mode) const { return &hashes_[get_row(mode) * width_]; }

 private:
  size_t width_;
  Buffer<int64_t> hashes_;
};

// A hash map from block keys to rows. It compares 47 bits of the keys, so with 1e6 rows, one absent block in 1e7 gets
// another's row.
class BlockIndex {
 public:
  // Searches ignore this many low bits of a key. The next ones select its bucket.
  static constexpr int kIgnoredBitCount = 15;
  static constexpr size_t kSlotCount = 7;
  // A slot is a key whose bits in get_row_mask are replaced by twice its row, or 0 if it is free. Slots fill in order.
  struct Bucket {
    std::array<uint64_t, kSlotCount> slots;
    uint64_t has_overflowed;  // 1 if a search continues in the next bucket, and else 0.
  };

  // Where the search for a key starts.
  struct Position {
    const Bucket* bucket;
  };

  explicit BlockIndex(MemoryBudget& budget) : buckets_(budget) { reset_buckets(0); }

  // Removes all entries, and makes room for `row_count`.
  void reset_buckets(size_t row_count);
  [[nodiscard]] size_t get_capacity() const { return capacity_; }
  // Adds keys[row] for the rows from `first_row` on. A key that is present keeps its row.
  void insert_keys(std::span<const BlockKey> keys, size_t first_row);
  // Returns 0 if `key` is absent.
  [[nodiscard]] uint32_t find_row(const Bucket* first_bucket, BlockKey key) const;

  [[nodiscard]] const Bucket* get_buckets() const { return buckets_.data(); }
  [[nodiscard]] uint64_t get_bucket_mask() const { return bucket_mask_; }
  [[nodiscard]] uint64_t get_row_mask() const { return row_mask_; }

 private:
  [[nodiscard]] Bucket* get_first_bucket(BlockKey key) const {
    return &buckets_[key >> kIgnoredBitCount & bucket_mask_];
  }
  [[nodiscard]] bool has_key(uint64_t slot, BlockKey key) const { return (slot ^ key) <= row_mask_; }

  matrix::MappedArray<Bucket> buckets_;  // Some further ones only take overflows.
  uint64_t bucket_mask_ = 0;
  uint64_t row_mask_ = 0;
  size_t capacity_ = 0;
};

// The rows of pairs, in square tiles that are allocated on demand.
class PairIndex {
 public:
  PairIndex(size_t mode_count, MemoryBudget& budget);

  // Enters all images of `pair`, whose cumulant is that of `row`.
  void insert_orbit(std::span<const ModePermutation> group, const Block& pair, uint32_t row);
  [[nodiscard]] SignedRow find_row(Mode first, Mode second) const { return rows_[find_position(first, second)]; }
  // Returns an index into get_rows.
  [[nodiscard]] uint32_t find_position(Mode first, Mode second) const {
    return tile_offsets_[get_tile(first, second)] + get_offset(first, second);
  }
  [[nodiscard]] const SignedRow* get_rows() const { return rows_.data(); }
  // Calls `visit(second, row)` for each stored pair with `first`.
  template <typename Visitor>
  void visit_partners(Mode first, const Visitor& visit) const {
    for (size_t tile = 0; tile < tiles_per_side_; ++tile) {
      if (tile_offsets_[first / kTileSize * tiles_per_side_ + tile] == 0) continue;
      for (size_t second = tile * kTileSize; second < (tile + 1) * kTileSize; ++second) {
        if (const SignedRow row = find_row(first, static_cast<Mode>(second))) visit(static_cast<Mode>(second), row);
      }
    }
  }

 private:
  static constexpr size_t kTileSize = 16;

  [[nodiscard]] size_t get_tile(Mode first, Mode second) const {
    return first / kTileSize * tiles_per_side_ + second / kTileSize;
  }
  static size_t get_offset(Mode first, Mode second) { return first % kTileSize * kTileSize + second % kTileSize; }
  void set_row(Mode first, Mode second, SignedRow row);

  size_t tiles_per_side_;
  Buffer<uint32_t> tile_offsets_;  // All empty tiles share offset 0.
  Buffer<SignedRow> rows_;
};

}  // namespace paulimesh::cumulants::fermions
