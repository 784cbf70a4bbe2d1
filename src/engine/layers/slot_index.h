#pragma once

#include <emmintrin.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "engine/layers/slot_store.h"

namespace paulimesh::layers {

using matrix::Fingerprint;

// Computes OrbitHasher::hash_string of packed keys, from a table that fits the processor's first cache.
class KeyHasher {
 public:
  explicit KeyHasher(const matrix::OrbitHasher& hasher) : packer_(hasher.get_orbits().get_mode_count()) {
    mode_hashes_.resize(hasher.get_orbits().get_mode_count());
    for (size_t index = 0; index < mode_hashes_.size(); ++index) {
      const auto mode = static_cast<Mode>(index);
      mode_hashes_[index] = std::bit_cast<Words>(hasher.hash_string({&mode, 1}));
    }
  }

  [[nodiscard]] Fingerprint hash_key(KeyView key) const {
    Words sum{};
    packer_.visit_modes(key, [&, hashes = mode_hashes_.data()](Mode mode) { sum.words ^= hashes[mode].words; });
    return std::bit_cast<Fingerprint>(sum);
  }

  // Returns OrbitHasher::hash_string of the image of a product, given OrbitMap::get_signed_images of an element.
  [[nodiscard]] Fingerprint hash_image(const uint16_t* signed_images, std::span<const Mode> left,
                                       std::span<const Mode> right) const {
    Words sum{};
    for (const Mode mode : left) sum.words ^= mode_hashes_[signed_images[mode] / 2].words;
    for (const Mode mode : right) sum.words ^= mode_hashes_[signed_images[mode] / 2].words;
    return std::bit_cast<Fingerprint>(sum);
  }

 private:
  struct Words {
    uint64_t words __attribute__((vector_size(16)));
  };

  KeyPacker packer_;
  std::vector<Words> mode_hashes_;
};

inline void prefetch_key(const SlotStore& store, KeyView key) {
  prefetch_line(key.bytes);
  prefetch_line(key.bytes + store.get_packer().count_bytes(key.length));
}

// Finds the slots of a SlotStore by a hash of their keys, of which it keeps one byte. Threads may search and insert
// concurrently, unless they insert equal keys.
class SlotIndex {
 public:
  explicit SlotIndex(const matrix::MatrixContext& context) : hasher_(context.hasher), buckets_(context.budget) {}

  [[nodiscard]] const KeyHasher& get_key_hasher() const { return hasher_; }
  [[nodiscard]] Fingerprint hash_key(KeyView key) const { return hasher_.hash_key(key); }

  // Indexes all slots of `store`, with room for `capacity` slots, to which it limits the store.
  void rebuild_index(const matrix::MatrixContext& context, SlotStore& store, uint64_t capacity);
  void release_memory() { buckets_.assign_zeros(0); }
  // The number of slots up to which searches are fast. The store's limit is a little higher.
  [[nodiscard]] uint64_t get_capacity() const { return buckets_.size() * kMeanBucketLoad; }
  [[nodiscard]] static uint64_t count_bytes(uint64_t capacity) { return capacity / kMeanBucketLoad * sizeof(Bucket); }

  // The hash by which the following methods locate a key of `byte_count` bytes. No result depends on it.
  [[nodiscard]] static uint64_t hash_bytes(const char* bytes, size_t byte_count) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    uint64_t hash = 0;
    const auto add_word = [&](uint64_t word) { hash = __builtin_bswap64(hash ^ word) * kMultiplier; };
    if (byte_count < 8) [[unlikely]] {
      for (size_t index = 0; index < byte_count; ++index) add_word(static_cast<uint8_t>(bytes[index]));
    } else {
      visit_key_words(byte_count, [&](size_t offset) { add_word(load_key_word(bytes + offset)); });
    }
    return (hash ^ hash >> 32) * kMultiplier;
  }

  void prefetch_bucket(uint64_t hash) const { prefetch_line(&buckets_[locate_bucket(hash)]); }

