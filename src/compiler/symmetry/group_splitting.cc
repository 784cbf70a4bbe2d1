#include "compiler/symmetry/group_splitting.h"

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "compiler/symmetry/layer_commutation.h"
#include "compiler/symmetry/round_grouping.h"

namespace paulimesh {
namespace {

// Returns for each mode the least number of gates that lead to it from a mode of the observable.
std::vector<uint32_t> compute_mode_distances(const Program& program) {
  const Basis& basis = *program.initial_basis;
  std::vector<std::vector<const ModeList*>> generators_by_mode(basis.modes.size());
  for (const GrowthStep& step : get_first_repetition(program)) {
    for (const Operation& operation : *step.operations) {
      const auto* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      for (const CompiledGate& gate : round->gates) {
        for (const Mode mode : gate.generator)
          generators_by_mode[basis.algebra == Algebra::kPauli ? mode ^ 1 : mode].push_back(&gate.generator);
      }
    }
  }
  std::vector<uint32_t> distances(basis.modes.size(), UINT32_MAX);
  ModeList queue;
  const auto enqueue_modes = [&](const ModeList& modes, uint32_t distance) {
    for (const Mode mode : modes) {
      if (distances[mode] != UINT32_MAX) continue;
      distances[mode] = distance;
      queue.push_back(mode);
    }
  };
  for (const CompiledTerm& term : program.observable) enqueue_modes(term.modes, 0);
  for (size_t index = 0; index < queue.size(); ++index) {  // NOLINT(modernize-loop-convert): the loop extends `queue`.
    const Mode mode = queue[index];
    for (const ModeList* generator : generators_by_mode[mode]) enqueue_modes(*generator, distances[mode] + 1);
  }
  return distances;
}

size_t count_required_rounds(const std::array<size_t, 2>& gate_counts) {
  const auto count_rounds = [](size_t count) { return (count + kMaxRoundGateCount - 1) / kMaxRoundGateCount; };
  return count_rounds(gate_counts[0]) + count_rounds(gate_counts[1]);
}

class GroupSplitter {
 public:
  GroupSplitter(const Program& program, size_t max_round_count)
      : symmetry_(program.symmetry),
        algebra_(program.initial_basis->algebra),
        max_round_count_(max_round_count),
        mode_distances_(compute_mode_distances(program)) {}

  // Returns null if a group cannot be split.
  [[nodiscard]] OperationList split_groups(const OperationList& list) const {
    std::vector<Operation> operations;
    for (const LayerGroup& group : list_single_layers(*list)) {
      const CommutingLayer rounds = group.first_layer;
      if (rounds.size() <= max_round_count_) {
        operations.insert(operations.end(), rounds.begin(), rounds.end());
      } else if (!append_parts(find_layers(rounds), operations)) {
        return nullptr;
      }
    }
    return std::make_shared<const std::vector<Operation>>(std::move(operations));
  }

 private:
  // Gates that have to stay in one part, by their index in the group.
  struct GateClass {
    uint32_t distance = UINT32_MAX;
    std::vector<uint32_t> gates;
  };

  // The second layer starts with the first round that anticommutes with an earlier one.
  [[nodiscard]] LayerGroup find_layers(std::span<const Operation> rounds) const {
    for (size_t count = 1; count < rounds.size(); ++count) {
      if (analyze_layers(rounds.first(count), rounds.subspan(count, 1)).max_block_size != 1)
        return {rounds.first(count), rounds.subspan(count)};
    }
    return {rounds, {}};
  }

  [[nodiscard]] LayerCommutation analyze_layers(CommutingLayer first_layer, CommutingLayer second_layer) const {
    return analyze_commutation(algebra_, mode_distances_.size(), make_gate_sum(first_layer, second_layer));
  }

  // A class has the images of its gates, and the gates that anticommute with them. Classes are sorted by distance.
  [[nodiscard]] std::vector<GateClass> list_classes(std::span<const CompiledGate* const> gates,
                                                    std::span<const uint32_t> block_of_gate) const {
    boost::disjoint_sets_with_storage<> sets(gates.size());
    boost::unordered_flat_map<ModeList, size_t> gate_of_generator;
    for (size_t index = 0; index < gates.size(); ++index) {
      sets.union_set(index, size_t{block_of_gate[index]});
      sets.union_set(index, gate_of_generator.try_emplace(gates[index]->generator, index).first->second);
    }
    std::vector<bool> is_visited(gates.size());
    ModeList image;
    for (size_t index = 0; index < gates.size(); ++index) {
      if (is_visited[index]) continue;
      for (const ModePermutation& element : symmetry_.elements) {
        image = gates[index]->generator;
        replace_by_images(algebra_, element.images, image);
        const size_t image_index = gate_of_generator.at(image);
        is_visited[image_index] = true;
        sets.union_set(index, image_index);
      }
    }
    std::vector<GateClass> classes;
    boost::unordered_flat_map<size_t, size_t> class_of_root;
    for (size_t index = 0; index < gates.size(); ++index) {
      const auto [entry, is_new] = class_of_root.try_emplace(sets.find_set(index), classes.size());
      GateClass& gate_class = is_new ? classes.emplace_back() : classes[entry->second];
      gate_class.gates.push_back(index);
      for (const Mode mode : gates[index]->generator)
        gate_class.distance = std::min(gate_class.distance, mode_distances_[mode]);
    }
    std::ranges::stable_sort(classes, {}, &GateClass::distance);
    return classes;
  }

