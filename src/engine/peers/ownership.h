#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "engine/kernels/kernels.h"
#include "partition/partition_map.h"

namespace paulimesh {

std::string encode_partition_map(const PartitionMap& map);
// Throws std::runtime_error if `bytes` is not a map for `mode_count` modes.
PartitionMap decode_partition_map(std::string_view bytes, uint32_t mode_count);

// A partition map, with the tables that the kernels derive from it.
class Ownership {
 public:
  Ownership(PartitionMap map, const KeyFormat& format);

  [[nodiscard]] const PartitionMap& get_map() const { return map_; }
  [[nodiscard]] const LinearTable<Label>& get_labels() const { return labels_; }
  [[nodiscard]] uint32_t get_owner(Label label) const { return owner_of_label_[label]; }

  // Returns whether a gate with `gate_label` maps any label to another worker.
  bool is_crossing(Label gate_label);
  // Returns nothing if none of `gates` maps any label to another worker.
  std::optional<RoundRouting> route_gates(const RoundTable& round, GateRange gates, uint32_t rank,
                                          uint32_t worker_count);

 private:
  const std::vector<Label>& get_owned_labels(uint32_t rank);
  // Returns the other owners of the labels to which the gate maps those of `rank`. The relation is symmetric.
  const std::vector<uint16_t>& get_neighbors(Label gate_label, uint32_t rank, uint32_t worker_count);

  PartitionMap map_;
  LinearTable<Label> labels_;
  std::vector<uint16_t> owner_of_label_;
  std::vector<std::optional<bool>> is_crossing_;  // By gate label, computed on demand.
  std::map<std::pair<Label, uint32_t>, std::vector<uint16_t>> neighbors_;
  std::map<uint32_t, std::vector<Label>> owned_labels_;  // By rank, computed on demand.
};

}  // namespace paulimesh
