#include "partition/planner.h"

namespace paulimesh {

PartitionMap plan_partition_map(const Program& /*program*/, size_t /*step_index*/, const OperatorSample& sample,
                                const PartitionMap& current, std::span<const double> shares) {
  PartitionMap map = current;
  std::vector<uint64_t> term_counts(map.owner_of_partition.size());
  for (const CompiledTerm& term : sample.terms) ++term_counts[map.partition_of_label[map.get_label(term.modes)]];
  assign_partitions(map, term_counts, shares);
  return map;
}

}  // namespace paulimesh
