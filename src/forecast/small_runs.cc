#include "forecast/small_runs.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {
namespace {

constexpr double kMaxSmallTermRatio = 1.0 / 32;

bool is_small_sample(const SampleSizes::value_type& sample) { return sample.second.term_ratio <= kMaxSmallTermRatio; }

bool is_small_run(const SampleSizes& samples, size_t index, uint32_t point_count, bool are_most_samples_small) {
  const auto next = samples.lower_bound(index);
  if (next != samples.end() && next->first == index) return is_small_sample(*next);
  size_t small_neighbor_count = 0;
  for (const auto neighbor : {next == samples.begin() ? samples.end() : std::prev(next), next}) {
    if (neighbor == samples.end()) continue;
    if (is_small_sample(*neighbor)) {
      ++small_neighbor_count;
    } else if (neighbor->first / point_count == index / point_count) {
      return false;
    }
  }
  return small_neighbor_count == 2 || are_most_samples_small;
}

}  // namespace

SmallRuns find_small_runs(const SampleSizes& samples, uint32_t observable_count, uint32_t point_count) {
  SmallRuns runs;
  size_t small_count = 0;
  for (const auto& sample : samples) {
    if (!is_small_sample(sample)) continue;
    ++small_count;
    runs.max_size = {std::max(runs.max_size.term_ratio, sample.second.term_ratio),
                     std::max(runs.max_size.work_ratio, sample.second.work_ratio)};
  }
  for (uint32_t index = 0; small_count > 0 && index < observable_count * point_count; ++index) {
    if (!is_small_run(samples, index, point_count, 2 * small_count > samples.size())) continue;
    if (runs.ranges.empty() || runs.ranges.back().second != index) runs.ranges.emplace_back(index, index);
    ++runs.ranges.back().second;
  }
  return runs;
}

}  // namespace paulimesh
