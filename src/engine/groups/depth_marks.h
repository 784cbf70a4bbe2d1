#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "engine/terms/term_store.h"

namespace paulimesh {

// A term has depth k if a path of k gates from it can be selected. For each term, the marks record the depth up to
// which the pairs around it are in a cache. Deeper terms are rare, and are expanded again in every step.
class DepthMarks {
 public:
  static constexpr uint32_t kMaxDepth = 3;
  // For 64 consecutive slots. Element k has the bits of the terms that are marked with a depth above k.
  using Words = std::array<uint64_t, kMaxDepth>;

  explicit DepthMarks(MemoryBudget& budget) : budget_(budget) {}

  // Makes room for the blocks that `store` has gained. Terms of later blocks stay unmarked.
  void add_blocks(const TermStore& store) {
    for (; block_count_ < store.get_blocks().size(); ++block_count_) {
      const TermId block = store.get_blocks()[block_count_];
      while (segments_.size() <= block / TermStore::kSegmentSize) segments_.emplace_back(budget_);
      Buffer<Words>& words = segments_[block / TermStore::kSegmentSize];
      words.set_end(std::fill_n(words.reserve_tail(kBlockSize / 64), kBlockSize / 64, Words{}));
    }
  }

  // Returns null if `id` has no room.
  [[nodiscard]] Words* find_words(TermId id) const {
    const size_t segment = id / TermStore::kSegmentSize;
    const size_t index = id % TermStore::kSegmentSize / 64;
    return segment < segments_.size() && index < segments_[segment].size() ? &segments_[segment][index] : nullptr;
  }

  // These two may run concurrently. `depth` is at least 1.
  [[nodiscard]] bool has_depth(TermId id, uint32_t depth) const {
    Words* words = depth <= kMaxDepth ? find_words(id) : nullptr;
    return words != nullptr &&
           (std::atomic_ref((*words)[depth - 1]).load(std::memory_order_relaxed) >> id % 64 & 1) != 0;
  }
  void mark_depth(TermId id, uint32_t depth) const {
    Words* words = find_words(id);
    for (uint32_t index = 0; words != nullptr && index < std::min(depth, kMaxDepth); ++index)
      std::atomic_ref((*words)[index]).fetch_or(uint64_t{1} << id % 64, std::memory_order_relaxed);
  }

 private:
  MemoryBudget& budget_;
  std::vector<Buffer<Words>> segments_;
  size_t block_count_ = 0;
};

}  // namespace paulimesh
