#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "engine/worker_operator.h"

namespace paulimesh {

// The terms whose level shows that they may branch in a round, grouped into lanes by the hash of their class.
class CandidateList {
 public:
  static constexpr uint32_t kMaxLaneCount = UINT16_MAX;

  explicit CandidateList(MemoryBudget& budget) : budget_(budget) {}

  // Selects the terms whose stored magnitude may exceed `threshold`, and returns their number.
  uint64_t select_terms(WorkerOperator& state, double threshold);
  // Also discards the candidates that the order's classes show to commute with all gates.
  void group_terms(WorkerOperator& state, const LaneOrder& order, uint32_t lane_count);
  // A quick upper bound on the results of count_lane_terms.
  [[nodiscard]] uint64_t bound_lane_size() const;
  [[nodiscard]] std::vector<uint64_t> count_lane_terms(uint32_t lane_count) const;
  // Replaces `activations` with the terms of one lane.
  void gather_lane(uint32_t lane_index, uint32_t first_gate_index, Buffer<Activation>& activations) const;

 private:
  // The candidates of an interleaved subset of the blocks. Old blocks have most of the large terms.
  struct alignas(kCacheLineBytes) Slice {
    explicit Slice(MemoryBudget& budget) : ids(budget), lane_offsets(budget) {}
    Buffer<TermId> ids;
    Buffer<uint32_t> lane_offsets;
    uint32_t max_lane_size = 0;
  };

  MemoryBudget& budget_;
  std::deque<Slice> slices_;
  size_t slice_count_ = 0;
};

}  // namespace paulimesh
