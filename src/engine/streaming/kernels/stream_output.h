#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/streaming/kernels/image_kernel.h"
#include "engine/streaming/kernels/key_group.h"
#include "engine/streaming/kernels/stream_kernels.h"

namespace paulimesh::PAULIMESH_TARGET {

// Writes terms with streamed keys to the buckets of a BucketFunction.
template <ColumnLayout kLayout, uint32_t kWordCount>
class StreamOutput {
  using Key = StreamedKey<kWordCount>;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  // kKeyGroupSize consecutive terms, of which those with a bit in `selected` are valid.
  struct TermGroup {
    uint64_t selected;
    const Key* keys;
    std::array<const double*, kColumnCount> columns;
  };

  StreamOutput(const BucketFunction& target, StreamWorkspace& stream) : target_(target), stream_(stream) {}

  void write_terms(const TermGroup& terms) { target_.frames ? write_images(terms) : write_strings(terms); }

  // Distributes the terms of a block of the table, and releases its chunks.
  void write_block(TermId block, const ModeOrder& order, ModeList& scratch_modes) {
    const TermStore& store = stream_.pool.get_store();
    const size_t stride = store.get_stride(block);
    const BlockBitmap occupied = store.get_bitmap(block);
    const bool is_identity = order.is_identity();
    TermArrays terms{};
    for (uint32_t word = 0; word < occupied.size(); ++word) {
      const TermId unit = block + word * kUnitSize;
      const double* slots = store.get_columns(unit);
      visit_bits(occupied[word], [&](size_t slot) {
        for (uint32_t column = 0; column < kColumnCount; ++column)
          terms.columns[column][slot] = slots[slot * stride + column];
        terms.keys[slot] = is_identity
                               ? Key::load_words(slots + slot * stride + kColumnCount)
                               : Key::load_words(order.encode_key(store.get_key(unit + slot), scratch_modes).data());
      });
      stream_.pool.release_chunk(Chunk(unit));
      if (occupied[word] != 0) write_terms(terms.select_terms(occupied[word]));
    }
  }

  // `list` has 1 to kUnitSize terms.
  void write_term_list(std::span<const StreamedTerm> list) {
    TermArrays terms{};
    for (size_t index = 0; index < list.size(); ++index) {
      terms.keys[index] = Key::load_words(list[index].key.data());
      for (uint32_t column = 0; column < kColumnCount; ++column)
        terms.columns[column][index] = list[index].columns[column];
    }
    write_terms(terms.select_terms(UINT64_MAX >> (kUnitSize - list.size())));
  }

 private:
  // Short keys are stored and loaded with their trailing zero words, which must lie within the chunk.
  static constexpr size_t kMaxTermBytes =
      sizeof(uint64_t) * (kColumnCount + std::max(kWordCount, kMaxShortKeyWordCount)) + sizeof(RecordTag);

  template <typename T>
  using Array = std::array<T, kKeyGroupSize>;

  struct TermArrays {
    [[nodiscard]] TermGroup select_terms(uint64_t selected) const {
      TermGroup group{selected, keys.data(), {}};
      for (uint32_t column = 0; column < kColumnCount; ++column) group.columns[column] = columns[column].data();
      return group;
    }

    Array<Key> keys;
    std::array<Array<double>, kColumnCount> columns;
  };

  __attribute__((noinline)) void write_strings(const TermGroup& terms) {
    const KeyGroup<kWordCount> group(terms.keys->words.data());
    Array<WordPair> hashes;
    group.evaluate_matrix(target_.coset_hash, hashes.data());
    for (size_t term = 0; term < kKeyGroupSize; ++term) {
      const auto hash = static_cast<uint32_t>(hashes[term].low);
      set_hash(term, hash << 20 | hash >> 12 << 4 | hash % 16);
    }
    add_crossing_counts(group);
    write_records(terms);
  }

