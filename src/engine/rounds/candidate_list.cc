#include "engine/rounds/candidate_list.h"

#include <algorithm>
#include <mutex>
#include <numeric>

namespace paulimesh {
namespace {

constexpr size_t kMinBlocksPerSlice = 16;
// More slices than threads bound the scratch memory of grouping, but each lane has to visit every slice.
constexpr size_t kPreferredBlocksPerSlice = 2048;
constexpr size_t kMaxSlicesPerThread = 4;
constexpr size_t kMinSliceLimit = 32;
constexpr size_t kBlocksPerRun = 4;
constexpr uint64_t kMinLaneSize = 128;
constexpr uint64_t kMinLanesPerThread = 4;

uint32_t get_bin(uint32_t crossing_count) { return std::min(crossing_count, kCrossingBinCount - 1); }

uint16_t get_lane(uint16_t hash, LaneRange range) {
  return static_cast<uint16_t>(range.first_lane + (hash * range.lane_count >> 16));
}

}  // namespace

uint64_t choose_lane_size(uint64_t candidate_count, uint64_t max_lane_size, uint64_t thread_count) {
  if (thread_count == 1) return std::clamp(candidate_count, kMinLaneSize, max_lane_size);
  return std::clamp(candidate_count / (kMinLanesPerThread * thread_count), kMinLaneSize, max_lane_size);
}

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

// A counting sort: offsets[lane + 1] starts at the lane's first position and ends at the next lane's.
void CandidateList::Slice::sort_terms(std::span<const TermId> unsorted_ids, const uint16_t* lanes,
                                      uint32_t lane_count) {
  uint32_t* offsets = lane_offsets.reset_size(lane_count + 2);
  std::fill_n(offsets, lane_count + 2, 0);
  for (size_t index = 0; index < unsorted_ids.size(); ++index) ++offsets[lanes[index] + 2];
  max_lane_size = *std::max_element(offsets, offsets + lane_count + 2);
  std::partial_sum(offsets, offsets + lane_count + 2, offsets);
  for (size_t index = 0; index < unsorted_ids.size(); ++index) ids[offsets[lanes[index] + 1]++] = unsorted_ids[index];
}

void CandidateList::group_local_terms(WorkerOperator& state, const RoundContext& context, const ClassFunction& classes,
                                      uint32_t lane_count) {
  lane_count_ = lane_count;
  const auto group_slice = [&](size_t slice_index, uint32_t thread_index) {
    Slice& slice = slices_[slice_index];
    if (lane_count == 1 && !classes.lists_gates) {
      uint32_t* offsets = slice.lane_offsets.reset_size(2);
      offsets[0] = 0;
      offsets[1] = slice.max_lane_size = static_cast<uint32_t>(slice.ids.size());
      return;
    }
    Workspace& workspace = state.workspaces[thread_index];
    uint16_t* lanes = workspace.small_values.reset_size(slice.ids.size());
    TermId* unsorted_ids = workspace.target_ids.reset_size(slice.ids.size());
    const size_t count =
        state.kernels->classify_terms(context, classes, slice.ids, {unsorted_ids, lanes, nullptr}, workspace);
    for (size_t index = 0; index < count; ++index) lanes[index] = get_lane(lanes[index], {0, lane_count});
    slice.sort_terms({unsorted_ids, count}, lanes, lane_count);
  };
  if (lane_count > 1) return state.pool.run_tasks(slice_count_, group_slice);
  for (size_t index = 0; index < slice_count_; ++index) group_slice(index, 0);
}

CrossingHistogram CandidateList::classify_crossing_terms(WorkerOperator& state, const RoundContext& context,
                                                         const ClassFunction& classes) {
  CrossingHistogram total;
  std::mutex mutex;
  state.pool.run_tasks(slice_count_, [&](size_t slice_index, uint32_t thread_index) {
    Slice& slice = slices_[slice_index];
    const ClassifiedTerms output{slice.ids.data(), slice.hashes.reset_size(slice.ids.size()),
                                 slice.crossing_counts.reset_size(slice.ids.size())};
    const size_t count =
        state.kernels->classify_terms(context, classes, slice.ids, output, state.workspaces[thread_index]);
    slice.ids.set_end(slice.ids.data() + count);
    CrossingHistogram histogram;
    for (const uint32_t crossing_count : std::span(output.crossing_counts, count)) {
      ++histogram.counts[get_bin(crossing_count)];
      histogram.max_crossing_count = std::max(histogram.max_crossing_count, crossing_count);
    }
    const std::scoped_lock lock(mutex);
    for (uint32_t bin = 0; bin < kCrossingBinCount; ++bin) total.counts[bin] += histogram.counts[bin];
    total.max_crossing_count = std::max(total.max_crossing_count, histogram.max_crossing_count);
  });
  return total;
}

void CandidateList::group_crossing_terms(WorkerOperator& state, const LaneLayout& layout) {
  lane_count_ = 0;
  for (const LaneRange& range : layout) lane_count_ += range.lane_count;
  state.pool.run_tasks(slice_count_, [&](size_t slice_index, uint32_t thread_index) {
    Slice& slice = slices_[slice_index];
    const size_t count = slice.ids.size();
    TermId* unsorted_ids = state.workspaces[thread_index].target_ids.reset_size(count);
    std::copy_n(slice.ids.data(), count, unsorted_ids);
    uint16_t* lanes = slice.hashes.data();
    for (size_t index = 0; index < count; ++index)
      lanes[index] = get_lane(lanes[index], layout[get_bin(slice.crossing_counts[index])]);
    slice.sort_terms({unsorted_ids, count}, lanes, lane_count_);
  });
}

uint64_t CandidateList::bound_lane_size() const {
  uint64_t bound = 0;
  for (size_t index = 0; index < slice_count_; ++index) bound += slices_[index].max_lane_size;
  return bound;
}

std::vector<uint64_t> CandidateList::count_lane_terms() const {
  std::vector<uint64_t> counts(lane_count_);
  for (size_t index = 0; index < slice_count_; ++index) {
    const uint32_t* offsets = slices_[index].lane_offsets.data();
    for (size_t lane = 0; lane < lane_count_; ++lane) counts[lane] += offsets[lane + 1] - offsets[lane];
  }
  return counts;
}

void CandidateList::load_lane(uint32_t lane_index, uint32_t first_gate_index, Lane& lane) const {
  lane.items.clear();
  lane.attenuation_changes.clear();
  size_t count = 0;
  for (size_t index = 0; index < slice_count_; ++index) {
    const uint32_t* offsets = slices_[index].lane_offsets.data() + lane_index;
    __builtin_prefetch(slices_[index].ids.data() + offsets[0]);
    count += offsets[1] - offsets[0];
  }
  Activation* output = lane.activations.reset_size(count);
  for (size_t index = 0; index < slice_count_; ++index) {
    const Slice& slice = slices_[index];
    const uint32_t* offsets = slice.lane_offsets.data() + lane_index;
    for (const TermId id : std::span(slice.ids.data() + offsets[0], offsets[1] - offsets[0]))
      *output++ = {id, first_gate_index};
  }
}

}  // namespace paulimesh
