#include "engine/matrix/chunk_streams.h"

#include <atomic>
#include <exception>
#include <utility>

#include "engine/matrix/key_codec.h"
#include "engine/matrix/term_chunks.h"

namespace paulimesh::matrix {

TermChunkWriter::TermChunkWriter(int unit_exponent, const std::function<void(std::string_view chunk)>& write_chunk)
    : write_chunk_(write_chunk), chunk_(1, kBudgetChunk), header_size_(1 + sizeof(int32_t)), size_(header_size_) {
  append_value<int32_t>(chunk_, unit_exponent);
}

void TermChunkWriter::append_record(std::span<const Mode> modes, Value value, uint32_t orbit_size) {
  // This fits the memory that a worker withholds from its budget for each thread.
  constexpr size_t kMaxChunkBytes = 256 << 10;
  const size_t max_bytes = bound_key_bytes(modes.size()) + 3 * kMaxVarintBytes;
  if (size_ + max_bytes > kMaxChunkBytes) flush_chunk();
  if (size_ + max_bytes > chunk_.size()) chunk_.resize(2 * (size_ + max_bytes));
  char* const end = write_signed_varint(write_key(&chunk_[size_], modes), value);
  size_ = write_varint(write_varint(end, uint64_t{2} * orbit_size), 0) - chunk_.data();
}

void TermChunkWriter::flush_chunk() {
  if (size_ > header_size_) write_chunk_({chunk_.data(), std::exchange(size_, header_size_)});
}

void visit_chunks(ThreadPool& pool, const std::function<std::optional<std::string>()>& read_chunk,
                  const std::function<void(std::string chunk, uint32_t thread_index)>& visit_chunk) {
  std::atomic<bool> has_failed = false;
  pool.run_tasks(pool.get_thread_count(), [&](size_t, uint32_t thread_index) {
    try {
      for (auto chunk = read_chunk(); chunk && !has_failed; chunk = read_chunk())
        visit_chunk(std::move(*chunk), thread_index);
    } catch (const std::exception&) {
      has_failed = true;
      throw;
    }
  });
}

DigestSum hash_chunks(const MatrixContext& context, const std::function<std::optional<std::string>()>& read_chunk) {
  PerThread<DigestSum> sums(context.pool);
  visit_chunks(context.pool, read_chunk, [&](const std::string& chunk, uint32_t thread_index) {
    add_chunk_to_digest(context.hasher, chunk, sums[thread_index]);
  });
  DigestSum total{};
  for (size_t thread = 0; thread < sums.size(); ++thread)
    total = {total[0] + sums[thread][0], total[1] + sums[thread][1]};
  return total;
}

}  // namespace paulimesh::matrix
