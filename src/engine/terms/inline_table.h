#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "engine/terms/term_store.h"

namespace paulimesh {

// Open addressing with linear probing over the slots of a TermStore, with one range of slots for each size class.
// A slot without a key ends a probe if its coefficient is +0, and is a tombstone if it is -0.
// Lookups and insertions of different keys may run concurrently.
class InlineTable {
 public:
  struct Range {
    TermId first = kNoTerm;
    uint32_t slot_count = 0;
  };
  struct Insertion {
    TermId id;
    bool was_tombstone;
  };

  [[nodiscard]] TermId get_home_slot(SizeClass size_class, uint64_t hash) const {
    return ranges[size_class].first + static_cast<TermId>((hash >> 32) * ranges[size_class].slot_count >> 32);
  }
  [[nodiscard]] TermId get_next_slot(SizeClass size_class, TermId id) const {
    return id + 1 - ranges[size_class].first == ranges[size_class].slot_count ? ranges[size_class].first : id + 1;
  }

  // `key` is absent, and its range has a free slot.
  Insertion insert_term(const TermStore& store, const KeyFormat& format, const PackedKey& key, uint64_t hash,
                        const double* columns) const {
    const SizeClass size_class = format.get_size_class(key);
    TermId id = get_home_slot(size_class, hash);
    for (;; id = get_next_slot(size_class, id)) {
      const std::atomic_ref word(store.get_bitmap(id)[id % kBlockSize / 64]);
      const uint64_t bit = uint64_t{1} << (id % 64);
      if ((word.load(std::memory_order_relaxed) & bit) == 0 && (word.fetch_or(bit) & bit) == 0) break;
      // A slot that another thread has claimed must not end a later probe for `key`.
      while (is_empty(store, id)) __builtin_ia32_pause();
    }
    const bool was_tombstone = load_coefficient(store, id) != 0;
    double* slot = store.get_columns(id);
    std::atomic_ref(*slot).store(std::bit_cast<double>(kBusyMarker), std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    format.store_key(key, size_class, store.get_key_words(id));
    if (store.get_column_count() > 1) std::copy_n(columns + 1, kMaxColumnCount - 1, slot + 1);
    std::atomic_ref(*slot).store(columns[kCoefficientColumn], std::memory_order_release);
    return {id, was_tombstone};
  }

  static constexpr uint64_t kBusyMarker = UINT64_MAX;

  static uint64_t load_coefficient(const TermStore& store, TermId id) {
    return std::bit_cast<uint64_t>(std::atomic_ref(*store.get_columns(id)).load(std::memory_order_acquire));
  }
  static bool is_empty(const TermStore& store, TermId id) {
    if (load_coefficient(store, id) != 0) return false;
    const uint64_t* words = store.get_key_words(id);
    uint64_t bits = words[0] | words[1];
    for (uint32_t word = 2; word < store.get_stride(id) - store.get_column_count(); ++word) bits |= words[word];
    return bits == 0;
  }

  std::array<Range, kSizeClassCount> ranges;
};

}  // namespace paulimesh
