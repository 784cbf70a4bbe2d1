#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "engine/groups/group_state.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// A term whose pairs up to `depth` have to be added to its shard.
struct Source {
  TermId id;
  uint32_t shard : 24;
  uint32_t depth : 8;
};

// The sources of one round group on this worker, by shard.
class SourceList {
 public:
  explicit SourceList(WorkerOperator& terms) : terms_(terms) {}

  // Finds the terms that are deeper than their marks, and marks them.
  void find_sources(GroupState& group);
  [[nodiscard]] uint64_t get_size() const { return size_; }
  // Replaces the contents of `sources` with the sources of `shard`.
  void copy_sources(uint32_t shard, Buffer<Source>& sources) const;
  // Returns the memory of a list that was much longer than the latest.
  void trim_memory();

 private:
  // The sources that one thread has found.
  struct alignas(kCacheLineBytes) Part {
    explicit Part(MemoryBudget& budget) : found(budget), sorted(budget), ends(budget) {}
    Buffer<Source> found;
    Buffer<Source> sorted;
    Buffer<uint32_t> ends;  // By shard.
  };

  WorkerOperator& terms_;
  std::deque<Part> parts_;
  std::vector<Part*> filled_parts_;
  uint64_t size_ = 0;
};

}  // namespace paulimesh
