#pragma once

#include <emmintrin.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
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

// Finds the slots of a SlotStore by their fingerprints, of which it keeps one byte. Threads may search and insert
// concurrently, unless they insert equal keys.
class SlotIndex {
 public:
  explicit SlotIndex(const matrix::MatrixContext& context) : hasher_(context.hasher), buckets_(context.budget) {}

  [[nodiscard]] Fingerprint hash_key(KeyView key) const { return hasher_.hash_key(key); }

  // Indexes all slots of `store`, with room for `capacity` slots, to which it limits the store.
  void rebuild_index(const matrix::MatrixContext& context, SlotStore& store, uint64_t capacity);
  void release_memory() { buckets_.assign_zeros(0); }
  // The number of slots up to which searches are fast. The store's limit is a little higher.
  [[nodiscard]] uint64_t get_capacity() const { return buckets_.size() * kMeanBucketLoad; }
  [[nodiscard]] static uint64_t count_bytes(uint64_t capacity) { return capacity / kMeanBucketLoad * sizeof(Bucket); }

  void prefetch_bucket(const Fingerprint& fingerprint) const { prefetch_line(&buckets_[locate_bucket(fingerprint)]); }

  // Returns the first slot with this fingerprint's byte that `is_match` accepts.
  template <typename Predicate>
  [[nodiscard]] std::optional<Slot> find_slot(const Fingerprint& fingerprint, const Predicate& is_match) const {
    const __m128i tag = _mm_set1_epi8(static_cast<char>(get_tag(fingerprint)));
    for (size_t index = locate_bucket(fingerprint);; index = get_next_bucket(index)) {
      Bucket& bucket = buckets_[index];
      const uint64_t high_word = std::atomic_ref(bucket.words[1]).load(std::memory_order_acquire);
      const uint64_t low_word = std::atomic_ref(bucket.words[0]).load(std::memory_order_acquire);
      const __m128i tags = _mm_set_epi64x(static_cast<int64_t>(high_word), static_cast<int64_t>(low_word));
      for (uint32_t matches = _mm_movemask_epi8(_mm_cmpeq_epi8(tags, tag)) & ((1 << kBucketSize) - 1); matches != 0;
           matches &= matches - 1) {
        if (const Slot slot = bucket.slots[std::countr_zero(matches)]; is_match(slot)) return slot;
      }
      if (high_word >> 32 <= kBucketSize) return std::nullopt;
    }
  }

  // The slot's key must have been written.
  void insert_slot(const Fingerprint& fingerprint, Slot slot) const {
    for (size_t index = locate_bucket(fingerprint);; index = get_next_bucket(index)) {
      Bucket& bucket = buckets_[index];
      const uint64_t position = std::atomic_ref(bucket.words[1]).fetch_add(uint64_t{1} << 32) >> 32;
      if (position >= kBucketSize) continue;
      bucket.slots[position] = slot;
      std::atomic_ref(bucket.words[position / 8]).fetch_or(get_tag(fingerprint) << position % 8 * 8);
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

  static uint64_t get_tag(const Fingerprint& fingerprint) { return std::max<uint64_t>(fingerprint.second & 0xff, 1); }
  // The first hash of a representative is the least of its orbit, so only the second is uniform.
  [[nodiscard]] size_t locate_bucket(const Fingerprint& fingerprint) const {
    return static_cast<size_t>(static_cast<__uint128_t>(fingerprint.second) * buckets_.size() >> 64);
  }
  [[nodiscard]] size_t get_next_bucket(size_t index) const { return index + 1 == buckets_.size() ? 0 : index + 1; }

  KeyHasher hasher_;
  matrix::MappedArray<Bucket> buckets_;
};

}  // namespace paulimesh::layers
