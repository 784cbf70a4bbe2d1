#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "engine/kernels/component_kernel.h"
#include "engine/kernels/kernels.h"
#include "engine/kernels/scaling_sums.h"

namespace paulimesh::PAULIMESH_TARGET {

// Writes terms with streamed keys to the streams of a StreamTarget.
template <ColumnLayout kLayout, uint32_t kWordCount>
class StreamOutput {
  using Key = StreamedKey<kWordCount>;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  StreamOutput(TermTable& table, const StreamTarget& target, StreamWorkspace& stream)
      : table_(table), target_(target), stream_(stream) {}

  // Writes the terms of a group that `selected` has a bit for.
  __attribute__((noinline)) void write_terms(uint64_t selected, const std::array<const double*, kColumnCount> columns,
                                             const uint64_t* keys) {
    ChunkWriter& writer = stream_.output;
    ChunkWriter::Stream* streams = writer.get_streams();
    const auto copy_columns = [&](size_t term, double* slot) {
      std::array<double, kColumnCount> values;
      for (uint32_t column = 0; column < kColumnCount; ++column) values[column] = columns[column][term];
      for (uint32_t column = 0; column < kColumnCount; ++column) slot[column] = values[column];
    };
    if (target_.bucket_hash == nullptr) {
      const KeyFormat& format = table_.get_format();
      const TermStore& store = table_.get_store();
      visit_bits(selected, [&](size_t term) {
        const uint64_t* words = keys + term * kWordCount;
        const PackedKey key = kWordCount == 2 ? PackedKey{{words[0], words[1]}} : format.pack_dense_words(words);
        const SizeClass size_class = kWordCount == 2 ? 0 : format.get_size_class(key);
        ChunkWriter::Stream& stream = streams[size_class];
        if (stream.position % kChunkSize == 0) [[unlikely]]
          start_chunk(stream, size_class);
        ++stream.position;
        const FilledChunk chunk = writer.get_last_chunk(stream);
        const TermId id = chunk.first_id + chunk.term_count - 1;
        double* slot = store.get_columns(id);
        copy_columns(term, slot);
        format.store_key(key, size_class, store.get_key_words(id));
        *store.get_magnitude_bucket(id) = table_.compute_magnitude_bucket(kLayout.get_magnitude(slot));
      });
      return;
    }
    std::array<WordPair, kKeyGroupSize> hashes;
    KeyGroup<kWordCount>(keys).evaluate_matrix(*target_.bucket_hash, hashes.data());
    const uint64_t bucket_count = target_.stream_count;
    std::array<ChunkWriter::Stream*, kKeyGroupSize> term_streams;
    for (size_t term = 0; term < kKeyGroupSize; ++term)
      term_streams[term] = streams + ((hashes[term].low & UINT16_MAX) * bucket_count >> 16);
    std::array<double*, kKeyGroupSize> slots;
    std::array<uint32_t, kKeyGroupSize> positions;
    visit_bits(selected, [&](size_t term) {
      ChunkWriter::Stream& stream = *term_streams[term];
      if (stream.position % kChunkSize == 0) [[unlikely]]
        start_chunk(stream, kWordCount - 2);
      positions[term] = stream.position++;
      slots[term] = std::exchange(stream.next_slot, stream.next_slot + kColumnCount + kWordCount);
      prefetch_address(slots[term] + kColumnCount + kWordCount - 1);
    });
    uint8_t* batch_hashes = writer.get_batch_hashes();
    visit_bits(selected, [&](size_t term) {
      double* slot = slots[term];
      const uint32_t position = positions[term];
      const auto batch_hash = static_cast<uint8_t>(hashes[term].low >> 16);
      const Key key = Key::load_words(keys + term * kWordCount);
      copy_columns(term, slot);
      store_value(slot + kColumnCount, key);
      batch_hashes[position] = batch_hash;
    });
  }

  // Distributes the terms of a block of the table, and releases its chunks.
  void write_block(TermId block) {
    const TermStore& store = table_.get_store();
    const size_t stride = store.get_stride(block);
    const BlockBitmap occupied = store.get_bitmap(block);
    std::array<Key, kChunkSize> keys{};
    std::array<std::array<double, kChunkSize>, kColumnCount> values;
    std::array<const double*, kColumnCount> columns;
    for (uint32_t column = 0; column < kColumnCount; ++column) columns[column] = values[column].data();
    for (uint32_t word = 0; word < occupied.size(); ++word) {
      const TermId chunk = block + word * kChunkSize;
      const double* slots = store.get_columns(chunk);
      visit_bits(occupied[word], [&](size_t slot) {
        for (uint32_t column = 0; column < kColumnCount; ++column) values[column][slot] = slots[slot * stride + column];
        if constexpr (kWordCount == 2) {
          keys[slot] = Key::load_words(slots + slot * stride + kColumnCount);
        } else {
          keys[slot] = {};
          table_.get_format().unpack_dense_words(store.get_key(chunk + slot), keys[slot].words.data());
        }
      });
      stream_.pool.release_chunk(store, chunk);
      if (occupied[word] != 0) write_terms(occupied[word], columns, keys.front().words.data());
    }
  }

 private:
  __attribute__((noinline)) void start_chunk(ChunkWriter::Stream& stream, SizeClass size_class) {
    TermStore& store = table_.get_store();
    stream_.output.append_chunk(stream, store, stream_.pool.acquire_chunk(store, size_class));
    prefetch_address(stream.next_slot);
  }

