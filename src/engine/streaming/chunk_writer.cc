#include "engine/streaming/chunk_writer.h"

#include <algorithm>
#include <cstring>

namespace paulimesh {
namespace {

uint64_t& get_bitmap_word(const TermStore& store, TermId chunk) {
  return store.get_bitmap(chunk)[chunk % kBlockSize / kChunkSize];
}

}  // namespace

TermId ChunkPool::acquire_chunk(TermStore& store, SizeClass size_class) {
  Buffer<TermId>& chunks = free_chunks_[size_class];
  if (chunks.empty()) {
    const TermId block = store.acquire_block(size_class);
    for (uint32_t end = kBlockSize; end > 0; end -= kChunkSize) chunks.push_back(block + end - kChunkSize);
  }
  // The last chunk was read most recently, and may still be in the cache.
  chunks.set_end(chunks.end() - 1);
  const TermId chunk = *chunks.end();
  get_bitmap_word(store, chunk) = UINT64_MAX;
  return chunk;
}

void ChunkPool::clear_chunks(const TermStore& store) {
  for (Buffer<TermId>& chunks : free_chunks_) {
    for (const TermId chunk : chunks) {
      if (get_bitmap_word(store, chunk) != 0) truncate_chunk(store, {chunk, 0});
    }
    chunks.clear();
  }
}

void truncate_chunk(const TermStore& store, FilledChunk chunk) {
  const size_t free_count = kChunkSize - chunk.term_count;
  if (free_count == 0) return;
  const TermId first_free = chunk.first_id + chunk.term_count;
  std::memset(store.get_columns(first_free), 0, free_count * store.get_stride(first_free) * sizeof(uint64_t));
  std::memset(store.get_magnitude_bucket(first_free), 0, free_count);
  get_bitmap_word(store, chunk.first_id) = (uint64_t{1} << chunk.term_count) - 1;
}

void ChunkWriter::reset_streams(uint32_t stream_count) {
  std::fill_n(streams_.reset_size(stream_count), stream_count, Stream{});
  links_.clear();
  batch_hashes_.clear();
}

void ChunkWriter::append_chunk(Stream& stream, const TermStore& store, TermId chunk) {
  links_.push_back({chunk, stream.position});
  stream = {store.get_columns(chunk), static_cast<uint32_t>(batch_hashes_.size()), stream.chunk_count + 1};
  batch_hashes_.set_end(batch_hashes_.reserve_tail(kChunkSize) + kChunkSize);
}

void ChunkWriter::list_chunks(uint32_t stream_index, Buffer<InputChunk>& chunks) const {
  for (Stream stream = streams_[stream_index]; stream.position != 0;) {
    const size_t link = (stream.position - 1) / kChunkSize;
    chunks.push_back({get_last_chunk(stream), &batch_hashes_[link * kChunkSize]});
    __builtin_prefetch(&batch_hashes_[link * kChunkSize]);
    stream.position = links_[link].previous_position;
  }
}

}  // namespace paulimesh
