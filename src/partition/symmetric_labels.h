#pragma once

#include <span>
#include <vector>

#include "partition/partition_map.h"
#include "partition/traffic_model.h"

namespace paulimesh {

// Like select_mode_labels, but modes that `symmetry` maps to each other get one label. All strings of an orbit then
// have the same label, so a branch does not cross workers merely because its representative is another image.
std::vector<Label> select_symmetric_labels(const SymmetryGroup& symmetry, const TrafficModel& model,
                                           std::span<const CompiledTerm> terms, std::span<const Label> current_labels,
                                           double bit_cost);

}  // namespace paulimesh
