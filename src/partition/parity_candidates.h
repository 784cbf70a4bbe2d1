#pragma once

#include <span>
#include <vector>

#include "partition/bit_set.h"
#include "partition/traffic_model.h"

namespace paulimesh {

// Returns distinct sets of modes whose parity few gates change, and a few pseudorandom sets.
// `occupations` holds the number of sampled terms that contain each mode; at least one is positive.
std::vector<BitSet> list_parity_candidates(const TrafficModel& model, std::span<const double> occupations);

}  // namespace paulimesh
