#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "engine/worker_operator.h"

namespace paulimesh {

// Bin k has the candidates with k crossing gates. The last bin also has those with more.
inline constexpr uint32_t kCrossingBinCount = 32;

struct CrossingHistogram {
  std::array<uint64_t, kCrossingBinCount> counts{};
  uint32_t max_crossing_count = 0;
};

struct LaneRange {
  uint32_t first_lane = 0;
  uint32_t lane_count = 0;
};
using LaneLayout = std::array<LaneRange, kCrossingBinCount>;  // The lanes of each bin.

// Returns at most `max_lane_size`, and less if `candidate_count` would leave threads without lanes.
uint64_t choose_lane_size(uint64_t candidate_count, uint64_t max_lane_size, uint64_t thread_count);

// The terms whose level shows that they may branch in a round, grouped into lanes by the hash of their class.
class CandidateList {
 public:
  static constexpr uint32_t kMaxLaneCount = UINT16_MAX;

  explicit CandidateList(MemoryBudget& budget) : budget_(budget) {}

  // Selects the terms whose stored magnitude may exceed `threshold`, and returns their number.
  uint64_t select_terms(WorkerOperator& state, double threshold);
  // These two also discard the candidates that `classes` shows to commute with all gates.
  void group_local_terms(WorkerOperator& state, const RoundContext& context, const ClassFunction& classes,
                         uint32_t lane_count);
  CrossingHistogram classify_crossing_terms(WorkerOperator& state, const RoundContext& context,
                                            const ClassFunction& classes);
  // Follows classify_crossing_terms. Each bin with a candidate has a lane in `layout`.
  void group_crossing_terms(WorkerOperator& state, const LaneLayout& layout);
  // A quick upper bound on the results of count_lane_terms.
  [[nodiscard]] uint64_t bound_lane_size() const;
  [[nodiscard]] std::vector<uint64_t> count_lane_terms() const;
  // Starts `lane`, which has no active term, with the terms of one lane as its activations.
  void load_lane(uint32_t lane_index, uint32_t first_gate_index, Lane& lane) const;

 private:
  // The candidates of an interleaved subset of the blocks. Old blocks have most of the large terms.
  struct alignas(kCacheLineBytes) Slice {
    explicit Slice(MemoryBudget& budget) : ids(budget), hashes(budget), crossing_counts(budget), lane_offsets(budget) {}
    // Replaces `ids` with `unsorted_ids` in the order of their `lanes`.
    void sort_terms(std::span<const TermId> unsorted_ids, const uint16_t* lanes, uint32_t lane_count);

    Buffer<TermId> ids;
    Buffer<uint16_t> hashes;  // This and the next are used only in crossing rounds.
    Buffer<uint16_t> crossing_counts;
    Buffer<uint32_t> lane_offsets;
    uint32_t max_lane_size = 0;
  };

  MemoryBudget& budget_;
  std::deque<Slice> slices_;
  size_t slice_count_ = 0;
  uint32_t lane_count_ = 0;
};

}  // namespace paulimesh
