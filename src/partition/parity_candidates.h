#pragma once

#include <vector>

#include "partition/bit_set.h"
#include "partition/traffic_model.h"

namespace paulimesh {

// Returns distinct sets of modes whose parity few gates change, and a few pseudorandom sets.
std::vector<BitSet> list_parity_candidates(const TrafficModel& model);

}  // namespace paulimesh
