#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/peers/ownership.h"

namespace paulimesh {

// The workers to which the gates of a round group can map the strings of one worker. The relation is symmetric.
struct Neighborhood {
  // Whether a branch to a string with `label` is sent.
  [[nodiscard]] bool is_remote(Label label) const { return remote_labels[label]; }

  std::bitset<kLabelCount> remote_labels;
  std::vector<uint16_t> ranks;         // Ascending. An index into it is called a peer.
  std::vector<uint16_t> peer_of_rank;  // The number of peers with a lower rank.
  // These two describe the graph of all workers, so they are equal on all.
  uint32_t diameter = 0;  // The longest of the shortest paths between connected workers.
  uint32_t max_peer_count = 0;
};

Neighborhood find_neighborhood(const Ownership& ownership, std::span<const Label> gate_labels, uint32_t rank,
                               uint32_t worker_count);
// Every worker is a peer, of itself too, and every branch is sent.
Neighborhood make_complete_neighborhood(uint32_t worker_count);

}  // namespace paulimesh
