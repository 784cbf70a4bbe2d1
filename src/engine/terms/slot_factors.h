#pragma once

#include <vector>

#include "engine/terms/term_store.h"

namespace paulimesh {

// One factor for each slot of a store, for a scaling pass with more distinct factors than a FactorDictionary holds.
class SlotFactors {
 public:
  // Makes room for the blocks that `store` has gained. Throws LimitExceeded.
  void add_blocks(const TermStore& store, MemoryBudget& budget) {
    for (; block_count_ < store.get_blocks().size(); ++block_count_) {
      const size_t segment = store.get_blocks()[block_count_] / TermStore::kSegmentSize;
      segments_.resize(std::max(segments_.size(), segment + 1));
      Buffer<double> factors(budget);
      factors.assign_zeros(kBlockSize);
      segments_[segment].push_back(std::move(factors));
    }
  }
  // Returns the factors of the slots of `block`. That of a slot with kNoFactorCode is finite, but not valid.
  [[nodiscard]] double* get_factors(TermId block) const {
    return segments_[block / TermStore::kSegmentSize][block % TermStore::kSegmentSize / kBlockSize].data();
  }

 private:
  std::vector<std::vector<Buffer<double>>> segments_;
  size_t block_count_ = 0;
};

}  // namespace paulimesh
