#include "engine/orbit_rounds/neighborhood.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>
#include <numeric>

namespace paulimesh {
namespace {

using RankSet = boost::dynamic_bitset<>;

uint32_t compute_eccentricity(std::span<const RankSet> neighbors, size_t rank) {
  RankSet reached(neighbors.size());
  RankSet frontier = reached.set(rank);
  for (uint32_t distance = 0;; ++distance) {
    RankSet adjacent(neighbors.size());
    for (size_t other = frontier.find_first(); other != RankSet::npos; other = frontier.find_next(other))
      adjacent |= neighbors[other];
    frontier = adjacent - reached;
    if (frontier.none()) return distance;
    reached |= frontier;
  }
}

}  // namespace

Neighborhood find_neighborhood(const Ownership& ownership, std::span<const Label> gate_labels, uint32_t rank,
                               uint32_t worker_count) {
  std::vector<RankSet> neighbors(worker_count, RankSet(worker_count));
  for (uint32_t label = 0; label < kLabelCount; ++label) {
    RankSet& owners = neighbors[ownership.get_owner(label)];
    for (const Label gate_label : gate_labels) owners.test_set(ownership.get_owner(label ^ gate_label));
  }
  Neighborhood neighborhood{{}, {}, std::vector<uint16_t>(worker_count)};
  for (uint32_t label = 0; label < kLabelCount; ++label)
    neighborhood.remote_labels[label] = ownership.get_owner(label) != rank;
  for (uint32_t other = 0; other < worker_count; ++other) {
    neighbors[other].reset(other);
    neighborhood.diameter = std::max(neighborhood.diameter, compute_eccentricity(neighbors, other));
    neighborhood.max_peer_count = std::max<uint32_t>(neighborhood.max_peer_count, neighbors[other].count());
    neighborhood.peer_of_rank[other] = neighborhood.ranks.size();
    if (neighbors[rank][other]) neighborhood.ranks.push_back(other);
  }
  return neighborhood;
}

Neighborhood make_complete_neighborhood(uint32_t worker_count) {
  std::vector<uint16_t> ranks(worker_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  return {std::bitset<kLabelCount>().set(), ranks, ranks, 1, worker_count};
}

}  // namespace paulimesh
