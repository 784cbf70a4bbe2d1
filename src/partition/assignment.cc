#include <algorithm>
#include <map>
#include <numeric>
#include <queue>
#include <random>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "partition/planner.h"
#include "partition/shares.h"

namespace paulimesh {
namespace {

// Gives each of `partitions`, in order, to the worker with the largest deficit, and updates `deficits`.
void fill_deficits(PartitionMap& map, std::span<const uint32_t> partitions, std::span<const double> weights,
                   std::span<const double> fractions, std::vector<double>& deficits) {
  std::priority_queue<std::pair<double, uint32_t>> workers;
  for (uint32_t rank = 0; rank < fractions.size(); ++rank) {
    if (fractions[rank] > 0) workers.emplace(deficits[rank], rank);
  }
  for (const uint32_t partition : partitions) {
    const uint32_t rank = workers.top().second;
    workers.pop();
    map.owner_of_partition[partition] = static_cast<uint16_t>(rank);
    deficits[rank] -= weights[partition];
    workers.emplace(deficits[rank], rank);
  }
}

}  // namespace

PartitionMap make_random_map(uint32_t mode_count, uint32_t partition_count, std::span<const double> shares) {
  if (partition_count == 0 || partition_count > kLabelCount) {
    throw std::invalid_argument(
        fmt::format("partition_count must be between 1 and {}, but is {}", kLabelCount, partition_count));
  }
  // Only the generator's raw output is specified by the standard; its distributions are not.
  std::mt19937_64 random(mode_count);
  PartitionMap map;
  map.mode_labels.resize(mode_count);
  for (Label& label : map.mode_labels) label = static_cast<Label>(random());

  map.partition_of_label.resize(kLabelCount);
  for (uint32_t label = 0; label < kLabelCount; ++label) {
    map.partition_of_label[label] = static_cast<uint16_t>(mix_label(label) * partition_count / kLabelCount);
  }

  map.owner_of_partition.assign(partition_count, UINT16_MAX);
  assign_partitions(map, std::vector<uint64_t>(partition_count, 1), shares);
  return map;
}

void locate_owners(PartitionMap& map, const OperatorSample& sample) {
  std::map<uint16_t, std::map<uint16_t, double>> weights;  // By owner and by the rank that stores the terms.
  sample.visit_terms([&](const OperatorSample::Term& term, std::span<const Mode> modes) {
    weights[map.get_owner(map.get_label(modes))][term.rank] += term.weight;
  });
  for (uint16_t& owner : map.owner_of_partition) {
    if (const auto entry = weights.find(owner); entry != weights.end())
      owner = std::ranges::max_element(entry->second, {}, [](const auto& weight) { return weight.second; })->first;
  }
}

void assign_partitions(PartitionMap& map, std::span<const uint64_t> partition_term_counts,
                       std::span<const double> shares) {
  const size_t partition_count = map.owner_of_partition.size();
  if (partition_term_counts.size() != partition_count) {
    throw std::invalid_argument(fmt::format("partition_term_counts has {} entries, but the map has {} partitions",
                                            partition_term_counts.size(), partition_count));
  }
  const std::vector<double> fractions = normalize_shares(shares);

  // Empty partitions may fill later, so each weighs a little and they spread too.
  std::vector<double> weights(partition_term_counts.begin(), partition_term_counts.end());
  const double term_count = std::accumulate(weights.begin(), weights.end(), 0.0);
  const double empty_weight = std::max(1.0, 0.01 * term_count) / static_cast<double>(partition_count);
  for (double& weight : weights) weight += empty_weight;
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);

  std::vector<uint32_t> heaviest_first(partition_count);
  std::iota(heaviest_first.begin(), heaviest_first.end(), 0);
  std::ranges::stable_sort(heaviest_first, std::greater<>(), [&](uint32_t partition) { return weights[partition]; });

  std::vector<double> deficits(fractions.size());
  std::ranges::transform(fractions, deficits.begin(), [&](double fraction) { return fraction * total_weight; });
  std::vector<uint32_t> unowned;
  for (const uint32_t partition : heaviest_first) {
    const uint32_t owner = map.owner_of_partition[partition];
    if (owner < fractions.size() && fractions[owner] > 0) {
      deficits[owner] -= weights[partition];
    } else {
      unowned.push_back(partition);
    }
  }
  fill_deficits(map, unowned, weights, fractions, deficits);

  std::vector<uint32_t> released;
  for (const uint32_t partition : heaviest_first) {
    double& deficit = deficits[map.owner_of_partition[partition]];
    if (deficit + weights[partition] > 0) continue;
    deficit += weights[partition];
    released.push_back(partition);
  }
  fill_deficits(map, released, weights, fractions, deficits);
}

}  // namespace paulimesh
