#include "partition/owner_tree.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "partition/quotas.h"

namespace paulimesh {
namespace {

// The operator changes, so gates without a sampled branch in a node are charged this part of their mean traffic.
constexpr double kUnsampledTrafficFraction = 0.1;
// A bit of information about the owners is worth this multiple of the cheapest one's cost. More favours even splits.
constexpr double kInformationValue = 2;

size_t get_bit(Label label, int bit) { return label >> bit & 1; }

// Few workers can often do with one parity for each level of the tree. That saves sub-rounds between them and is
// worth some imbalance. Many workers need every label bit anyway.
double choose_slack_fraction(double worker_count) { return std::clamp(0.14 / std::sqrt(worker_count), 0.04, 0.07); }
double choose_crossing_gate_cost(double worker_count) {
  return std::clamp(64 / (worker_count * worker_count), 0.1, 4.0);
}

// Gates with the same label.
struct GateClass {
  Label label = 0;
  double traffic = 0;
  bool is_crossing = false;
};

struct Branch {
  Label source_label = 0;
  uint16_t gate_class = 0;
};

struct Node {
  std::vector<Label> labels;
  std::vector<LabeledTerm> terms;
  std::vector<Branch> branches;  // Those that begin and end in this node.
  std::vector<Quota> quotas;
};

struct Split {
  int bit = 0;  // A label goes to the child whose index is this bit.
  QuotaDivision division;
  double cost = 0;
  double information = 0;  // What the split tells about the owners, in bits.
};

class OwnerTreeBuilder {
 public:
  OwnerTreeBuilder(const TrafficModel& model, const PartitionMap& map, std::vector<LabeledTerm> terms,
                   std::span<const double> fractions)
      : term_count_(static_cast<double>(terms.size())),
        branch_count_(std::max(1.0, static_cast<double>(model.branch_count))),
        worker_count_(fractions.size()),
        crossing_gate_cost_(choose_crossing_gate_cost(static_cast<double>(worker_count_))) {
    Node root = {std::vector<Label>(kLabelCount), std::move(terms), classify_branches(model, map), {}};
    std::iota(root.labels.begin(), root.labels.end(), 0);
    const double slack_fraction = choose_slack_fraction(static_cast<double>(worker_count_));
    for (size_t rank = 0; rank < fractions.size(); ++rank) {
      const double term_count = fractions[rank] * term_count_;
      if (term_count > 0) root.quotas.push_back({static_cast<uint16_t>(rank), term_count, slack_fraction * term_count});
    }
    add_node(std::move(root));
  }

  std::vector<uint16_t> assign_labels() {
    std::vector<uint16_t> owners(kLabelCount);
    while (!pending_nodes_.empty()) {
      Node node = std::move(pending_nodes_.extract(pending_nodes_.begin()).mapped());
      if (std::optional<Split> split = choose_split(node)) {
        apply_split(node, std::move(*split));
      } else {
        const uint16_t owner = std::ranges::max(node.quotas, {}, &Quota::term_count).rank;
        for (const Label label : node.labels) owners[label] = owner;
      }
    }
    return owners;
  }

 private:
  std::vector<Branch> classify_branches(const TrafficModel& model, const PartitionMap& map) {
    std::map<Label, uint16_t> class_of_label;
    std::vector<uint16_t> class_of_gate;
    for (const TrafficModel::Gate& gate : model.gates) {
      const Label label = map.get_label(*gate.generator);
      const auto [entry, is_new] = class_of_label.emplace(label, gate_classes_.size());
      if (is_new) gate_classes_.push_back({label});
      gate_classes_[entry->second].traffic += gate.traffic;
      class_of_gate.push_back(entry->second);
    }
    std::vector<Branch> branches;
    for (const TrafficModel::BranchingTerm& term : model.branching_terms) {
      const Label label = map.get_label(*term.modes);
      for (const uint32_t gate : term.gate_indices) {
        if (gate_classes_[class_of_gate[gate]].label != 0) branches.push_back({label, class_of_gate[gate]});
      }
    }
    return branches;
  }

  void add_node(Node node) {
    const size_t term_count = node.terms.size();
    pending_nodes_.emplace(term_count, std::move(node));
  }

  // Returns the cost of testing each label bit, in units of all branches.
  [[nodiscard]] std::vector<double> compute_traffic_costs(const Node& node) const {
    std::vector<uint32_t> branch_counts(gate_classes_.size());
    for (const Branch& branch : node.branches) ++branch_counts[branch.gate_class];
    const double node_fraction = static_cast<double>(node.terms.size()) / term_count_;
    std::vector<double> costs(kLabelBitCount);
    for (size_t index = 0; index < gate_classes_.size(); ++index) {
      const GateClass& gates = gate_classes_[index];
      const double cost =
          branch_counts[index] / branch_count_ +
          gates.traffic * (kUnsampledTrafficFraction * node_fraction + (gates.is_crossing ? 0 : crossing_gate_cost_));
      for (int bit = 0; bit < kLabelBitCount; ++bit) {
        if (get_bit(gates.label, bit) == 1) costs[bit] += cost;
      }
    }
    return costs;
  }