  // Returns the ascending gate indices of each part, or nothing if a class exceeds a part.
  [[nodiscard]] std::optional<std::vector<std::vector<uint32_t>>> pack_classes(std::span<const GateClass> classes,
                                                                               size_t first_layer_size) const {
    std::vector<std::vector<uint32_t>> parts(1);
    std::array<size_t, 2> part_counts{};  // By layer.
    for (const GateClass& gate_class : classes) {
      std::array<size_t, 2> counts{};
      for (const uint32_t gate : gate_class.gates) ++counts[gate < first_layer_size ? 0 : 1];
      if (count_required_rounds(counts) > max_round_count_) return std::nullopt;
      part_counts = {part_counts[0] + counts[0], part_counts[1] + counts[1]};
      if (count_required_rounds(part_counts) > max_round_count_) {
        parts.emplace_back();
        part_counts = counts;
      }
      parts.back().insert(parts.back().end(), gate_class.gates.begin(), gate_class.gates.end());
    }
    for (std::vector<uint32_t>& part : parts) std::ranges::sort(part);
    return parts;
  }

  bool append_parts(const LayerGroup& group, std::vector<Operation>& operations) const {
    std::vector<const CompiledGate*> gates;
    const auto collect_gates = [&](CommutingLayer layer) {
      for (const Operation& round : layer) {
        for (const CompiledGate& gate : std::get<Round>(round).gates) gates.push_back(&gate);
      }
      return gates.size();
    };
    const size_t first_layer_size = collect_gates(group.first_layer);
    collect_gates(group.second_layer);
    const LayerCommutation commutation = analyze_layers(group.first_layer, group.second_layer);
    if (!commutation.do_layers_commute) return false;
    const auto parts = pack_classes(list_classes(gates, commutation.block_of_term), first_layer_size);
    if (!parts) return false;
    const std::shared_ptr<const Basis>& weight_basis = std::get<Round>(group.first_layer.front()).weight_basis;
    for (const std::vector<uint32_t>& part : *parts) {
      std::array<std::vector<Operation>, 2> layers;
      for (const uint32_t gate : part) {
        std::vector<Operation>& layer = layers[gate < first_layer_size ? 0 : 1];
        if (layer.empty() || std::get<Round>(layer.back()).gates.size() == kMaxRoundGateCount)
          layer.emplace_back(Round{{}, weight_basis});
        std::get<Round>(layer.back()).gates.push_back(*gates[gate]);
      }
      // The commutators of different parts might cancel only in their sum.
      if (!analyze_layers(layers[0], layers[1]).do_layers_commute) return false;
      const LayerGroup part_group{layers[0], layers[1]};
      std::ranges::move(list_grouped_rounds({&part_group, 1}), std::back_inserter(operations));
    }
    return true;
  }

  const SymmetryGroup& symmetry_;
  Algebra algebra_;
  size_t max_round_count_;
  std::vector<uint32_t> mode_distances_;
};

bool has_wide_group(const OperationList& list, size_t max_round_count) {
  return std::ranges::any_of(list_single_layers(*list),
                             [&](const LayerGroup& group) { return group.first_layer.size() > max_round_count; });
}

}  // namespace

bool split_wide_groups(Program& program, size_t max_round_count) {
  std::optional<GroupSplitter> splitter;
  boost::unordered_flat_map<const void*, OperationList> split_lists;
  for (const GrowthStep& step : program.steps) {
    const auto [entry, is_new] = split_lists.try_emplace(step.operations.get(), step.operations);
    if (!is_new || !has_wide_group(step.operations, max_round_count)) continue;
    if (!splitter) splitter.emplace(program, max_round_count);
    entry->second = splitter->split_groups(step.operations);
    if (!entry->second) return false;
  }
  for (GrowthStep& step : program.steps) step.operations = split_lists.at(step.operations.get());
  return true;
}

}  // namespace paulimesh
