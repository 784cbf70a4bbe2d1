#include "engine/rounds/wave_planner.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

// Larger than a local lane, because each lane adds a section to every message.
constexpr uint64_t kCrossingLaneSize = 4096;
// The load of a lane is its size in these parts of a wave.
constexpr uint64_t kWaveLoad = 1 << 20;
// Wave sizes follow the measured memory after this many waves for each runner.
constexpr uint64_t kMaxWavesPerRunner = 8;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

uint64_t take_last_word(std::vector<uint64_t>& words) {
  const uint64_t word = words.back();
  words.pop_back();
  return word;
}

}  // namespace

WavePlanner::WavePlanner(WorkerGroup& workers, const LaneBudget& lane_budget, const CrossingHistogram& histogram,
                         uint32_t thread_count)
    : workers_(workers), lane_budget_(lane_budget) {
  const uint64_t candidate_count = std::accumulate(histogram.counts.begin(), histogram.counts.end(), uint64_t{0});
  const uint64_t wave_size = lane_budget.get_wave_size();
  const uint64_t lane_size = choose_lane_size(std::min(candidate_count, wave_size), kCrossingLaneSize, thread_count);
  std::vector<uint64_t> demands(histogram.counts.begin(), histogram.counts.end());
  for (uint64_t& count : demands) count = divide_rounding_up(count, lane_size);
  demands.push_back(histogram.max_crossing_count);
  demands.push_back(divide_rounding_up(candidate_count, wave_size));
  workers.maximize_words(demands);
  wave_count_ = take_last_word(demands);
  const auto max_crossing_count = static_cast<uint32_t>(take_last_word(demands));

  constexpr uint64_t kMaxDemand = CandidateList::kMaxLaneCount - kCrossingBinCount;
  const uint64_t divisor = std::accumulate(demands.begin(), demands.end(), uint64_t{0}) / kMaxDemand + 1;
  // The waves with the most exchanges start first, so that shorter ones can fill their waits.
  for (uint32_t bin = kCrossingBinCount; bin-- > 0;) {
    layout_[bin] = {static_cast<uint32_t>(crossing_counts_.size()),
                    static_cast<uint32_t>(divide_rounding_up(demands[bin], divisor))};
    crossing_counts_.insert(crossing_counts_.end(), layout_[bin].lane_count,
                            bin == kCrossingBinCount - 1 ? max_crossing_count : bin);
  }
}

std::optional<std::vector<Wave>> WavePlanner::plan_waves(std::span<const uint64_t> lane_sizes, bool requests_split) {
  std::vector<Wave> waves;
  if (wave_count_ <= kConcurrentWaveCount) {
    while (!is_finished()) {
      waves.push_back(take_wave(lane_sizes, divide_rounding_up(lane_sizes.size() - next_lane_, wave_count_--)));
    }
    return waves;
  }

  const uint64_t wave_size = lane_budget_.get_wave_size();
  const uint64_t max_wave_count = kMaxWavesPerRunner * kConcurrentWaveCount;
  std::vector<uint64_t> loads;
  for (const uint64_t size : lane_sizes.subspan(next_lane_)) loads.push_back(size * kWaveLoad / wave_size);
  // The maximum of this difference gives the smallest safe count of any worker.
  loads.push_back(max_wave_count - std::min(lane_budget_.get_safe_wave_count(), max_wave_count));
  loads.push_back(requests_split && next_lane_ == 0 ? 1 : 0);
  workers_.maximize_words(loads);
  if (take_last_word(loads) != 0) return std::nullopt;
  const uint64_t wave_count = max_wave_count - take_last_word(loads);
  for (size_t first = 0, end = 0; first < loads.size() && waves.size() < wave_count; first = end) {
    uint64_t load = loads[end++];
    while (end < loads.size() && (load += loads[end]) <= kWaveLoad) ++end;
    waves.push_back(take_wave(lane_sizes, end - first));
  }
  return waves;
}

Wave WavePlanner::take_wave(std::span<const uint64_t> lane_sizes, size_t lane_count) {
  const std::span<const uint64_t> sizes = lane_sizes.subspan(next_lane_, lane_count);
  const Wave wave{next_lane_, std::span(crossing_counts_).subspan(next_lane_, lane_count),
                  std::accumulate(sizes.begin(), sizes.end(), uint64_t{0})};
  next_lane_ += static_cast<uint32_t>(lane_count);
  return wave;
}

}  // namespace paulimesh
