#include "storage/block_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <system_error>

#include "base/thread_start.h"

namespace paulimesh {
namespace {

// Smaller files need no buffers and no thread.
constexpr uint64_t kUnbufferedBytes = 2 * BlockWriter::kBlockBytes;
constexpr size_t kDirectAlignment = 4096;
// A direct write may take this factor longer, since it leaves nothing to sync.
constexpr double kDirectPreference = 2;
// The time for measuring the slower method again, over that of the faster one.
constexpr double kProbeFraction = 0.05;

}  // namespace

void BlockWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kBlockBytes - size_ % kBlockBytes);
    // A block starts at a multiple of its size, also after flush_bytes.
    if (size_ < kUnbufferedBytes || size_ % kBlockBytes != buffered_count_) {
      write_bytes(part);
    } else {
      if (!blocks_[0]) blocks_[0].reset(static_cast<char*>(std::aligned_alloc(kDirectAlignment, kBlockBytes)));
      if (!blocks_[0]) throw std::bad_alloc();
      std::ranges::copy(part, blocks_[0].get() + buffered_count_);
      buffered_count_ += part.size();
    }
    size_ += part.size();
    bytes.remove_prefix(part.size());
    if (buffered_count_ < kBlockBytes) continue;
    buffered_count_ = 0;
    wait_for_block();
    std::swap(blocks_[0], blocks_[1]);
    pending_write_ = start_async_task([this] { write_block(blocks_[1].get()); });
  }
}

void BlockWriter::flush_bytes() {
  wait_for_block();
  write_bytes({blocks_[0].get(), buffered_count_});
  buffered_count_ = 0;
}

void BlockWriter::wait_for_block() const {
  if (pending_write_.valid()) pending_write_.get();
}

bool BlockWriter::should_write_directly() const {
  if (direct_.seconds <= kProbeFraction * cached_.seconds) return true;
  if (cached_.seconds <= kProbeFraction * direct_.seconds) return false;
  return direct_.seconds / direct_.block_count < kDirectPreference * cached_.seconds / cached_.block_count;
}

void BlockWriter::write_block(const char* block) {
  const bool is_direct = should_write_directly();
  const auto start_time = std::chrono::steady_clock::now();
  // A file system without direct writes rejects the flag, and the block then goes through the page cache.
  if (is_direct) fcntl(descriptor_, F_SETFL, O_DIRECT);
  write_bytes({block, kBlockBytes});
  if (is_direct) fcntl(descriptor_, F_SETFL, 0);
  Throughput& throughput = is_direct ? direct_ : cached_;
  ++throughput.block_count;
  throughput.seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void BlockWriter::write_bytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor_, bytes.data(), bytes.size());
    const int error = errno;
    if (count < 0) throw std::system_error(error, std::generic_category(), "write " + path_);
    bytes.remove_prefix(count);
  }
}

}  // namespace paulimesh
