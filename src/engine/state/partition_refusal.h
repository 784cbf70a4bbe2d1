#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "engine/state/run_result.h"

namespace paulimesh {

// Describes the refusal of the step after `layer`, for the partition with the largest of `required_counts`.
// `term_counts` are those before the step.
inline CapacityError make_partition_refusal(uint64_t step_index, uint64_t layer, std::span<const uint64_t> term_counts,
                                            std::span<const uint64_t> required_counts, uint64_t capacity) {
  const auto partition = static_cast<uint32_t>(std::ranges::max_element(required_counts) - required_counts.begin());
  return {
      CapacityKind::kPartitionCapacity,
      fmt::format("the step after layer {} would grow partition {} from {} to {} terms, and partition_capacity is {}",
                  layer, partition, term_counts[partition], required_counts[partition], capacity),
      step_index,
      layer,
      partition,
      term_counts[partition],
      required_counts[partition],
      capacity};
}

}  // namespace paulimesh
