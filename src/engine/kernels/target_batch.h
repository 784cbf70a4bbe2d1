#pragma once

#include "engine/kernels/pair_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// Looks up the targets of a PairBatch in two stages. Each is a loop over the whole batch that prefetches what the next
// one reads, so the caller should do other work between them. A prefetch waits for its address translation, so
// prefetches have loops of their own, where many translations overlap.
template <uint32_t kColumnCount>
class alignas(kCacheLineBytes) TargetBatch {
 public:
  using Side = typename PairBatch<kColumnCount>::Side;

  // Starts the lookup of the first `count` of `keys`.
  void hash_keys(const TermTable& table, size_t count) {
    const KeyFormat format = table.get_format();
    const InlineTable slots = table.get_inline_table();
    count_ = count;
    for (size_t pair = 0; pair < count; ++pair) {
      hashes[pair] = format.hash_key(keys[pair]);
      size_classes_[pair] = format.get_size_class(keys[pair]);
      ids[pair] = slots.get_home_slot(size_classes_[pair], hashes[pair]);
      columns[pair] = table.get_store().get_columns(ids[pair]);
    }
    for (size_t pair = 0; pair < count; ++pair) {
      prefetch_address(columns[pair]);
      prefetch_address(columns[pair] + kCacheLineBytes / sizeof(double));
      if constexpr (kColumnCount > 1) prefetch_address(columns[pair] + 2 * kCacheLineBytes / sizeof(double));
    }
  }

  // Reads the targets' stored values into `side`. Returns one bit for each key that is present.
  uint64_t read_targets(const TermTable& table, Side& side) {
    const size_t count = count_;
    const TermStore& store = table.get_store();
    const InlineTable slots = table.get_inline_table();
    uint64_t present = 0;
    for (size_t pair = 0; pair < count; ++pair) {
      const SizeClass size_class = size_classes_[pair];
      TermId id = ids[pair];
      for (;; id = slots.get_next_slot(size_class, id)) {
        const uint64_t* words = store.get_key_words(id);
        // A half-written key may equal the requested one, so the comparison is repeated after the test of the marker.
        if (matches_key(table.get_format(), keys[pair], words, size_class) &&
            InlineTable::load_coefficient(store, id) != InlineTable::kBusyMarker &&
            matches_key(table.get_format(), keys[pair], words, size_class))
          break;
        if (InlineTable::is_empty(store, id)) {
          id = kNoTerm;
          break;
        }
      }
      ids[pair] = id;
      present |= static_cast<uint64_t>(id != kNoTerm) << pair;
      side.set_columns(pair, store.get_columns(id));
      columns[pair] = id != kNoTerm ? store.get_columns(id) : discarded_columns_.data();
    }
    return present;
  }

  std::array<PackedKey, kPairBatchSize + 1> keys;
  std::array<uint64_t, kPairBatchSize> hashes;
  std::array<TermId, kPairBatchSize> ids;
  std::array<double*, kPairBatchSize> columns;  // Scratch memory for an absent target.

 private:
  size_t count_;
  std::array<SizeClass, kPairBatchSize> size_classes_;
  std::array<double, kColumnCount> discarded_columns_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
