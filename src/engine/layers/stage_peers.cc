#include "engine/layers/stage_peers.h"

#include <algorithm>
#include <span>

namespace paulimesh::layers {

// Paths connect the labels that differ by a sum of the gates' labels. The symmetry group preserves the set of gates and
// the owner of each label, so the images of a path connect the same workers.
std::vector<bool> find_group_peers(const LayerContext& context, const GroupTable& group) {
  std::vector<bool> is_peer(context.workers.get_size());
  if (!context.map) return is_peer;
  std::vector<matrix::Label> basis;
  const auto reduce_label = [&](matrix::Label label) {
    for (const matrix::Label element : basis) label = std::min(label, label ^ element);
    return label;
  };
  for (const GroupTable::LayerTable& layer : group.get_layers()) {
    for (const matrix::Label label : layer.labels) {
      if (const matrix::Label element = reduce_label(label); element != 0) basis.push_back(element);
    }
  }
  const std::vector<matrix::TermMap::CellRange>& ranges = context.map->get_label_ranges();
  const auto get_owners = [&](matrix::Label label) {
    return std::span(context.map->get_cell_owners())
        .subspan(ranges[label].first_cell, size_t{1} << ranges[label].hash_bit_count);
  };
  std::vector<bool> is_reached(ranges.size());  // By reduced label.
  for (matrix::Label label = 0; label < ranges.size(); ++label) {
    if (std::ranges::count(get_owners(label), context.workers.get_rank()) != 0) is_reached[reduce_label(label)] = true;
  }
  for (matrix::Label label = 0; label < ranges.size(); ++label) {
    if (!is_reached[reduce_label(label)]) continue;
    for (const uint16_t owner : get_owners(label)) is_peer[owner] = true;
  }
  return is_peer;
}

}  // namespace paulimesh::layers
