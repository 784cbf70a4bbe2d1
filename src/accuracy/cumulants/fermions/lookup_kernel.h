#pragma once

#include "accuracy/cumulants/fermions/block_set.h"
#include "base/prefetch.h"
#include "engine/kernels/vectors.h"

#define PAULIMESH_INLINE_LAMBDA __attribute__((always_inline))

// Computes the keys of blocks, as ModeHashes defines them, and searches a BlockIndex.
namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET {

using namespace paulimesh::PAULIMESH_TARGET;  // NOLINT(google-build-using-namespace): the same target's vector types.

// Hashes have 62 bits, so their order is that of the doubles with the same bits.
PAULIMESH_INLINE Words get_least_hashes(Words left, Words right) {
#if PAULIMESH_VECTOR_BYTES == 64
  return left < right ? left : right;
#else
  return Words(Reals(left) < Reals(right) ? Reals(left) : Reals(right));
#endif
}

template <size_t... kIndices>
PAULIMESH_INLINE Words merge_adjacent_hashes(Words left, Words right, std::index_sequence<kIndices...> /*indices*/) {
  return get_least_hashes(__builtin_shufflevector(left, right, (2 * kIndices)...),
                          __builtin_shufflevector(left, right, (2 * kIndices + 1)...));
}

// Returns the least hashes of the kCount blocks from `first` on, each as the minimum of kRealsPerVector / kCount
// elements. `hash_images(block, part)` returns one vector of the block's kWidth hashes.
template <size_t kWidth, size_t kCount = kRealsPerVector, typename Hasher>
PAULIMESH_INLINE Words compute_keys(size_t first, const Hasher& hash_images) {
  if constexpr (kCount == 1) {
    Words least = hash_images(first, 0);
#pragma GCC unroll 8
    for (size_t part = 1; part < kWidth / kRealsPerVector; ++part)
      least = get_least_hashes(least, hash_images(first, part));
    return least;
  } else {
    return merge_adjacent_hashes(compute_keys<kWidth, kCount / 2>(first, hash_images),
                                 compute_keys<kWidth, kCount / 2>(first + kCount / 2, hash_images),
                                 std::make_index_sequence<kRealsPerVector>());
  }
}

// Loads limit these kernels, so several indices are read at once. The assembly keeps the compiler from splitting that.
template <typename Word>
PAULIMESH_INLINE uint64_t load_indices(const void* address) {
  uint64_t word = load_value<Word>(address);
  asm("" : "+r"(word));
  return word;
}

PAULIMESH_INLINE size_t get_index(uint64_t indices, size_t position) {
  return position == 1 ? static_cast<uint32_t>(indices) >> 16 : indices >> 16 * position & UINT16_MAX;
}

PAULIMESH_INLINE Words load_extended_words(const uint16_t* values) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Words(_mm512_maskz_cvtepu16_epi64(UINT8_MAX, load_value<__m128i>(values)));
#elif PAULIMESH_VECTOR_BYTES == 32
  return Words(_mm256_cvtepu16_epi64(_mm_cvtsi64_si128(load_value<int64_t>(values))));
#else
  return Words{values[0], values[1]};
#endif
}

// Calls `compute_vector(first)` for each vector of `count` elements, and `prefetch_element(index)` for each element one
// vector later. So the cache misses overlap with the computation, while a separate loop would wait for them.
template <typename VectorComputer, typename Prefetcher>
PAULIMESH_INLINE void compute_and_prefetch(size_t count, const VectorComputer& compute_vector,
                                           const Prefetcher& prefetch_element) {
  size_t prefetched_count = 0;
  for (size_t first = 0; first < count; first += kRealsPerVector) {
    compute_vector(first);
    if (first == 0) continue;
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kRealsPerVector; ++offset) prefetch_element(prefetched_count + offset);
    prefetched_count = first;
  }
  for (size_t index = prefetched_count; index < count; ++index) prefetch_element(index);
}

// The searches for some keys. Each array has room for kKeyPadding further elements.
struct Searches {
  uint64_t* patterns;  // A key whose bits in the row mask are set, apart from bit 0, which is the inverse of the key's.
  BlockIndex::Position* buckets;
};

