#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "engine/operator/worker_operator.h"

namespace paulimesh {

// Bin k has the candidates with k crossing gates. The last bin also has those with more.
inline constexpr uint32_t kCrossingBinCount = 32;

struct CrossingHistogram {
  std::array<uint64_t, kCrossingBinCount> counts{};
  uint32_t max_crossing_count = 0;
};

struct TermBatchRange {
  uint32_t first_term_batch = 0;
  uint32_t term_batch_count = 0;
};
using TermBatchLayout = std::array<TermBatchRange, kCrossingBinCount>;  // The term batches of each bin.

// Returns at most `max_term_batch_size`, and less if `candidate_count` would leave threads without term batches.
uint64_t choose_term_batch_size(uint64_t candidate_count, uint64_t max_term_batch_size, uint64_t thread_count);

// The terms whose magnitude bucket shows that they may branch in a round, grouped into term batches by the hash of
// their component.
class CandidateList {
 public:
  static constexpr uint32_t kMaxTermBatchCount = UINT16_MAX;

  explicit CandidateList(MemoryBudget& budget) : budget_(budget) {}

  // Selects the terms whose stored magnitude may exceed `threshold`, and returns their number.
  uint64_t select_terms(WorkerOperator& state, double threshold);
  // These two also discard the candidates that `components` shows to commute with all gates.
  void group_local_terms(WorkerOperator& state, const RoundContext& context, const ComponentHash& components,
                         uint32_t term_batch_count);
  CrossingHistogram classify_crossing_terms(WorkerOperator& state, const RoundContext& context,
                                            const ComponentHash& components);
  // Follows classify_crossing_terms. Each bin with a candidate has a term batch in `layout`.
  void group_crossing_terms(WorkerOperator& state, const TermBatchLayout& layout);
  // A quick upper bound on the results of count_term_batch_terms.
  [[nodiscard]] uint64_t bound_term_batch_size() const;
  [[nodiscard]] std::vector<uint64_t> count_term_batch_terms() const;
  // Starts `term_batch`, which has no active term, with the terms of one term batch as its activations.
  void load_term_batch(uint32_t term_batch_index, uint32_t first_gate_index, TermBatch& term_batch) const;

 private:
  // The candidates of an interleaved subset of the blocks. Old blocks have most of the large terms.
  struct alignas(kCacheLineBytes) Slice {
    explicit Slice(MemoryBudget& budget)
        : ids(budget), hashes(budget), crossing_counts(budget), term_batch_offsets(budget) {}
    // Replaces `ids` with `unsorted_ids` in the order of their `term_batches`.
    void sort_terms(std::span<const TermId> unsorted_ids, const uint16_t* term_batches, uint32_t term_batch_count);

    Buffer<TermId> ids;
    Buffer<uint16_t> hashes;  // This and the next are used only in crossing rounds.
    Buffer<uint16_t> crossing_counts;
    Buffer<uint32_t> term_batch_offsets;
    uint32_t max_term_batch_size = 0;
  };

  MemoryBudget& budget_;
  std::deque<Slice> slices_;
  size_t slice_count_ = 0;
  uint32_t term_batch_count_ = 0;
};

}  // namespace paulimesh
