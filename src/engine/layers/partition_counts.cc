#include "engine/layers/partition_counts.h"

#include <algorithm>
#include <array>
#include <functional>

#include "partition/planner.h"

namespace paulimesh::layers {

std::vector<uint64_t> count_partition_terms(const LayerContext& context, uint32_t partition_count) {
  const SlotStore& store = *context.store;
  const PartitionMap map = make_random_map(context.get_mode_count(), partition_count, std::array{1.0});
  matrix::PerThread<ModeList> thread_modes(context.pool, context.get_mode_count());
  matrix::PerThread<std::vector<uint64_t>> thread_counts(context.pool, partition_count);
  visit_terms(context, store, [&](Slot slot, Value /*value*/, uint32_t thread_index) {
    const auto label =
        map.get_label(store.get_packer().unpack_modes(store.get_key(slot), thread_modes[thread_index].data()));
    thread_counts[thread_index][map.partition_of_label[label]] +=
        store.get_orbit_sizes().get_size(store.get_block(slot).orbit_code);
  });
  std::vector<uint64_t> counts(partition_count);
  for (size_t thread = 0; thread < thread_counts.size(); ++thread)
    std::ranges::transform(counts, thread_counts[thread], counts.begin(), std::plus());
  context.workers.sum_words(counts);
  return counts;
}

}  // namespace paulimesh::layers