// Stores `count` searches, and prefetches their buckets. `get_keys(first)` returns one vector of their keys.
template <typename KeyGetter>
PAULIMESH_INLINE void begin_searches(const BlockIndex& index, size_t count, Searches searches,
                                     const KeyGetter& get_keys) {
  const Words bucket_mask = Words{} + index.get_bucket_mask();
  const Words row_mask = Words{} + index.get_row_mask();
  const Words first_bucket = Words{} + reinterpret_cast<uintptr_t>(index.get_buckets());
  const auto store_searches = [&](size_t first) PAULIMESH_INLINE_LAMBDA {
    const Words keys = get_keys(first);
    store_value(searches.patterns + first, (keys | row_mask) ^ (keys & 1));
    store_value(searches.buckets + first,
                first_bucket + (keys >> BlockIndex::kIgnoredBitCount & bucket_mask) * sizeof(BlockIndex::Bucket));
  };
  compute_and_prefetch(count, store_searches, [&](size_t search) PAULIMESH_INLINE_LAMBDA {
    prefetch_address(searches.buckets[search].bucket);
  });
}

// Returns the SignedRows of one vector of searches, from `first` on.
PAULIMESH_INLINE Words find_rows(const BlockIndex& index, Searches searches, size_t first) {
  constexpr size_t kWordCount = BlockIndex::kSlotCount + 1;
  const Words row_mask = Words{} + index.get_row_mask();
  Words last_mask = ~Words{};
  last_mask[kRealsPerVector - 1] = index.get_row_mask();
  // The least difference from the pattern is that of the key's slot, or else that of the bucket's overflow flag.
  const Words least = compute_keys<kWordCount>(first, [&](size_t search, size_t part) {
    const auto* words = reinterpret_cast<const std::byte*>(searches.buckets[search].bucket);
    const Words difference = load_value<Words>(words + part * kVectorBytes) ^ searches.patterns[search];
    return (part + 1) * kRealsPerVector == kWordCount ? difference & last_mask : difference;
  });
  Words rows = least ^ row_mask;
  const Words signs = ~load_value<Words>(searches.patterns + first) & 1;
  for (uint64_t bits = find_equal(rows, signs ^ 1); bits != 0; bits &= bits - 1) [[unlikely]] {
      const size_t offset = std::countr_zero(bits);
      const uint64_t pattern = searches.patterns[first + offset];
      const uint64_t row = 2 * index.find_row(searches.buckets[first + offset].bucket + 1, pattern) + (~pattern & 1);
      rows = add_where(uint64_t{1} << offset, rows, row - rows);
    }
  return rows;
}

template <size_t kWidth>
void find_block_rows(const ModeHashes& hashes, const BlockIndex& index, BlockBatch& batch) {
  const size_t count = batch.size();
  std::fill_n(batch.blocks.reserve_tail(kKeyPadding), kKeyPadding, Block{});
  const auto hash_images = [blocks = batch.blocks.data(), rows = hashes.get_hashes(kNoMode)](
                               size_t block, size_t part) PAULIMESH_INLINE_LAMBDA {
    const auto load_hashes = [&](size_t position) {
      return load_value<Words>(rows + ModeHashes::get_row(blocks[block].modes[position]) * kWidth +
                               part * kRealsPerVector);
    };
    const Words first = load_hashes(0);
    const Words second = load_hashes(1);
    const Words third = load_hashes(2);
    const Words fourth = load_hashes(3);
    const Words inversions =
        (second - first) ^ (third - first) ^ (fourth - first) ^ (third - second) ^ (fourth - second) ^ (fourth - third);
    return first ^ second ^ third ^ fourth ^ inversions >> 63;
  };
  const Searches searches{batch.patterns.reset_size(count), batch.buckets.reset_size(count)};
  begin_searches(index, count, searches,
                 [&, keys = batch.keys.reset_size(count)](size_t first) PAULIMESH_INLINE_LAMBDA {
                   const Words vector = compute_keys<kWidth>(first, hash_images);
                   store_value(keys + first, vector);
                   return vector;
                 });
  SignedRow* rows = batch.rows.reset_size(count);
  for (size_t first = 0; first < count; first += kRealsPerVector)
    store_value(rows + first,
                __builtin_convertvector(find_rows(index, searches, first), Vector<SignedRow, kVectorBytes / 2>));
}

inline void find_batch_rows(const ModeHashes& hashes, const BlockIndex& index, BlockBatch& batch) {
  if (hashes.get_width() == kMaxTableGroupOrder) return find_block_rows<kMaxTableGroupOrder>(hashes, index, batch);
  find_block_rows<kMaxTableGroupOrder / 2>(hashes, index, batch);
}

}  // namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET
