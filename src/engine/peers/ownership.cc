#include "engine/peers/ownership.h"

#include <algorithm>

#include "base/bytes.h"

namespace paulimesh {

std::string encode_partition_map(const PartitionMap& map) {
  std::string bytes;
  append_array(bytes, map.mode_labels);
  append_array(bytes, map.partition_of_label);
  append_array(bytes, map.owner_of_partition);
  return bytes;
}

PartitionMap decode_partition_map(std::string_view bytes, uint32_t mode_count) {
  ByteReader reader(bytes);
  PartitionMap map{reader.read_array<Label>(), reader.read_array<uint16_t>(), reader.read_array<uint16_t>()};
  if (map.mode_labels.size() != mode_count || map.partition_of_label.size() != kLabelCount ||
      *std::max_element(map.partition_of_label.begin(), map.partition_of_label.end()) >=
          map.owner_of_partition.size()) {
    throw std::runtime_error("a partition map does not match the job");
  }
  return map;
}

Ownership::Ownership(PartitionMap map, const KeyFormat& format)
    : map_(std::move(map)), labels_(format, map_.mode_labels), owner_of_label_(kLabelCount), is_crossing_(kLabelCount) {
  for (uint32_t label = 0; label < kLabelCount; ++label) owner_of_label_[label] = map_.get_owner(label);
}

bool Ownership::is_crossing(Label gate_label) {
  std::optional<bool>& result = is_crossing_[gate_label];
  if (!result) {
    result = false;
    for (uint32_t label = 0; label < kLabelCount && !*result; ++label) {
      result = owner_of_label_[label] != owner_of_label_[label ^ gate_label];
    }
  }
  return *result;
}

const std::vector<Label>& Ownership::get_owned_labels(uint32_t rank) {
  const auto [entry, is_new] = owned_labels_.try_emplace(rank);
  for (uint32_t label = 0; is_new && label < kLabelCount; ++label) {
    if (owner_of_label_[label] == rank) entry->second.push_back(static_cast<Label>(label));
  }
  return entry->second;
}

const std::vector<uint16_t>& Ownership::get_neighbors(Label gate_label, uint32_t rank, uint32_t worker_count) {
  const auto [entry, is_new] = neighbors_.try_emplace({gate_label, rank});
  if (!is_new) return entry->second;
  std::vector<bool> is_known(worker_count);
  is_known[rank] = true;
  std::vector<uint16_t>& neighbors = entry->second;
  for (const Label label : get_owned_labels(rank)) {
    if (neighbors.size() + 1 == worker_count) break;
    const uint16_t owner = owner_of_label_[label ^ gate_label];
    if (is_known[owner]) continue;
    is_known[owner] = true;
    neighbors.push_back(owner);
  }
  return neighbors;
}

std::optional<RoundRouting> Ownership::route_gates(const RoundTable& round, GateRange gates, uint32_t rank,
                                                   uint32_t worker_count) {
  RoundRouting routing{rank, worker_count, &labels_, owner_of_label_.data(), {}, {}, std::vector<bool>(worker_count)};
  bool has_crossing_gate = false;
  for (size_t index = 0; index < round.gates.size(); ++index) {
    const Label label = routing.gate_labels.emplace_back(map_.get_label(round.gates[index].source->generator));
    if (index < gates.begin || index >= gates.end || !is_crossing(label)) continue;
    routing.crossing_gates[index / 64] |= uint64_t{1} << (index % 64);
    for (const uint16_t neighbor : get_neighbors(label, rank, worker_count)) routing.neighbors[neighbor] = true;
    has_crossing_gate = true;
  }
  return has_crossing_gate ? std::optional(std::move(routing)) : std::nullopt;
}

}  // namespace paulimesh
