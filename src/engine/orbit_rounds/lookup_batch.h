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
  }

  // Sets the targets' ids. Absent strings become terms with the value 0. Throws IndexFull or LimitExceeded.
  void resolve_targets() {
    if (size_ == 0) return;
    TermTable& table = *terms_.table;
    const TermIndex& index = table.get_index();
    for (const Target& target : std::span(targets_).first(size_))
      __builtin_prefetch(index.get_home_bucket(target.hash), 1);
    for (const Target& target : std::span(targets_).first(size_)) {
      const TermIndex::Bucket& bucket = *index.get_home_bucket(target.hash);
      __builtin_prefetch(
          table.get_store().get_key_words(bucket.get_first_id(bucket.match_tags(TermIndex::get_tag(target.hash)))));
    }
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

  WorkerOperator& terms_;
  uint32_t thread_index_;
  size_t size_ = 0;
  size_t free_entry_count_ = 0;
  std::array<Target, kCapacity> targets_;
};

}  // namespace paulimesh
