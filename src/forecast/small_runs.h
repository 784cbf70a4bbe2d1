#pragma once

// Which runs of a job are far smaller than its largest, to judge by a sample of them.

#include <cstdint>
#include <utility>
#include <vector>

#include "forecast/pilot_series.h"

namespace paulimesh {

struct SmallRuns {
  std::vector<std::pair<uint32_t, uint32_t>> ranges;  // As JobForecast::small_ranges.
  SampleSize max_size{0, 0};                          // Of the sampled ones.
};

// A run that is not sampled is small if the samples before and after it are. Otherwise it is small if most samples are,
// unless an adjacent one is a large point of the same observable.
SmallRuns find_small_runs(const SampleSizes& samples, uint32_t observable_count, uint32_t point_count);

}  // namespace paulimesh
