#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/prefetch.h"
#include "engine/operator/worker_operator.h"

namespace paulimesh {

// The index has to grow before the targets can be added.
class IndexFull : public std::exception {};

// Representatives whose terms are looked up together, so that their cache misses overlap.
class LookupBatch {
 public:
  static constexpr size_t kCapacity = 128;

  struct Target {
    PackedKey key;
    TermId id;
    OrbitPosition position;
  };

  LookupBatch(WorkerOperator& terms, uint32_t thread_index) : terms_(terms), thread_index_(thread_index) {}

  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] const Target& get_target(size_t index) const { return targets_[index]; }
  void clear() { size_ = 0; }

  // The words of a long key must stay valid until resolve_targets.
  void add_target(const PackedKey& key, OrbitPosition position) {
    // A temporary Target would be read with wider loads than its stores, which stalls the processor.
    Target& target = targets_[size_];
    for (size_t word = 0; word < kPackedWordCount; word += 2)
      std::memcpy(&target.key.words[word], &key.words[word], 2 * sizeof(uint64_t));
    hashes_[size_++] = terms_.format.hash_key(key);
    target.position = position;
  }

  // Sets the targets' ids. Absent strings become terms with the value 0. Throws IndexFull or LimitExceeded.
  void resolve_targets() {
    if (size_ == 0) return;
    TermTable& table = *terms_.table;
    const TermIndex::Buckets buckets = table.get_index().get_buckets();
    const std::span hashes = std::span(hashes_).first(size_);
    prefetch_each(hashes, [&](uint64_t hash) { return buckets.get_home_bucket(hash); });
    if (free_entry_count_ < size_) {
      if (!table.reserve_entries(kReservedEntryCount)) throw IndexFull();
      free_entry_count_ += kReservedEntryCount;
    }
    // The targets with a matching tag are nearly all present, and the others absent. One loop for each kind makes
    // the branches predictable.
    for (size_t index = 0; index < hashes.size(); ++index) {
      const TermIndex::Bucket& bucket = *buckets.get_home_bucket(hashes[index]);
      const TermId id = bucket.get_first_id(bucket.match_tags(TermIndex::get_tag(hashes[index])));
      targets_[index].id = id;
      const bool is_full = bucket.match_tags(0) == 0;
      const bool reads_next_bucket = (id == kNoTerm) & (bucket.may_have_overflowed(hashes[index]) | is_full);
      prefetch_address(&bucket + reads_next_bucket);
    }
    std::array<TermId, kCapacity> matched_ids;
    std::array<uint32_t, kCapacity> matched;
    std::array<uint32_t, kCapacity> unmatched;
    size_t matched_count = 0;
    for (uint32_t index = 0; index < hashes.size(); ++index) {
      matched_ids[matched_count] = targets_[index].id;
      matched[matched_count] = unmatched[index - matched_count] = index;
      matched_count += targets_[index].id != kNoTerm ? 1 : 0;
    }
    const TermStore& store = table.get_store();
    store.prefetch_keys({matched_ids.data(), matched_count});
    for (const uint32_t index : std::span(unmatched).first(size_ - matched_count)) find_or_add_term(index);
    for (const uint32_t index : std::span(matched).first(matched_count)) {
      if (!terms_.format.is_same_key(targets_[index].key, store.get_key(targets_[index].id))) find_or_add_term(index);
    }
  }

  // Must follow resolve_targets before another thread uses the table's count of entries.
  void release_entries() {
    if (free_entry_count_ != 0) terms_.table->release_entries(std::exchange(free_entry_count_, 0));
  }

 private:
  static constexpr size_t kReservedEntryCount = 2 * kCapacity;

  __attribute__((always_inline)) void find_or_add_term(size_t index) {
    TermTable& table = *terms_.table;
    Target& target = targets_[index];
    target.id = table.find_term(target.key, hashes_[index]);
    if (target.id != kNoTerm) return;
    constexpr std::array<double, kMaxColumnCount> kZeros{};
    const TermId id = target.id = table.store_term(target.key, kZeros.data(), thread_index_);
    const TermStore& store = table.get_store();
    if (target.position.orbit_code != 0) *store.get_orbit_code(id) = target.position.orbit_code;
    // The atomic insertion waits for the stores to the slot, and the following slots are most likely used next.
    constexpr size_t kPrefetchedWordCount = 32;
    prefetch_address(store.get_value(id) + kPrefetchedWordCount);
    prefetch_address(store.get_key_words(id) + kPrefetchedWordCount);
    table.get_index().insert_id(hashes_[index], id);
    --free_entry_count_;
  }

  WorkerOperator& terms_;
  uint32_t thread_index_;
  size_t size_ = 0;
  size_t free_entry_count_ = 0;
  std::array<Target, kCapacity> targets_;
  std::array<uint64_t, kCapacity> hashes_;
};

}  // namespace paulimesh