  // Writes the image of each term under the first element with the least short hash.
  __attribute__((noinline)) void write_images(const TermGroup& terms) {
    using Images = ImageKernel<kWordCount>;
    Images images(*target_.frames);
    Array<typename Images::Positions> positions;
    // Terms are visited by their length, so that the processor predicts the loops over their modes.
    std::array<uint64_t, 8> terms_by_length{};
    uint16_t* output = stream_.position_lists.reset_size(kKeyGroupSize * Images::kMaxListSize);
    for (uint64_t bits = terms.selected; bits != 0; bits &= bits - 1) {
      const size_t term = std::countr_zero(bits);
      positions[term] = images.list_positions(terms.keys[term], output);
      output += positions[term].size();
      terms_by_length[positions[term].size() / Images::kUnrolledCount % terms_by_length.size()] |= bits & -bits;
    }
    Array<uint8_t> sorted_terms;
    size_t count = 0;
    for (const uint64_t bits : terms_by_length)
      visit_bits(bits, [&](size_t term) { sorted_terms[count++] = static_cast<uint8_t>(term); });

    Array<ElementIndex> elements;
    for (const size_t term : std::span(sorted_terms).first(count)) {
      constexpr uint32_t kFlag = uint32_t{kRepeatedHashFlag} << 16;
      const typename Images::LeastHash least = images.find_least_hash(positions[term]);
      elements[term] = least.first_element;
      set_hash(term, (least.orbit_hash & ~kFlag) | (least.is_repeated ? kFlag : 0));
    }
    TermArrays mapped;
    for (const size_t term : std::span(sorted_terms).first(count)) {
      const uint64_t sign = images.map_string(positions[term], images.get_ordering_sign(positions[term]),
                                              elements[term], mapped.keys[term]);
      for (uint32_t column = 0; column < kColumnCount; ++column)
        mapped.columns[column][term] = apply_sign(terms.columns[column][term], sign);
    }
    // The group permutes the crossing gates, so all images anticommute with equally many.
    if (!target_.crossing_gates.empty()) add_crossing_counts(KeyGroup<kWordCount>(terms.keys->words.data()));
    write_records(mapped.select_terms(terms.selected));
  }

  PAULIMESH_INLINE void set_hash(size_t term, uint32_t hash) {
    buckets_[term] = (hash & UINT16_MAX) * hash_count_ >> 16;
    tags_[term] = static_cast<RecordTag>(hash >> 16 & ~kTagSizeMask);
  }

  PAULIMESH_INLINE void add_crossing_counts(const KeyGroup<kWordCount>& group) {
    for (const NibbleMatrix& matrix : target_.crossing_gates) {
      GateGroup gates;
      group.evaluate_matrix(matrix, gates.data());
      for (size_t term = 0; term < kKeyGroupSize; ++term)
        buckets_[term] += (std::popcount(gates[term].low) + std::popcount(gates[term].high)) * hash_count_;
    }
  }

  __attribute__((noinline)) void write_records(const TermGroup terms) {
    ChunkWriter::Stream* streams = stream_.output.get_streams();
    Key support = Key::load_words(stream_.support.data());
    for (uint64_t bits = terms.selected; bits != 0; bits &= bits - 1) {
      const size_t term = std::countr_zero(bits);
      ChunkWriter::Stream& stream = streams[buckets_[term]];
      if (stream.free_byte_count < kMaxTermBytes) [[unlikely]]
        stream_.output.append_chunk(buckets_[term], stream_.pool);
      const Key key = terms.keys[term];
      const uint32_t size_index = terms.keys[term].get_size_index();
      const size_t record_bytes = sizeof(double) * kColumnCount + kKeyByteCounts[size_index];
      char* record = std::exchange(stream.next_record, stream.next_record + record_bytes);
      char* tag = record + stream.free_byte_count - sizeof(RecordTag);
      stream.free_byte_count -= record_bytes + sizeof(RecordTag);
      // These lines arrive long before the stream's later terms.
      prefetch_to_second_level(record + kCacheLineBytes + sizeof(Key));
      prefetch_to_second_level(tag - 2 * sizeof(RecordTag));
      for (uint32_t column = 0; column < kColumnCount; ++column)
        store_value(record + column * sizeof(double), terms.columns[column][term]);
      store_value(record + kColumnCount * sizeof(double), key);
      store_value(tag, static_cast<RecordTag>(tags_[term] | size_index));
      for (uint32_t word = 0; word < kWordCount; ++word) support.words[word] |= key.words[word];
    }
    store_value(stream_.support.data(), support);
  }

  const BucketFunction& target_;
  StreamWorkspace& stream_;
  const uint32_t hash_count_ = target_.hash_count;
  // Of the terms of one group.
  Array<uint32_t> buckets_{};
  Array<RecordTag> tags_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
