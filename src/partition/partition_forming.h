#pragma once

#include <cstdint>
#include <span>

#include "partition/owner_tree.h"
#include "partition/partition_map.h"

namespace paulimesh {

// Sets the partitions and their owners in `map` so that each label belongs to `owner_of_label`, and the partitions of a
// worker hold about equally many of `terms`. The map has at least one partition for each positive entry of `fractions`.
void form_partitions(PartitionMap& map, std::span<const uint16_t> owner_of_label, std::span<const LabeledTerm> terms,
                     std::span<const double> fractions);

}  // namespace paulimesh
