#include "engine/rounds/candidate_list.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

constexpr size_t kMinBlocksPerSlice = 16;
// More slices than threads bound the scratch memory of group_terms, but each lane has to visit every slice.
constexpr size_t kPreferredBlocksPerSlice = 2048;
constexpr size_t kMaxSlicesPerThread = 4;
constexpr size_t kMinSliceLimit = 32;
constexpr size_t kBlocksPerRun = 4;

}  // namespace

uint64_t CandidateList::select_terms(WorkerOperator& state, double threshold) {
  const TermStore& store = state.table->get_store();
  const std::vector<TermId>& blocks = store.get_blocks();
  const uint8_t min_level = state.table->compute_level(threshold);
  slice_count_ = std::max(std::min<size_t>(blocks.size() / kMinBlocksPerSlice, state.pool.get_thread_count()),
                          std::min(blocks.size() / kPreferredBlocksPerSlice + 1,
                                   std::max(kMaxSlicesPerThread * state.pool.get_thread_count(), kMinSliceLimit)));
  while (slices_.size() < slice_count_) slices_.emplace_back(budget_);
  state.pool.run_tasks(slice_count_, [&](size_t slice_index, uint32_t) {
    Buffer<TermId>& ids = slices_[slice_index].ids;
    ids.clear();
    for (size_t first = slice_index * kBlocksPerRun; first < blocks.size(); first += slice_count_ * kBlocksPerRun) {
      for (size_t index = first; index < std::min(first + kBlocksPerRun, blocks.size()); ++index) {
        const uint8_t* later_levels =
            store.get_level(blocks[std::min(index + slice_count_ * kBlocksPerRun, blocks.size() - 1)]);
        for (size_t offset = 0; offset < kBlockSize; offset += kCacheLineBytes)
          __builtin_prefetch(later_levels + offset);
        state.kernels->select_terms(store, blocks[index], min_level, ids);
      }
    }
  });
  uint64_t count = 0;
  for (size_t index = 0; index < slice_count_; ++index) count += slices_[index].ids.size();
  return count;
}

void CandidateList::group_terms(WorkerOperator& state, const LaneOrder& order, uint32_t lane_count) {
  const auto group_slice = [&](size_t slice_index, uint32_t thread_index) {
    Slice& slice = slices_[slice_index];
    size_t count = slice.ids.size();
    uint32_t* offsets = slice.lane_offsets.reset_size(lane_count + 2);
    std::fill_n(offsets, lane_count + 2, 0);
    if (lane_count == 1 && !order.classes.lists_gates) {
      offsets[1] = slice.max_lane_size = static_cast<uint32_t>(count);
      return;
    }
    Workspace& workspace = state.workspaces[thread_index];
    uint16_t* lanes = workspace.small_values.reset_size(count);
    TermId* unsorted = workspace.target_ids.reset_size(count);
    count = state.kernels->classify_terms(order, slice.ids, unsorted, lanes, workspace);
    // A counting sort: offsets[lane + 1] starts at the lane's first position and ends at the next lane's.
    for (size_t index = 0; index < count; ++index) {
      lanes[index] = static_cast<uint16_t>(lanes[index] * lane_count >> 16);
      ++offsets[lanes[index] + 2];
    }
    slice.max_lane_size = *std::max_element(offsets, offsets + lane_count + 2);
    std::partial_sum(offsets, offsets + lane_count + 2, offsets);
    for (size_t index = 0; index < count; ++index) slice.ids[offsets[lanes[index] + 1]++] = unsorted[index];
  };
  if (lane_count > 1) return state.pool.run_tasks(slice_count_, group_slice);
  for (size_t index = 0; index < slice_count_; ++index) group_slice(index, 0);
}

uint64_t CandidateList::bound_lane_size() const {
  uint64_t bound = 0;
  for (size_t index = 0; index < slice_count_; ++index) bound += slices_[index].max_lane_size;
  return bound;
}

std::vector<uint64_t> CandidateList::count_lane_terms(uint32_t lane_count) const {
  std::vector<uint64_t> counts(lane_count);
  for (size_t index = 0; index < slice_count_; ++index) {
    const uint32_t* offsets = slices_[index].lane_offsets.data();
    for (size_t lane = 0; lane < lane_count; ++lane) counts[lane] += offsets[lane + 1] - offsets[lane];
  }
  return counts;
}

void CandidateList::gather_lane(uint32_t lane_index, uint32_t first_gate_index, Buffer<Activation>& activations) const {
  size_t count = 0;
  for (size_t index = 0; index < slice_count_; ++index) {
    const uint32_t* offsets = slices_[index].lane_offsets.data() + lane_index;
    __builtin_prefetch(slices_[index].ids.data() + offsets[0]);
    count += offsets[1] - offsets[0];
  }
  Activation* output = activations.reset_size(count);
  for (size_t index = 0; index < slice_count_; ++index) {
    const Slice& slice = slices_[index];
    const uint32_t* offsets = slice.lane_offsets.data() + lane_index;
    for (const TermId id : std::span(slice.ids.data() + offsets[0], offsets[1] - offsets[0]))
      *output++ = {id, first_gate_index};
  }
}

}  // namespace paulimesh
