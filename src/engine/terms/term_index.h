#pragma once

#include <emmintrin.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/buffer.h"
#include "base/mapped_region.h"
#include "engine/terms/term_store.h"

namespace paulimesh {

// A hash table from key hashes to term ids, with one cache line for each bucket. It stores no keys.
// Lookups and insertions may run concurrently, and so may erasures among themselves.
class TermIndex {
 public:
  static constexpr uint32_t kBucketSize = 12;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<std::atomic<uint8_t>, kBucketSize> tags;  // A byte of the hash; 0 for a free entry.
    std::atomic<uint32_t> overflow_bits;                 // A Bloom filter of the hashes that probed past this bucket.
    std::array<std::atomic<TermId>, kBucketSize> ids;

    // Returns one bit for each entry with `tag`. A concurrent insertion is for another key, so either outcome is right.
    [[nodiscard]] uint32_t match_tags(uint8_t tag) const {
#ifdef __SANITIZE_THREAD__
      uint32_t matches = 0;
      for (uint32_t entry = 0; entry < kBucketSize; ++entry)
        matches |= uint32_t{tags[entry].load(std::memory_order_relaxed) == tag} << entry;
      return matches;
#else
      const __m128i header = _mm_load_si128(reinterpret_cast<const __m128i*>(this));
      return _mm_movemask_epi8(_mm_cmpeq_epi8(header, _mm_set1_epi8(static_cast<char>(tag)))) &
             ((1 << kBucketSize) - 1);
#endif
    }
    // Returns the id of the first entry in `matches`, or kNoTerm, without a branch.
    [[nodiscard]] TermId get_first_id(uint32_t matches) const {
      const int entry = std::countr_zero(matches | 1U << (kBucketSize - 1));
      return ids[entry].load(std::memory_order_acquire) & -static_cast<uint32_t>(matches != 0);
    }
    [[nodiscard]] bool may_have_overflowed(uint64_t hash) const {
      return (overflow_bits.load(std::memory_order_relaxed) & get_overflow_bit(hash)) != 0;
    }
  };

  // A copy of the table's address and size, which a loop can keep in registers.
  struct Buckets {
    Bucket* first;
    uint64_t count;
    [[nodiscard]] Bucket* get_home_bucket(uint64_t hash) const { return first + ((hash >> 32) * count >> 32); }
  };

  explicit TermIndex(MemoryBudget& budget) : reservation_(budget) {}

  // Discards all entries. The old table is released before the new one is allocated. Throws LimitExceeded.
  void reset_buckets(uint64_t bucket_count, ThreadPool& pool);
  [[nodiscard]] uint64_t get_bucket_count() const { return bucket_count_; }

  // KeyFormat::hash_key never returns a zero tag.
  [[nodiscard]] static uint8_t get_tag(uint64_t hash) { return static_cast<uint8_t>(hash); }
  [[nodiscard]] Buckets get_buckets() const { return {buckets_, bucket_count_}; }
  [[nodiscard]] Bucket* get_home_bucket(uint64_t hash) const { return get_buckets().get_home_bucket(hash); }
  [[nodiscard]] Bucket* get_next_bucket(Bucket* bucket) const {
    return bucket + 1 == buckets_ + bucket_count_ ? buckets_ : bucket + 1;
  }

  // Returns the first id with the tag of `hash` that `is_match` accepts, or kNoTerm.
  template <typename Predicate>
  TermId find_id(uint64_t hash, const Predicate& is_match) const {
    Bucket* bucket = get_home_bucket(hash);
    for (uint64_t probe = 0; probe < bucket_count_; ++probe, bucket = get_next_bucket(bucket)) {
      for (uint32_t matches = bucket->match_tags(get_tag(hash)); matches != 0; matches &= matches - 1) {
        const TermId id = bucket->ids[std::countr_zero(matches)].load(std::memory_order_acquire);
        if (is_match(id)) return id;
      }
      if (!bucket->may_have_overflowed(hash)) break;
    }
    return kNoTerm;
  }

  // The table has a free entry, and the term is completely written.
  void insert_id(uint64_t hash, TermId id) const {
    for (Bucket* bucket = get_home_bucket(hash);; bucket = get_next_bucket(bucket)) {
      for (uint32_t free = bucket->match_tags(0); free != 0; free &= free - 1) {
        const int entry = std::countr_zero(free);
        if (TermId expected = kNoTerm; bucket->ids[entry].compare_exchange_strong(expected, id)) {
          // The compare-exchange is a full barrier, so a reader that sees the tag also sees the id.
          bucket->tags[entry].store(get_tag(hash), std::memory_order_relaxed);
          return;
        }
      }
      if (!bucket->may_have_overflowed(hash)) bucket->overflow_bits |= get_overflow_bit(hash);
    }
  }

  // `id` is in the table. Overflow bits stay set until reset_buckets.
  void erase_id(uint64_t hash, TermId id) const {
    for (Bucket* bucket = get_home_bucket(hash);; bucket = get_next_bucket(bucket)) {
      for (uint32_t matches = bucket->match_tags(get_tag(hash)); matches != 0; matches &= matches - 1) {
        const int entry = std::countr_zero(matches);
        if (bucket->ids[entry].load(std::memory_order_relaxed) != id) continue;
        bucket->tags[entry].store(0, std::memory_order_relaxed);
        bucket->ids[entry].store(kNoTerm, std::memory_order_relaxed);
        return;
      }
    }
  }

 private:
  static uint32_t get_overflow_bit(uint64_t hash) { return uint32_t{1} << (hash >> 8 & 31); }

  Bucket* buckets_ = nullptr;
  uint64_t bucket_count_ = 0;
  MappedRegion region_;
  Reservation reservation_;
};

}  // namespace paulimesh
