#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/streaming/kernels/key_group.h"

namespace paulimesh::PAULIMESH_TARGET {

// Makes room for `added_count` elements after the first `kept_count`.
template <typename T>
PAULIMESH_INLINE void reserve_elements(Buffer<T>& buffer, size_t kept_count, size_t added_count) {
  buffer.set_end(buffer.data() + kept_count);
  buffer.reserve_tail(added_count);
}

// Prefetches a few records of the next batch. The loops over a batch call it for each group of terms, because a longer
// run of prefetches would wait for the memory instead of overlapping with their arithmetic.
template <ColumnLayout kLayout, uint32_t kWordCount>
PAULIMESH_INLINE void prefetch_upcoming_records(StreamWorkspace& stream) {
  constexpr size_t kCount = 12;
  if (stream.upcoming_records.size() < kCount) return;
  for (const RecordReference record : stream.upcoming_records.first<kCount>()) {
    prefetch_to_second_level(record.get_record());
    prefetch_to_second_level(record.get_record() + sizeof(uint64_t) * (kLayout.get_column_count() + kWordCount) - 1);
  }
  stream.upcoming_records = stream.upcoming_records.subspan(kCount);
}

// Up to kKeyGroupSize keys, and what BatchTable::find_terms finds for them.
template <uint32_t kWordCount>
struct alignas(kCacheLineBytes) KeyLookup {
  using Key = StreamedKey<kWordCount>;
  using Array = std::array<uint64_t, kKeyGroupSize>;

  [[nodiscard]] PAULIMESH_INLINE Key get_key(size_t index) const {
    Key key;
    for (uint32_t word = 0; word < kWordCount; ++word) key.words[word] = words[word][index];
    return key;
  }
  PAULIMESH_INLINE void set_key(size_t index, const Key& key) {
    for (uint32_t word = 0; word < kWordCount; ++word) words[word][index] = key.words[word];
  }
  // Returns those of the `candidates` that exceed the limit, which has a WeightTable::find_max_pair_count.
  [[nodiscard]] PAULIMESH_INLINE uint64_t find_heavy_keys(uint64_t candidates, const WeightTable& weights) const {
    constexpr uint64_t kEvenPositions = 0x5555'5555'5555'5555;
    const uint32_t max_pair_count = weights.find_max_pair_count().value_or(UINT32_MAX);
    uint64_t heavy = 0;
    visit_bits(candidates, [&](size_t index) {
      uint32_t pair_count = 0;
      for (const Array& word : words) pair_count += std::popcount((word[index] | word[index] >> 1) & kEvenPositions);
      heavy |= static_cast<uint64_t>(pair_count > max_pair_count) << index;
    });
    return heavy;
  }
  [[nodiscard]] KeyGroup<kWordCount> transpose_keys() const {
    std::array<Key, kKeyGroupSize> keys;
    for (size_t index = 0; index < kKeyGroupSize; ++index) keys[index] = get_key(index);
    return KeyGroup<kWordCount>(keys.front().words.data());
  }

  std::array<Array, kWordCount> words{};
  Array positions;  // In the index, where the search ended.
  Array terms;      // 0 for an absent key.
};

// The terms of a ComponentBatch and their index.
template <ColumnLayout kLayout, uint32_t kWordCount>
class BatchTable {
 public:
  using Key = StreamedKey<kWordCount>;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();
  using Columns = std::array<double*, kColumnCount>;

  BatchTable(const StreamedPass& pass, ComponentBatch& batch) : pass_(pass), batch_(batch) {}

  // The results of these two are valid until the next reservation.
  [[nodiscard]] PAULIMESH_INLINE Key* get_keys() const { return reinterpret_cast<Key*>(batch_.keys.data()); }
  [[nodiscard]] PAULIMESH_INLINE Columns get_columns() const {
    Columns columns;
    for (uint32_t column = 0; column < kColumnCount; ++column) columns[column] = batch_.columns[column].data();
    return columns;
  }

  // Makes room for `count` more terms, except in the index.
  void reserve_terms(size_t count) {
    const size_t term_count = batch_.term_count;
    reserve_elements(batch_.keys, term_count * kWordCount, (count + kKeyGroupSize) * kWordCount);
    for (uint32_t column = 0; column < kColumnCount; ++column)
      reserve_elements(batch_.columns[column], term_count, count);
    if (!pass_.earlier_blocks.empty()) reserve_elements(batch_.earlier_attenuations, term_count, count);
    if (pass_.frames != nullptr) reserve_elements(batch_.members, term_count, count);
    reserve_elements(batch_.round_attenuations, term_count, count);
    reserve_elements(batch_.rotation_marks, term_count, count);
  }

  // Makes room for `count` more terms, and builds the index if it is absent or too small.
  void prepare_lookups(size_t count) {
    reserve_terms(count);
    if (batch_.index.empty()) build_index(std::max({batch_.term_count, batch_.expected_count, count}));
    if ((batch_.term_count + count) * kMinEntriesPerTerm > batch_.index.size()) build_index(batch_.term_count + count);
  }

