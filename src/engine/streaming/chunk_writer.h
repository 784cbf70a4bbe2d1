#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/support/buffer.h"
#include "engine/terms/term_table.h"

namespace paulimesh {

// A chunk is the slots of one word of a block's bitmap, named by its first TermId.
inline constexpr uint32_t kChunkSize = 64;

// The slots at the start of a chunk that hold terms.
struct FilledChunk {
  TermId first_id;
  uint32_t term_count;
};

struct InputChunk : FilledChunk {
  const uint8_t* batch_hashes;  // One for each term.
};

// The chunks that one thread has read. They keep their old contents, and a nonzero bitmap word, until clear_chunks.
class ChunkPool {
 public:
  explicit ChunkPool(MemoryBudget& budget)
      : free_chunks_{Buffer<TermId>(budget), Buffer<TermId>(budget), Buffer<TermId>(budget), Buffer<TermId>(budget)} {}

  void release_chunk(const TermStore& store, TermId chunk) {
    free_chunks_[store.get_size_class(chunk)].push_back(chunk);
  }
  // Requires that the store has no open blocks. Throws LimitExceeded.
  TermId acquire_chunk(TermStore& store, SizeClass size_class);
  // Turns all chunks of the pool into free slots of the store.
  void clear_chunks(const TermStore& store);

 private:
  std::array<Buffer<TermId>, kSizeClassCount> free_chunks_;
};

// Frees the slots of a chunk from `term_count` on, and marks those before as occupied.
void truncate_chunk(const TermStore& store, FilledChunk chunk);

// One thread's output of a pass over the operator: a list of chunks for each of several streams.
class ChunkWriter {
 public:
  struct Stream {
    double* next_slot;
    // kChunkSize times the index of the last chunk's link, plus its term count. A multiple of kChunkSize needs a chunk.
    uint32_t position;
    uint32_t chunk_count;
  };

  explicit ChunkWriter(MemoryBudget& budget) : streams_(budget), links_(budget), batch_hashes_(budget) {}

  void reset_streams(uint32_t stream_count);
  [[nodiscard]] Stream* get_streams() const { return streams_.data(); }
  // Indexed by Stream::position. The address changes in append_chunk.
  [[nodiscard]] uint8_t* get_batch_hashes() const { return batch_hashes_.data(); }
  void append_chunk(Stream& stream, const TermStore& store, TermId chunk);
  // `stream` is not empty.
  [[nodiscard]] FilledChunk get_last_chunk(const Stream& stream) const {
    return {links_[(stream.position - 1) / kChunkSize].chunk, (stream.position - 1) % kChunkSize + 1};
  }
  [[nodiscard]] uint64_t count_terms(uint32_t stream_index) const {
    return uint64_t{streams_[stream_index].chunk_count} * kChunkSize - -streams_[stream_index].position % kChunkSize;
  }
  void list_chunks(uint32_t stream_index, Buffer<InputChunk>& chunks) const;

 private:
  struct Link {
    TermId chunk;
    uint32_t previous_position;  // Of the stream before this chunk.
  };

  Buffer<Stream> streams_;
  Buffer<Link> links_;
  Buffer<uint8_t> batch_hashes_;
};

}  // namespace paulimesh
