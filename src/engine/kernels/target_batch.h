#pragma once

#include "engine/kernels/pair_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// Looks up the targets of a PairBatch. Each stage is a loop over the whole batch that prefetches what the next stage
// reads. A prefetch waits for its address translation, so prefetches have loops of their own, where many overlap.
template <uint32_t kColumnCount>
class alignas(kCacheLineBytes) TargetBatch {
 public:
  // Reads the stored values of the first `count` of `keys` into `side`. Returns one bit for each key that is present.
  uint64_t find_targets(const TermTable& table, size_t count, typename PairBatch<kColumnCount>::Side& side) {
    const TermStore& store = table.get_store();
    hash_keys(table, count);
    for (size_t pair = 0; pair < count; ++pair) prefetch_address(buckets_[pair]);

    for (size_t pair = 0; pair < count; ++pair) {
      const TermId id = buckets_[pair]->find_first_id(TermIndex::get_tag(hashes[pair]));
      columns[pair] = store.get_columns(id);
      size_classes_[pair] = store.get_size_class(id);
      ids[pair] = id;
    }
    for (size_t pair = 0; pair < count; ++pair) {
      prefetch_address(columns[pair]);
      prefetch_address(columns[pair] + size_classes_[pair] + kColumnCount + 1);
    }

    uint64_t present = 0;
    for (size_t pair = count; pair-- > 0;) {
      const auto* words = reinterpret_cast<const uint64_t*>(columns[pair] + kColumnCount);
      present =
          2 * present + static_cast<uint64_t>(matches_key(table.get_format(), keys[pair], words, size_classes_[pair]));
      side.set_columns(pair, columns[pair]);
    }
    return present | resolve_mismatches(table, ~present & UINT64_MAX >> (kPairBatchSize - count), side);
  }

  std::array<PackedKey, kPairBatchSize + 1> keys;
  std::array<uint64_t, kPairBatchSize> hashes;
  std::array<TermId, kPairBatchSize> ids;
  std::array<double*, kPairBatchSize> columns;  // Scratch memory for an absent target.

 private:
  void hash_keys(const TermTable& table, size_t count) {
    const KeyFormat format = table.get_format();
    const TermIndex::Buckets buckets = table.get_index().get_buckets();
    for (size_t pair = 0; pair < count; ++pair) {
      const uint64_t hash = format.hash_key(keys[pair]);
      hashes[pair] = hash;
      buckets_[pair] = buckets.get_home_bucket(hash);
    }
  }

  // The first entry with the key's tag was missing or belonged to another key. Mostly the key is absent.
  uint64_t resolve_mismatches(const TermTable& table, uint64_t mismatches,
                              typename PairBatch<kColumnCount>::Side& side) {
    constexpr std::array<double, kColumnCount> kZeros{};
    uint64_t undecided = 0;
    visit_bits(mismatches, [&](size_t pair) {
      const uint32_t matches = buckets_[pair]->match_tags(TermIndex::get_tag(hashes[pair]));
      undecided |=
          static_cast<uint64_t>(((matches & (matches - 1)) | buckets_[pair]->may_have_overflowed(hashes[pair])) != 0)
          << pair;
      columns[pair] = discarded_columns_.data();
      side.set_columns(pair, kZeros.data());
    });
    visit_bits(undecided, [&](size_t pair) { prefetch_address(buckets_[pair] + 1); });
    visit_bits(undecided, [&](size_t pair) {
      table.get_index().find_id(hashes[pair], [&](TermId id) {
        prefetch_term(table.get_store(), id);
        return false;
      });
    });
    uint64_t present = 0;
    visit_bits(undecided, [&](size_t pair) {
      ids[pair] = table.find_term(keys[pair], hashes[pair]);
      if (ids[pair] == kNoTerm) return;
      present |= uint64_t{1} << pair;
      columns[pair] = table.get_store().get_columns(ids[pair]);
      side.set_columns(pair, columns[pair]);
    });
    return present;
  }

  std::array<const TermIndex::Bucket*, kPairBatchSize> buckets_;
  std::array<SizeClass, kPairBatchSize> size_classes_;
  std::array<double, kColumnCount> discarded_columns_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
