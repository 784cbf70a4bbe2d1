#include "engine/groups/coset_hash.h"

#include <algorithm>
#include <iterator>
#include <numeric>

namespace paulimesh {
namespace {

// Changes the linear function `values` so that it is 0 for each generator of `rounds`. Gaussian elimination replaces
// the values of the modes that come last in `order`.
template <typename Value>
void eliminate_generators(std::span<const RoundTable> rounds, std::span<const Mode> order, std::span<Value> values) {
  ModeList position_of_mode(order.size());
  for (size_t position = 0; position < order.size(); ++position)
    position_of_mode[order[position]] = static_cast<Mode>(position);
  std::vector<ModeList> row_of_pivot(order.size());
  ModeList row;
  ModeList reduced;
  for (const RoundTable& round : rounds) {
    for (const GateTable& gate : round.gates) {
      row.clear();
      for (const Mode mode : gate.source->generator) row.push_back(position_of_mode[mode]);
      std::ranges::sort(row);
      while (!row.empty() && !row_of_pivot[row.back()].empty()) {
        reduced.clear();
        std::ranges::set_symmetric_difference(row, row_of_pivot[row.back()], std::back_inserter(reduced));
        row.swap(reduced);
      }
      if (!row.empty()) row_of_pivot[row.back()] = row;
    }
  }
  for (size_t pivot = 0; pivot < order.size(); ++pivot) {
    Value sum = 0;
    for (const Mode position : row_of_pivot[pivot]) sum ^= values[order[position]];
    values[order[pivot]] ^= sum;
  }
}

}  // namespace

CosetHash::CosetHash(std::span<const RoundTable> rounds, uint32_t mode_count, const PartitionMap* map) {
  // These hashes determine the frames, so they belong to kArithmeticVersion.
  for (uint64_t mode = 0; mode < mode_count; ++mode) hashes_.push_back(mix_bits(~mode) << kLabelBitCount);
  ModeList order(mode_count);
  std::iota(order.begin(), order.end(), 0);
  eliminate_generators<uint64_t>(rounds, order, hashes_);
  for (uint64_t variant = 0; map != nullptr && variant < kVariantCount; ++variant) {
    for (uint32_t position = 1; position < mode_count; ++position)
      std::swap(order[position], order[mix_bits(variant << 32 | position) % (position + 1)]);
    labels_.insert(labels_.end(), map->mode_labels.begin(), map->mode_labels.end());
    eliminate_generators(rounds, order, std::span(labels_).last(mode_count));
  }
}

std::vector<uint16_t> CosetHash::list_short_hashes() const {
  std::vector<uint16_t> short_hashes(hashes_.size());
  std::ranges::transform(hashes_, short_hashes.begin(), [](uint64_t hash) { return hash >> 48; });
  return short_hashes;
}

}  // namespace paulimesh