  // Replaces the terms.
  __attribute__((noinline)) void load_records(std::span<const RecordReference> records) {
    batch_.term_count = 0;
    reserve_terms(records.size() + 1);
    batch_.term_count = batch_.loaded_count = records.size() + 1;
    batch_.index.clear();
    const Columns columns = get_columns();
    Key* keys = get_keys();
    keys[0] = {};
    for (double* column : columns) column[0] = 0;
    const RecordReference* reference = records.data();
    for (size_t term = 1; term <= records.size(); ++term, ++reference) {
      prefetch_address(reference[kPrefetchDistance].get_record());
      const char* record = reference->get_record();
      store_value(keys + term,
                  Key::load_prefix(record + kColumnCount * sizeof(double), get_key_byte_count(reference->get_tag())));
      for (uint32_t column = 0; column < kColumnCount; ++column)
        columns[column][term] = load_value<double>(record + column * sizeof(double));
    }
  }

  // Looks up the first `count` keys, and returns one bit for each that is present. The terms of the other keys of the
  // last vector are valid, but arbitrary.
  PAULIMESH_INLINE uint64_t find_terms(KeyLookup<kWordCount>& lookup, size_t count) const {
    const Key* keys = get_keys();
    const uint32_t* index = batch_.index.data();
    const uint64_t mask = batch_.index.size() - 1;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      KeyVectors<kWordCount> vectors;
      for (uint32_t word = 0; word < kWordCount; ++word)
        vectors.words[word] = load_value<Words>(&lookup.words[word][first]);
      store_value(&lookup.positions[first], hash_key_words<kWordCount>(vectors.words) & mask);
    }
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      store_value(&lookup.terms[first],
                  gather_words([&](size_t lane) { return index + lookup.positions[first + lane]; }) & UINT32_MAX);
    }
    uint64_t present = 0;
    uint64_t absent = 0;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const auto found =
          KeyVectors<kWordCount>::gather_keys([&](size_t lane) { return keys + lookup.terms[first + lane]; });
      Words differences{};
      for (uint32_t word = 0; word < kWordCount; ++word)
        differences |= found.words[word] ^ load_value<Words>(&lookup.words[word][first]);
      present |= find_equal(differences, Words{}) << first;
      absent |= find_equal(load_value<Words>(&lookup.terms[first]), Words{}) << first;
    }
    visit_bits(~(present | absent) & make_low_bits(count), [&](size_t key) {
      const uint64_t position = find_position(lookup.get_key(key), lookup.positions[key] + 1, keys, index, mask);
      lookup.positions[key] = position;
      lookup.terms[key] = index[position];
      present |= static_cast<uint64_t>(index[position] != 0) << key;
    });
    return present & make_low_bits(count);
  }

  // Returns 0 if `key` is absent.
  [[nodiscard]] PAULIMESH_INLINE uint32_t find_term(const Key& key) const {
    const uint64_t hash = hash_key_words<kWordCount>(key.words.data());
    return batch_.index[find_position(key, hash, get_keys(), batch_.index.data(), batch_.index.size() - 1)];
  }

  // Adds the absent keys that `created` has a bit for, and sets their KeyLookup::terms. The caller stores their
  // columns. `describe_term` gets the index of each such key, and its term.
  template <typename Visitor>
  PAULIMESH_INLINE void create_terms(KeyLookup<kWordCount>& lookup, uint64_t created, const Visitor& describe_term) {
    uint64_t* keys = batch_.keys.data();
    uint32_t* index = batch_.index.data();
    const uint64_t mask = batch_.index.size() - 1;
    size_t term = batch_.term_count;
    visit_bits(created, [&](size_t key) {
      for (uint32_t word = 0; word < kWordCount; ++word) keys[term * kWordCount + word] = lookup.words[word][key];
      describe_term(key, term);
      insert_term(index, mask, lookup.positions[key], term);
      lookup.terms[key] = term++;
    });
    batch_.term_count = term;
  }

 private:
  static constexpr size_t kPrefetchDistance = 16;
  // A new index has at least the first number of entries for each term, and is rebuilt below the second.
  static constexpr size_t kEntriesPerTerm = 6;
  static constexpr size_t kMinEntriesPerTerm = 2;

  static PAULIMESH_INLINE uint64_t find_position(const Key& key, uint64_t position, const Key* keys,
                                                 const uint32_t* index, uint64_t mask) {
    for (;; ++position) {
      const uint32_t term = index[position & mask];
      if ((static_cast<int>(term == 0) | static_cast<int>(key == keys[term])) != 0) return position & mask;
    }
  }

  static PAULIMESH_INLINE void insert_term(uint32_t* index, uint64_t mask, uint64_t position, size_t term) {
    while (index[position] != 0) position = (position + 1) & mask;
    index[position] = static_cast<uint32_t>(term);
  }

  __attribute__((noinline)) void build_index(size_t expected_count) {
    const size_t entry_count = std::min(std::bit_ceil(expected_count * kEntriesPerTerm), size_t{1} << 32);
    uint32_t* index = batch_.index.reset_size(entry_count);
    std::fill_n(index, entry_count, 0);
    const uint64_t mask = entry_count - 1;
    std::array<uint64_t, kKeyGroupSize> positions;
    for (size_t first = 1, end = batch_.term_count; first < end; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, end - first);
      for (size_t term = 0; term < count; term += kRealsPerVector) {
        const auto keys = KeyVectors<kWordCount>::load_keys(get_keys() + first + term);
        store_value(&positions[term], hash_key_words<kWordCount>(keys.words) & mask);
      }
      for (size_t term = 0; term < count; ++term) insert_term(index, mask, positions[term], first + term);
    }
  }

  const StreamedPass& pass_;
  ComponentBatch& batch_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
