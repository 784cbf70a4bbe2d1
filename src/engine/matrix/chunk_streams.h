#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "engine/matrix/operator_digest.h"

// Sequences of the chunks of term_chunks.h.
namespace paulimesh::matrix {

// Collects records without attachments in chunks, for one thread. No budget counts its chunk.
class TermChunkWriter {
 public:
  // `write_chunk` must outlive the writer.
  TermChunkWriter(int unit_exponent, const std::function<void(std::string_view chunk)>& write_chunk);

  void append_record(std::span<const Mode> modes, Value value, uint32_t orbit_size);
  // Must follow the last record.
  void flush_chunk();

 private:
  const std::function<void(std::string_view chunk)>& write_chunk_;
  std::string chunk_;
  size_t header_size_;
  size_t size_;
};

// Calls `visit_chunk(chunk, thread_index)` from all threads, until `read_chunk` returns nothing.
void visit_chunks(ThreadPool& pool, const std::function<std::optional<std::string>()>& read_chunk,
                  const std::function<void(std::string chunk, uint32_t thread_index)>& visit_chunk);

// Returns the chunks' part of the digest.
DigestSum hash_chunks(const MatrixContext& context, const std::function<std::optional<std::string>()>& read_chunk);

}  // namespace paulimesh::matrix
