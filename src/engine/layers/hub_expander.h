#pragma once

#include <cmath>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "engine/layers/partner_locator.h"
#include "pauli/mode_products.h"

namespace paulimesh::layers {

// Lists what the matrix of a stage lacks for a large term: its paths of several gates, and the ratios of the cosines
// that it and its partners have deferred. For one thread.
class HubExpander {
 public:
  // A path is its last gate, applied to `parent`, which `locator` has selected.
  struct Path {
    PartnerLocator& locator;
    std::span<const Mode> parent;
    matrix::Label parent_label;
    uint32_t gate;
    double amplitude;  // Of i G times `parent`, without the ratio of the cosines.
    uint32_t depth;
  };

  // `locators` has one element for each layer of the stage's group.
  HubExpander(const LayerContext& context, std::span<PartnerLocator> locators, uint32_t group_index)
      : context_(context), group_(context.groups[group_index]), group_index_(group_index), locators_(locators) {}

  template <typename Visitor>
  void visit_paths(std::span<const Mode> modes, Value value, LayerOrder order, uint32_t stage_index,
                   const Visitor& visit_path) {
    const LayerRange layers = get_stage_layers(order, stage_index);
    first_layer_ = get_stage_layers(order, 0).begin;
    has_hub_attenuation_ = false;
    if (nodes_.empty()) nodes_.resize(1);
    nodes_[0].modes.assign(modes.begin(), modes.end());
    nodes_[0].label = context_.map ? context_.map->get_label(modes) : 0;
    nodes_[0].amplitude = value;
    nodes_[0].layer = layers.begin;
    nodes_[0].lists_gates = true;
    if (layers.begin == layers.end) return;
    // A depth-first search without recursion, so that the caller's instruction set applies to all of it.
    for (size_t depth = 0;;) {
      Node& node = nodes_[depth];
      if (node.lists_gates) {
        const std::span<const uint32_t> gates = locators_[node.layer].list_gates(node.modes);
        node.gates.assign(gates.begin(), gates.end());
      }
      visit_children(node, depth + 1, visit_path);
      while (!descend_to_child(depth) && !advance_layer(nodes_[depth], layers.end)) {
        if (depth-- == 0) return;
      }
    }
  }

  // Returns the amount that the path adds to its string, or 0.
  double compute_addend(const Path& path) {
    if (!needs_ratio(path.amplitude, path.depth)) return path.amplitude;
    if (!has_hub_attenuation_) hub_attenuation_ = compute_deferred_attenuation(nodes_[0].modes);
    has_hub_attenuation_ = true;
    const std::span<const Mode> generator = path.locator.get_layer().branches.get_gates()[path.gate].generator;
    product_.resize(generator.size() + path.parent.size());
    product_.resize(merge_modes(get_algebra(), generator, path.parent, product_.data()).length);
    const double ratio = compute_decay_factor(hub_attenuation_ - compute_deferred_attenuation(product_));
    // The matrix has applied a single gate with the ratio 1.
    const double addend = path.amplitude * (path.depth == 1 ? ratio - 1 : ratio);
    return std::abs(addend) > group_.get_min_path_amplitude() ? addend : 0;
  }

 private:
  struct Node {
    ModeList modes;
    matrix::Label label = 0;
    double amplitude = 0;
    uint32_t layer = 0;
    bool lists_gates = false;
    std::vector<uint32_t> gates;  // Those of `layer` that no child has taken yet.
  };

  [[nodiscard]] Algebra get_algebra() const { return context_.hasher.get_orbits().get_algebra(); }
  [[nodiscard]] bool needs_ratio(double amplitude, uint32_t depth) const {
    return std::abs(amplitude) * depth > group_.get_min_exact_amplitude();
  }
  [[nodiscard]] double compute_amplitude(const Node& node, uint32_t gate) const {
    return node.amplitude * group_.get_branches()[group_.get_layers()[node.layer].branch_codes[gate]].tangent;
  }

  template <typename Visitor>
  void visit_children(const Node& node, uint32_t depth, const Visitor& visit_path) {
    PartnerLocator& locator = locators_[node.layer];
    locator.select_string(node.modes);
    for (const uint32_t gate : node.gates) {
      const double amplitude = compute_amplitude(node, gate);
      if (std::abs(amplitude) > group_.get_min_path_amplitude() && (depth > 1 || needs_ratio(amplitude, depth)))
        visit_path(Path{locator, node.modes, node.label, gate, amplitude, depth});
    }
  }

  // The gates of a layer commute, so a child has those of its parent that precede its own.
  bool descend_to_child(size_t& depth) {
    if (nodes_.size() == depth + 1) nodes_.emplace_back();
    Node& node = nodes_[depth];
    Node& child = nodes_[depth + 1];
    while (!node.gates.empty()) {
      const uint32_t gate = node.gates.back();
      node.gates.pop_back();
      const double amplitude = compute_amplitude(node, gate);
      if (std::abs(amplitude) * group_.get_max_tangent() <= group_.get_min_path_amplitude()) continue;
      const GroupTable::LayerTable& layer = group_.get_layers()[node.layer];
      const std::span<const Mode> generator = layer.branches.get_gates()[gate].generator;
      product_.assign(generator.begin(), generator.end());
      // The product has the phase i or -i, and the branch another factor i.
      child.amplitude =
          multiply_mode_lists(get_algebra(), product_, node.modes, child.modes) == 1 ? -amplitude : amplitude;
      child.label = node.label ^ layer.labels[gate];
      child.layer = node.layer;
      child.lists_gates = false;
      child.gates = node.gates;
      ++depth;
      return true;
    }
    return false;
  }

  static bool advance_layer(Node& node, uint32_t end_layer) {
    node.lists_gates = true;
    return ++node.layer < end_layer;
  }

  // The cosines of the group's second layer are equal for both ends of a path within that layer, and those of the first
  // layer apply before any gate of the second.
  int64_t compute_deferred_attenuation(std::span<const Mode> modes) {
    int64_t sum = group_.get_layers()[first_layer_].decay.compute_attenuation(modes);
    for (uint32_t group = 0; group < group_index_; ++group) {
      for (const GroupTable::LayerTable& layer : context_.groups[group].get_layers())
        sum += layer.decay.compute_attenuation(modes);
    }
    return sum;
  }

  const LayerContext& context_;
  const GroupTable& group_;
  uint32_t group_index_;
  std::span<PartnerLocator> locators_;
  std::deque<Node> nodes_;  // By depth.
  ModeList product_;
  uint32_t first_layer_ = 0;
  bool has_hub_attenuation_ = false;
  int64_t hub_attenuation_ = 0;
};

// What one thread needs to expand strings under one group.
struct GroupTools {
  GroupTools(const LayerContext& context, uint32_t group_index)
      : locators(create_locators(context, group_index)), hubs(context, locators, group_index) {}

  static std::vector<PartnerLocator> create_locators(const LayerContext& context, uint32_t group_index) {
    std::vector<PartnerLocator> locators;
    const GroupTable& group = context.groups[group_index];
    for (const GroupTable::LayerTable& layer : group.get_layers()) locators.emplace_back(context, group, layer);
    return locators;
  }

  std::vector<PartnerLocator> locators;
  HubExpander hubs;
};

}  // namespace paulimesh::layers
