#include "partition/partition_forming.h"

#include <algorithm>
#include <vector>

namespace paulimesh {
namespace {

// Relative to a label without a sampled term; those should spread over the partitions too.
constexpr uint64_t kTermWeight = 64;

}  // namespace

void form_partitions(PartitionMap& map, std::span<const uint16_t> owner_of_label, std::span<const LabeledTerm> terms,
                     std::span<const double> fractions) {
  const size_t spare_count =
      map.owner_of_partition.size() - std::ranges::count_if(fractions, [](double fraction) { return fraction > 0; });
  std::vector<size_t> first_partitions = {0};
  for (size_t rank = 0; rank < fractions.size(); ++rank) {
    const size_t first_partition = first_partitions.back();
    size_t partition_count = 0;
    if (fractions[rank] > 0) {
      partition_count = 1 + static_cast<size_t>(fractions[rank] * static_cast<double>(spare_count));
      // The partitions that rounding leaves over stay empty and go to the last worker.
      std::ranges::fill(std::span(map.owner_of_partition).subspan(first_partition), static_cast<uint16_t>(rank));
    }
    first_partitions.push_back(first_partition + partition_count);
  }

  std::vector<uint64_t> label_weights(kLabelCount, 1);
  for (const LabeledTerm& term : terms) label_weights[term.label] += kTermWeight;
  std::vector<uint64_t> total_weights(fractions.size());
  for (uint32_t label = 0; label < kLabelCount; ++label) total_weights[owner_of_label[label]] += label_weights[label];

  // A partition is a range of its worker's labels. Those share their high bits, so few branches leave it.
  std::vector<uint64_t> cumulative_weights(fractions.size());
  for (uint32_t label = 0; label < kLabelCount; ++label) {
    const uint16_t rank = owner_of_label[label];
    const size_t partition_count = first_partitions[rank + 1] - first_partitions[rank];
    map.partition_of_label[label] = static_cast<uint16_t>(
        first_partitions[rank] + cumulative_weights[rank] * partition_count / total_weights[rank]);
    cumulative_weights[rank] += label_weights[label];
  }
}

}  // namespace paulimesh
