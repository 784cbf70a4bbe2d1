#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "base/buffer.h"
#include "base/resident_memory.h"

namespace paulimesh::layers {

// Owns arrays of expectation values, and frees them when their memory is required. Users keep weak pointers, and
// evaluate the terms again if those have expired. Thread-safe.
class ExpectationCache {
 public:
  using Chunk = Buffer<double>;

  explicit ExpectationCache(MemoryBudget& parent_budget);
  ~ExpectationCache();

  // Returns an array of zeros, or null if memory is scarce.
  std::shared_ptr<Chunk> allocate_chunk(size_t value_count);
  [[nodiscard]] uint64_t get_byte_count() const { return budget_.get_used_bytes(); }

 private:
  bool evict_chunks(uint64_t byte_count);

  MemoryBudget& parent_budget_;
  MemoryBudget budget_;
  std::mutex mutex_;  // Guards `chunks_`. An allocation can call the evictors, so none happens under it.
  std::list<std::shared_ptr<Chunk>> chunks_;
  std::optional<ResidentEvictor> resident_evictor_;  // Last, since it uses `chunks_`.
};

}  // namespace paulimesh::layers
