#pragma once

#include <random>
#include <set>
#include <span>
#include <vector>

#include "partition/bit_set.h"
#include "partition/traffic_model.h"

namespace paulimesh {

// Returns the sets of modes to restrict to regions. Only gates on the boundary change a restricted conserved parity.
// `occupations` has a weight for each mode, of which one is positive.
std::set<BitSet> list_patterns(const TrafficModel& model, std::span<const double> occupations);

// A region holds the modes that are closer to one mode than to a nearby one. On a grid, those are half-planes.
std::set<BitSet> list_regions(const TrafficModel& model, std::span<const double> occupations, size_t attempt_count,
                              std::mt19937_64& random);

// Returns distinct sets of modes whose parity few gates change, and a few pseudorandom sets.
std::vector<BitSet> list_parity_candidates(const TrafficModel& model);

}  // namespace paulimesh
