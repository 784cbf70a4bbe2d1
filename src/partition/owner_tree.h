#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "partition/partition_map.h"
#include "partition/traffic_model.h"

namespace paulimesh {

// Moving a fraction of the terms is taken to cost as much as this times that fraction of the branches crossing.
inline constexpr double kMovementCost = 0.2;

struct LabeledTerm {
  Label label = 0;
  uint16_t current_owner = 0;
};

// Returns the owner of each of the kLabelCount labels, from a decision tree that tests single label bits.
// `fractions` are the workers' shares and sum to 1. `terms` is not empty. Only `map.mode_labels` is read.
std::vector<uint16_t> assign_labels(const TrafficModel& model, const PartitionMap& map, std::vector<LabeledTerm> terms,
                                    std::span<const double> fractions);

}  // namespace paulimesh