  void prefetch_insertion(uint64_t hash) const { prefetch_for_writing(&buckets_[locate_bucket(hash)]); }

  struct Probe {
    Slot slot;  // Arbitrary without `has_match`.
    bool has_match;
    bool has_overflow;
  };
  // Searches only the first bucket of `hash` for its byte, without a branch. Prefetches the next after an overflow.
  [[nodiscard]] Probe probe_bucket(uint64_t hash) const {
    Bucket& bucket = buckets_[locate_bucket(hash)];
    const auto [matches, has_overflow] = match_tags(bucket, hash);
    prefetch_line(&bucket + (has_overflow ? 1 : 0));
    return {load_slot(bucket, std::countr_zero(matches | 1U << (kBucketSize - 1))), matches != 0, has_overflow};
  }

  // Returns the first slot with the byte of `hash` that `is_match` accepts.
  template <typename Predicate>
  [[nodiscard]] std::optional<Slot> find_slot(uint64_t hash, const Predicate& is_match) const {
    for (size_t index = locate_bucket(hash);; index = get_next_bucket(index)) {
      Bucket& bucket = buckets_[index];
      auto [matches, has_overflow] = match_tags(bucket, hash);
      for (; matches != 0; matches &= matches - 1) {
        if (const Slot slot = load_slot(bucket, std::countr_zero(matches)); is_match(slot)) return slot;
      }
      if (!has_overflow) return std::nullopt;
    }
  }

  // The slot's key must have been written.
  void insert_slot(uint64_t hash, Slot slot) const {
    for (size_t index = locate_bucket(hash);; index = get_next_bucket(index)) {
      Bucket& bucket = buckets_[index];
      const uint64_t position = std::atomic_ref(bucket.words[1]).fetch_add(uint64_t{1} << 32) >> 32;
      if (position >= kBucketSize) continue;
      std::atomic_ref(bucket.slots[position]).store(slot, std::memory_order_relaxed);
      std::atomic_ref(bucket.words[position / 8]).fetch_or(get_tag(hash) << position % 8 * 8);
      return;
    }
  }

 private:
  static constexpr uint32_t kBucketSize = 12;
  static constexpr uint32_t kMeanBucketLoad = 10;

  struct Bucket {
    // A nonzero tag for each slot, and in the last four bytes the number of attempted insertions.
    std::array<uint64_t, 2> words;
    std::array<Slot, kBucketSize> slots;
  };

  // Returns a bit for each slot with the byte of `hash`, and whether an insertion has continued in the next bucket.
  static std::pair<uint32_t, bool> match_tags(Bucket& bucket, uint64_t hash) {
    const uint64_t high_word = std::atomic_ref(bucket.words[1]).load(std::memory_order_acquire);
    const uint64_t low_word = std::atomic_ref(bucket.words[0]).load(std::memory_order_acquire);
    const __m128i tags = _mm_set_epi64x(static_cast<int64_t>(high_word), static_cast<int64_t>(low_word));
    const __m128i tag = _mm_set1_epi8(static_cast<char>(get_tag(hash)));
    return {_mm_movemask_epi8(_mm_cmpeq_epi8(tags, tag)) & ((1 << kBucketSize) - 1), high_word >> 32 > kBucketSize};
  }
  static Slot load_slot(Bucket& bucket, size_t position) {
    return std::atomic_ref(bucket.slots[position]).load(std::memory_order_relaxed);
  }
  static uint64_t get_tag(uint64_t hash) { return std::max<uint64_t>(hash >> 24 & 0xff, 1); }
  [[nodiscard]] size_t locate_bucket(uint64_t hash) const { return (hash >> 32) * buckets_.size() >> 32; }
  [[nodiscard]] size_t get_next_bucket(size_t index) const { return index + 1 == buckets_.size() ? 0 : index + 1; }

  KeyHasher hasher_;
  matrix::MappedArray<Bucket> buckets_;
};

}  // namespace paulimesh::layers
