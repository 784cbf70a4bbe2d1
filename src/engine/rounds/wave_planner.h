#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/distributed/worker_group.h"
#include "engine/rounds/wave_runner.h"

namespace paulimesh {

// Divides the candidates of a crossing round into lanes and waves that are the same on all workers.
//
// A lane holds classes with one number of crossing gates, so a wave takes only as many exchanges as its own lanes need,
// and every worker knows that number in advance.
class WavePlanner {
 public:
  // Collective.
  WavePlanner(WorkerGroup& workers, const LaneBudget& lane_budget, const CrossingHistogram& histogram,
              uint32_t thread_count);

  [[nodiscard]] const LaneLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool is_finished() const { return next_lane_ == crossing_counts_.size(); }
  // Collective. Returns the next waves, which refer to this object, or nothing if any worker passes `requests_split`
  // and the lanes do not all fit the memory at once. `lane_sizes` has this worker's candidate count for every lane.
  std::optional<std::vector<Wave>> plan_waves(std::span<const uint64_t> lane_sizes, bool requests_split);

 private:
  Wave take_wave(std::span<const uint64_t> lane_sizes, size_t lane_count);

  WorkerGroup& workers_;
  const LaneBudget& lane_budget_;
  LaneLayout layout_;
  std::vector<uint32_t> crossing_counts_;  // By lane.
  uint64_t wave_count_ = 0;                // For the worker that needs most, if its lanes are equal.
  uint32_t next_lane_ = 0;
};

}  // namespace paulimesh