  [[nodiscard]] std::vector<Split> list_splits(const Node& node) const {
    // The last group holds the terms whose present owner has no quota here.
    std::vector<size_t> group_of_rank(worker_count_, node.quotas.size());
    for (size_t index = 0; index < node.quotas.size(); ++index) group_of_rank[node.quotas[index].rank] = index;
    std::vector<std::vector<Label>> label_groups(node.quotas.size() + 1);
    for (const LabeledTerm& term : node.terms) {
      label_groups[term.current_owner < worker_count_ ? group_of_rank[term.current_owner] : node.quotas.size()]
          .push_back(term.label);
    }
    double stationary_count = 0;
    for (size_t index = 0; index < node.quotas.size(); ++index) {
      stationary_count += std::min(node.quotas[index].term_count, static_cast<double>(label_groups[index].size()));
    }

    const std::vector<double> traffic_costs = compute_traffic_costs(node);
    const double information = compute_owner_information(node.quotas);
    std::vector<Split> splits;
    for (int bit = 0; bit < kLabelBitCount; ++bit) {
      std::vector<SideCounts> owned_counts;
      SideCounts side_counts = {};
      for (const std::vector<Label>& labels : label_groups) {
        size_t odd_count = 0;
        for (const Label label : labels) odd_count += get_bit(label, bit);
        owned_counts.push_back({static_cast<double>(labels.size() - odd_count), static_cast<double>(odd_count)});
        side_counts = {side_counts[0] + owned_counts.back()[0], side_counts[1] + owned_counts.back()[1]};
      }
      if (side_counts[0] == 0 || side_counts[1] == 0) continue;
      Split split = {bit, divide_quotas(node.quotas, owned_counts, side_counts)};
      const double moved_count = std::max(0.0, stationary_count - split.division.stationary_count);
      // The charge for crossing gates must not outweigh that for moving terms.
      split.cost = traffic_costs[bit] + kMovementCost * (1 + crossing_gate_cost_) * moved_count / term_count_;
      split.information = information - compute_owner_information(split.division.sides[0]) -
                          compute_owner_information(split.division.sides[1]);
      if (split.information > 0) splits.push_back(std::move(split));
    }
    return splits;
  }

  // Returns nothing for a leaf.
  [[nodiscard]] std::optional<Split> choose_split(const Node& node) const {
    const Quota largest = std::ranges::max(node.quotas, {}, &Quota::term_count);
    if (static_cast<double>(node.terms.size()) <= largest.term_count + largest.slack) return std::nullopt;
    const std::vector<Split> splits = list_splits(node);
    if (splits.empty()) return std::nullopt;
    double lowest_bit_cost = std::numeric_limits<double>::infinity();
    for (const Split& split : splits) lowest_bit_cost = std::min(lowest_bit_cost, split.cost / split.information);
    return std::ranges::min(splits, {}, [&](const Split& split) {
      return std::pair(split.cost - kInformationValue * lowest_bit_cost * split.information, -split.information);
    });
  }

  void apply_split(const Node& node, Split split) {
    std::array<Node, 2> children;
    const auto get_child = [&](Label label) -> Node& { return children[get_bit(label, split.bit)]; };
    for (const Label label : node.labels) get_child(label).labels.push_back(label);
    for (const LabeledTerm& term : node.terms) get_child(term.label).terms.push_back(term);
    for (const Branch& branch : node.branches) {
      if (get_bit(gate_classes_[branch.gate_class].label, split.bit) == 0) {
        get_child(branch.source_label).branches.push_back(branch);
      }
    }
    for (GateClass& gates : gate_classes_) gates.is_crossing |= get_bit(gates.label, split.bit) == 1;
    for (size_t side = 0; side < 2; ++side) {
      children[side].quotas = std::move(split.division.sides[side]);
      add_node(std::move(children[side]));
    }
  }

  double term_count_;
  double branch_count_;
  size_t worker_count_;
  double crossing_gate_cost_;  // Per unit of traffic of the gates that cross in no earlier split.
  std::vector<GateClass> gate_classes_;
  // Large nodes choose first, and small ones then prefer tests whose gates already cross.
  std::multimap<size_t, Node, std::greater<>> pending_nodes_;
};

}  // namespace

std::vector<uint16_t> assign_labels(const TrafficModel& model, const PartitionMap& map, std::vector<LabeledTerm> terms,
                                    std::span<const double> fractions) {
  return OwnerTreeBuilder(model, map, std::move(terms), fractions).assign_labels();
}

}  // namespace paulimesh
