#pragma once

#include <array>
#include <cstdint>
#include <cstdlib>
#include <future>
#include <memory>
#include <string>
#include <string_view>

namespace paulimesh {

// Appends to a new file. A large file is written in blocks on a second thread, through the page cache or directly to
// the disk, whichever proves faster: in a virtual machine, filling the page cache can take ten times as long as the
// disk does (journal/checkpoint-files.md).
//
// Methods throw std::system_error, possibly for the bytes of an earlier call. Not thread-safe.
class BlockWriter {
 public:
  static constexpr size_t kBlockBytes = 4 << 20;

  // `descriptor` outlives this object. `path` is for error messages.
  BlockWriter(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}

  void append_bytes(std::string_view bytes);
  // Passes all appended bytes to the kernel.
  void flush_bytes();

 private:
  struct BlockDeleter {
    void operator()(char* bytes) const { std::free(bytes); }
  };
  using Block = std::unique_ptr<char, BlockDeleter>;
  struct Throughput {
    double block_count = 0;
    double seconds = 0;
  };

  void wait_for_block() const;
  [[nodiscard]] bool should_write_directly() const;
  void write_block(const char* block);
  void write_bytes(std::string_view bytes) const;

  int descriptor_;
  std::string path_;
  uint64_t size_ = 0;
  size_t buffered_count_ = 0;  // The bytes in blocks_[0].
  std::array<Block, 2> blocks_;
  Throughput direct_;
  Throughput cached_;
  // Uses blocks_[1] and the throughputs. It is the last member, so that the destructor waits for it first.
  std::shared_future<void> pending_write_;
};

}  // namespace paulimesh
