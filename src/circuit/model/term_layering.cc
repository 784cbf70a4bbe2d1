#include "circuit/model/term_layering.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

namespace paulimesh {
namespace {

// Indices of commuting strings.
using Group = std::vector<size_t>;

// Beyond this number of compared factors, groups are no longer merged. It bounds the time to seconds.
constexpr uint64_t kMaxComparisonCount = 2'000'000'000;

class GroupMerger {
 public:
  explicit GroupMerger(std::span<const SparsePauli> strings) : strings_(strings) {}

  // Adds `group` to the first of `layers` with which it commutes, and returns whether there is one.
  bool insert_group(const Group& group, std::vector<Group>& layers) {
    for (Group& layer : layers) {
      if (comparison_count_ > kMaxComparisonCount) break;
      if (!are_commuting(group, layer)) continue;
      layer.insert(layer.end(), group.begin(), group.end());
      return true;
    }
    return false;
  }

  std::vector<Group> merge_groups(const std::vector<Group>& groups) {
    std::vector<Group> layers;
    for (const Group& group : groups) {
      if (!insert_group(group, layers)) layers.push_back(group);
    }
    return layers;
  }

 private:
  // Recent strings are the most likely to overlap the group.
  bool are_commuting(const Group& group, const Group& layer) {
    for (auto member = layer.rbegin(); member != layer.rend(); ++member) {
      for (const size_t index : group) {
        if (are_anticommuting(strings_[index], strings_[*member])) return false;
      }
      if (comparison_count_ > kMaxComparisonCount) return false;
    }
    return true;
  }

  bool are_anticommuting(const SparsePauli& left, const SparsePauli& right) {
    ++comparison_count_;
    if (left.back().qubit < right.front().qubit || right.back().qubit < left.front().qubit) return false;
    comparison_count_ += left.size() + right.size();
    bool is_odd = false;
    auto position = right.begin();
    for (const PauliFactor& factor : left) {
      while (position != right.end() && position->qubit < factor.qubit) ++position;
      if (position == right.end()) break;
      is_odd ^= position->qubit == factor.qubit && position->pauli != factor.pauli;
    }
    return is_odd;
  }

  std::span<const SparsePauli> strings_;
  uint64_t comparison_count_ = 0;
};

// The qubits with X or Y relative to the first of them, and the parity of the Y factors. On a lattice, it is the same
// for the bonds of one direction.
using Shape = std::pair<std::vector<uint32_t>, bool>;

}  // namespace

std::vector<std::vector<size_t>> form_commuting_layers(std::span<const SparsePauli> strings) {
  std::map<Shape, std::map<uint32_t, Group>> groups_by_shape;
  Group diagonal_strings;
  for (size_t index = 0; index < strings.size(); ++index) {
    Shape shape;
    uint32_t first_qubit = 0;
    for (const PauliFactor& factor : strings[index]) {
      if (factor.pauli == Pauli::kZ) continue;
      if (shape.first.empty()) first_qubit = factor.qubit;
      shape.first.push_back(factor.qubit - first_qubit);
      shape.second ^= factor.pauli == Pauli::kY;
    }
    if (!strings[index].empty())
      (shape.first.empty() ? diagonal_strings : groups_by_shape[shape][first_qubit]).push_back(index);
  }

  // Merging within each shape first gives a lattice its regular layers. Other Hamiltonians may do better without it.
  GroupMerger merger(strings);
  std::vector<Group> all_groups;
  std::vector<Group> shape_layers;
  for (const auto& [shape, groups_by_qubit] : groups_by_shape) {
    std::vector<Group> groups;
    for (const auto& [qubit, group] : groups_by_qubit) groups.push_back(group);
    for (Group& layer : merger.merge_groups(groups)) shape_layers.push_back(std::move(layer));
    all_groups.insert(all_groups.end(), groups.begin(), groups.end());
  }
  std::vector<Group> layers = merger.merge_groups(shape_layers);
  if (std::vector<Group> greedy_layers = merger.merge_groups(all_groups); greedy_layers.size() < layers.size()) {
    layers = std::move(greedy_layers);
  }

  // The diagonal strings save their own layer only if all of them fit in the others.
  std::vector<Group> extended_layers = layers;
  if (!layers.empty() && std::ranges::all_of(diagonal_strings, [&](size_t index) {
        return merger.insert_group({index}, extended_layers);
      })) {
    return extended_layers;
  }
  layers.push_back(std::move(diagonal_strings));
  return layers;
}

}  // namespace paulimesh
