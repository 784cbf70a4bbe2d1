#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/kernels/kernels.h"
#include "engine/kernels/pair_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// Looks up the targets of a PairBatch in four stages. Each is a loop over the whole batch that prefetches what the next
// one reads, so the caller should do other work between them. A prefetch waits for its address translation, so
// prefetches have loops of their own, where many translations overlap.
template <ColumnLayout kLayout>
class alignas(kCacheLineBytes) TargetBatch {
 public:
  using Side = typename PairBatch<kLayout>::Side;

  // Starts the lookup of the first `count` of `keys`.
  void hash_keys(const TermTable& table, size_t count) {
    const KeyFormat format = table.get_format();
    const TermIndex::Buckets buckets = table.get_index().get_buckets();
    count_ = count;
    for (size_t pair = 0; pair < count; ++pair) {
      const uint64_t hash = format.hash_key(keys[pair]);
      hashes[pair] = hash;
      buckets_[pair] = buckets.get_home_bucket(hash);
    }
    for (size_t pair = 0; pair < count; ++pair) prefetch_address(buckets_[pair]);
  }

  // Takes the first entry with each key's tag as its candidate.
  void match_tags(const TermStore& store) {
    const size_t count = count_;
    uint64_t unsure = 0;
    for (size_t pair = 0; pair < count; ++pair) {
      const uint32_t matches = buckets_[pair]->match_tags(TermIndex::get_tag(hashes[pair]));
      const TermId id = buckets_[pair]->get_first_id(matches);
      unsure |= static_cast<uint64_t>(std::popcount(matches) != 1) << pair;
      columns[pair] = store.get_columns(id);
      size_classes_[pair] = store.get_size_class(id);
      ids[pair] = id;
    }
    absent_ = 0;
    visit_bits(unsure, [&](size_t pair) {
      const bool has_overflowed = buckets_[pair]->may_have_overflowed(hashes[pair]);
      prefetch_address(buckets_[pair] + static_cast<size_t>(has_overflowed));
      absent_ |= static_cast<uint64_t>(ids[pair] == kNoTerm && !has_overflowed) << pair;
    });
    ambiguous_ = unsure & ~absent_;
    for (size_t pair = 0; pair < count; ++pair) {
      prefetch_address(columns[pair]);
      prefetch_address(columns[pair] + size_classes_[pair] + kLayout.get_column_count() + 1);
    }
  }

  // A few keys have several candidates, or candidates in later buckets.
  void prefetch_other_candidates(const TermTable& table) const {
    visit_bits(ambiguous_, [&](size_t pair) {
      table.get_index().find_id(hashes[pair], [&](TermId id) {
        prefetch_term(table.get_store(), id);
        return false;
      });
    });
  }

  // Reads the targets' stored values into `side`. Returns one bit for each key that is present.
  uint64_t read_targets(const TermTable& table, Side& side) {
    const size_t count = count_;
    uint64_t mismatches = 0;
    for (size_t pair = 0; pair < count; ++pair) {
      const auto* words = reinterpret_cast<const uint64_t*>(columns[pair] + kLayout.get_column_count());
      mismatches |= static_cast<uint64_t>(!matches_key(table.get_format(), keys[pair], words, size_classes_[pair]))
                    << pair;
    }
    visit_bits(mismatches & ~absent_, [&](size_t pair) {
      ids[pair] = table.find_term(keys[pair], hashes[pair]);
      absent_ |= static_cast<uint64_t>(ids[pair] == kNoTerm) << pair;
      columns[pair] = table.get_store().get_columns(ids[pair]);
    });
    // A candidate with another key may belong to another thread's term batch, so columns are read only after the
    // comparison.
    for (size_t pair = 0; pair < count; ++pair) side.set_columns(pair, columns[pair]);
    visit_bits(absent_, [&](size_t pair) { columns[pair] = discarded_columns_.data(); });
    return ~absent_ & UINT64_MAX >> (kPairBatchSize - count);
  }

  std::array<PackedKey, kPairBatchSize> keys;
  std::array<uint64_t, kPairBatchSize> hashes;
  std::array<TermId, kPairBatchSize> ids;
  std::array<double*, kPairBatchSize> columns;  // Scratch memory for an absent target.

 private:
  size_t count_;
  uint64_t absent_;
  uint64_t ambiguous_;
  std::array<const TermIndex::Bucket*, kPairBatchSize> buckets_;
  std::array<SizeClass, kPairBatchSize> size_classes_;
  std::array<double, kLayout.get_column_count()> discarded_columns_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
