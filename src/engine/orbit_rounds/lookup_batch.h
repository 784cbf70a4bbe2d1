#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "engine/worker_operator.h"

namespace paulimesh {

// The index has to grow before the targets can be added.
class IndexFull : public std::exception {};

// Representatives whose terms are looked up together, so that their cache misses overlap.
class LookupBatch {
 public:
  static constexpr size_t kCapacity = 128;

  struct Target {
    PackedKey key;
    uint64_t hash;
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
    Target& target = targets_[size_++];
    for (size_t word = 0; word < kPackedWordCount; word += 2)
      std::memcpy(&target.key.words[word], &key.words[word], 2 * sizeof(uint64_t));
    target.hash = terms_.format.hash_key(key);
    target.position = position;
    // The caller's arithmetic hides these two cache misses.
    __builtin_prefetch(terms_.table->get_index().get_home_bucket(target.hash), 1);
    if (size_ > kPrefetchDelay) prefetch_term(targets_[size_ - 1 - kPrefetchDelay].hash);
  }

  // Sets the targets' ids. Absent strings become terms with the value 0. Throws IndexFull or LimitExceeded.
  void resolve_targets() {
    if (size_ == 0) return;
    TermTable& table = *terms_.table;
    const TermIndex& index = table.get_index();
    for (const Target& target : std::span(targets_).first(size_).last(std::min(size_, kPrefetchDelay)))
      prefetch_term(target.hash);
    if (free_entry_count_ < size_) {
      if (!table.reserve_entries(kReservedEntryCount)) throw IndexFull();
      free_entry_count_ += kReservedEntryCount;
    }
    for (Target& target : std::span(targets_).first(size_)) {
      target.id = table.find_term(target.key, target.hash);
      if (target.id != kNoTerm) continue;
      constexpr std::array<double, kMaxColumnCount> kZeros{};
      target.id = table.store_term(target.key, kZeros.data(), thread_index_);
      if (target.position.orbit_code != 0) *table.get_store().get_orbit_code(target.id) = target.position.orbit_code;
      index.insert_id(target.hash, target.id);
      --free_entry_count_;
    }
  }

  // Must follow resolve_targets before another thread uses the table's count of entries.
  void release_entries() {
    if (free_entry_count_ != 0) terms_.table->release_entries(std::exchange(free_entry_count_, 0));
  }

 private:
  static constexpr size_t kReservedEntryCount = 2 * kCapacity;
  static constexpr size_t kPrefetchDelay = 32;

  __attribute__((always_inline)) void prefetch_term(uint64_t hash) const {
    const TermIndex& index = terms_.table->get_index();
    TermIndex::Bucket& bucket = *index.get_home_bucket(hash);
    const TermId id = bucket.get_first_id(bucket.match_tags(TermIndex::get_tag(hash)));
    const TermStore& store = terms_.table->get_store();
    __builtin_prefetch(store.get_columns(id));
    __builtin_prefetch(store.get_columns(id) + store.get_stride(id) - 1);
    const bool is_full = bucket.match_tags(0) == 0;
    const bool reads_next_bucket = (id == kNoTerm) & (bucket.may_have_overflowed(hash) | is_full);
    __builtin_prefetch(&bucket + reads_next_bucket, 1);
  }

  WorkerOperator& terms_;
  uint32_t thread_index_;
  size_t size_ = 0;
  size_t free_entry_count_ = 0;
  std::array<Target, kCapacity> targets_;
};

}  // namespace paulimesh
