#pragma once

#include <cstdint>
#include <cstring>

#include "engine/support/buffer.h"
#include "engine/terms/term_index.h"

namespace paulimesh {

// An index of all terms of one lane's classes. It belongs to one thread and fits its cache.
class LaneIndex {
 public:
  explicit LaneIndex(MemoryBudget& budget) : entries_(budget), memory_(budget) {}

  [[nodiscard]] TermIndex::Buckets get_buckets() const {
    return {reinterpret_cast<TermIndex::Bucket*>(memory_.data()), memory_.size() / sizeof(TermIndex::Bucket)};
  }
  void clear_entries() {
    entries_.clear();
    memory_.clear();
    inserted_count_ = 0;
  }
  // Lookups find the term after the next insert_entries.
  void add_entry(uint64_t hash, TermId id) { entries_.push_back({hash, id}); }
  void insert_entries() {
    if (entries_.size() >= get_buckets().count * kMaxEntriesPerBucket) {
      const size_t byte_count = (entries_.size() / kInitialEntriesPerBucket + 1) * sizeof(TermIndex::Bucket);
      std::memset(memory_.reset_size(byte_count), 0, byte_count);
      inserted_count_ = 0;
    }
    const TermIndex::Buckets buckets = get_buckets();
    for (const Entry& entry : std::span(entries_).subspan(inserted_count_))
      buckets.insert_id_exclusively(entry.hash, entry.id);
    inserted_count_ = entries_.size();
  }

 private:
  static constexpr size_t kInitialEntriesPerBucket = 2;
  static constexpr size_t kMaxEntriesPerBucket = 8;

  struct Entry {
    uint64_t hash;
    TermId id;
  };

  Buffer<Entry> entries_;
  Buffer<char> memory_;
  size_t inserted_count_ = 0;
};

}  // namespace paulimesh