  TermTable& table_;
  const StreamTarget target_;
  StreamWorkspace& stream_;
};

// Applies a StreamedPass to the bucket in StreamWorkspace::chunks.
template <ColumnLayout kLayout, uint32_t kWordCount>
class StreamKernel {
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();
  static constexpr size_t kStride = kColumnCount + kWordCount;

 public:
  StreamKernel(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : components_(context, pass, stream, workspace),
        output_(context.table, pass.target, stream),
        context_(context),
        pass_(pass),
        stream_(stream),
        totals_(workspace.totals) {}

  void stream_bucket() {
    const std::span<const uint32_t> offsets = sort_terms();
    for (size_t batch = 0; batch + 1 < offsets.size(); ++batch) {
      if (offsets[batch] == offsets[batch + 1]) continue;
      write_batch(
          components_.rotate_terms({&stream_.sorted_slots[offsets[batch]], offsets[batch + 1] - offsets[batch]}));
    }
    for (const InputChunk chunk : stream_.chunks)
      stream_.pool.release_chunk(context_.table.get_store(), chunk.first_id);
  }

 private:
  // A batch and the terms that it creates fit the L1 cache or a small part of the L2 cache.
  static constexpr size_t kBatchSize = 640;

  // Sorts the bucket's slots into batches, and returns the batches' offsets.
  __attribute__((noinline)) std::span<const uint32_t> sort_terms() {
    std::array<uint32_t, 256> positions{};
    for (const InputChunk chunk : stream_.chunks) {
      for (const uint8_t hash : std::span(chunk.batch_hashes, chunk.term_count)) ++positions[hash];
    }
    Buffer<uint32_t>& offsets = stream_.batch_offsets;
    *offsets.reset_size(1) = 0;
    uint32_t term_count = 0;
    for (uint32_t& position : positions) {
      if (term_count + position > *(offsets.end() - 1) + kBatchSize) offsets.push_back(term_count);
      const uint32_t count = std::exchange(position, term_count);
      term_count += count;
    }
    offsets.push_back(term_count);

    const double** sorted = stream_.sorted_slots.reset_size(term_count);
    for (const InputChunk chunk : stream_.chunks) {
      const double* slot = context_.table.get_store().get_columns(chunk.first_id);
      for (const uint8_t hash : std::span(chunk.batch_hashes, chunk.term_count)) {
        prefetch_to_second_level(slot);
        sorted[positions[hash]++] = std::exchange(slot, slot + kStride);
      }
    }
    return offsets;
  }

  void write_batch(size_t end_term) {
    for (size_t first = 1; first < end_term; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, end_term - first);
      std::array<const double*, kColumnCount> columns;
      for (uint32_t column = 0; column < kColumnCount; ++column)
        columns[column] = &stream_.batch.columns[column][first];
      const uint64_t selected = pass_.scaling_cutoff ? scale_terms(first, count) : UINT64_MAX >> (64 - count);
      output_.write_terms(selected, columns, &stream_.batch.keys[first * kWordCount]);
    }
  }

  // Does the work of the scaling pass for up to 64 terms, and returns one bit for each that is retained.
  uint64_t scale_terms(size_t first, size_t count) {
    ComponentBatch& batch = stream_.batch;
    Attenuation* attenuations = &batch.round_attenuations[first];
    for (size_t term = 0; term < count && !pass_.earlier_rounds.empty(); ++term)
      attenuations[term] += batch.earlier_attenuations[first + term];
    std::array<double*, kColumnCount> columns;
    for (uint32_t column = 0; column < kColumnCount; ++column) columns[column] = &batch.columns[column][first];
    if (count < 64) {
      for (double* column : columns) store_value(column + count, Reals{});
      store_value(attenuations + count, Words{});
    }

    ScalingSums<kLayout> sums;
    const double cutoff = *pass_.scaling_cutoff;
    uint64_t retained = 0;
    for (size_t term = 0; term < count; term += kRealsPerVector) {
      ColumnVectors<kLayout> stored;
      for (uint32_t column = 0; column < kColumnCount; ++column)
        stored.columns[column] = load_value<Reals>(columns[column] + term);
      const auto scaled = stored.multiply_columns(compute_factors(load_value<Words>(attenuations + term)));
      for (uint32_t column = 0; column < kColumnCount; ++column)
        store_value(columns[column] + term, scaled.columns[column]);
      retained |= sums.add_terms(stored, scaled, cutoff, pass_.keeps_adjoints) << term;
    }
    sums.add_to_totals(totals_);
    retained &= UINT64_MAX >> (64 - count);

    const KeyFormat& format = context_.table.get_format();
    if constexpr (kWordCount == 2) {
      totals_.max_skipped_count += count * context_.scaling_span.bound_gate_count(format, 0);
    } else {
      std::array<uint64_t, kSizeClassCount> class_sizes{};
      for (size_t term = 0; term < count; ++term)
        ++class_sizes[format.get_dense_size_class(&batch.keys[(first + term) * kWordCount])];
      for (SizeClass size_class = 0; size_class < kSizeClassCount; ++size_class)
        totals_.max_skipped_count +=
            class_sizes[size_class] * context_.scaling_span.bound_gate_count(format, size_class);
    }
    totals_.add_swept_terms(count, std::popcount(retained));
    return retained;
  }

  ComponentKernel<kLayout, kWordCount> components_;
  StreamOutput<kLayout, kWordCount> output_;
  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  StepTotals& totals_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
