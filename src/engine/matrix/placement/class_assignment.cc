#include "engine/matrix/placement/class_assignment.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "engine/matrix/placement/owner_refinement.h"

namespace paulimesh::matrix {
namespace {

constexpr size_t kMaxLabelChangeCount = 48;
// A divided class has cells of at most the inverse of this, times the mean share.
constexpr double kMinCellsPerShare = 256;
constexpr uint32_t kAbsentVertex = UINT32_MAX;

// The XOR of the labels of a source and its partner.
struct LabelChange {
  Label difference = 0;
  double traffic = 0;
};

// Returns the most frequent changes in descending order. Those of one class are equally frequent.
std::vector<LabelChange> list_label_changes(const AssignmentInput& input) {
  const LabelClasses& classes = input.classes;
  std::vector<double> class_traffic(classes.size());
  for (size_t gate = 0; gate < input.branches.get_gates().size(); ++gate) {
    const Label label = compute_label(classes.mode_labels, input.branches.get_gates()[gate].generator);
    class_traffic[classes.class_of_label[label]] += input.sample.get_gate_shares()[gate];
  }
  std::vector<LabelChange> changes;
  for (Label label = 1; label < classes.class_of_label.size(); ++label) {
    const uint32_t index = classes.class_of_label[label];
    if (class_traffic[index] > 0) changes.push_back({label, class_traffic[index] / classes.label_counts[index]});
  }
  const auto get_class = [&](const LabelChange& change) { return classes.class_of_label[change.difference]; };
  std::ranges::sort(changes, std::greater(), [&](const LabelChange& change) {
    return std::tuple(change.traffic, get_class(change), change.difference);
  });
  // The graph is symmetric only if it has all changes of a class or none.
  size_t count = std::min(changes.size(), kMaxLabelChangeCount);
  while (count < changes.size() && get_class(changes[count]) == get_class(changes[count - 1])) ++count;
  changes.resize(count);
  return changes;
}

// Parts of classes, and the workers among which they are to be divided.
struct AssignmentNode {
  TrafficGraph graph;
  std::vector<uint32_t> classes;  // By vertex.
  std::span<const uint16_t> ranks;
};

// The traffic of a change between two labels is taken to be proportional to the geometric mean of their weights.
AssignmentNode make_root_node(const AssignmentInput& input, std::span<const double> weights,
                              std::span<const LabelChange> changes) {
  const LabelClasses& classes = input.classes;
  AssignmentNode node;
  std::vector<uint32_t> vertices(classes.size(), kAbsentVertex);
  std::vector<float> amplitudes(classes.size());
  for (uint32_t index = 0; index < classes.size(); ++index) {
    if (weights[index] == 0) continue;
    vertices[index] = node.classes.size();
    node.classes.push_back(index);
    amplitudes[index] = static_cast<float>(std::sqrt(weights[index] / classes.label_counts[index]));
  }
  const auto visit_neighbors = [&](uint32_t index, const auto& visit_neighbor) {
    const float amplitude = amplitudes[index] * static_cast<float>(classes.label_counts[index]);
    for (const LabelChange& change : changes) {
      const uint32_t target = classes.class_of_label[classes.first_labels[index] ^ change.difference];
      visit_neighbor(change, target, amplitude * amplitudes[target]);
    }
  };
  std::vector<double> overlaps(classes.size());  // By the class of a change, summed over its changes.
  for (const uint32_t index : node.classes) {
    visit_neighbors(index, [&](const LabelChange& change, uint32_t, float overlap) {
      overlaps[classes.class_of_label[change.difference]] += overlap;
    });
  }
  double new_work = 0;
  for (const uint32_t index : node.classes) new_work += static_cast<double>(input.class_work[2 * index + 1]);
  node.graph.edges.reserve(node.classes.size() * changes.size());
  for (const uint32_t index : node.classes) {
    visit_neighbors(index, [&](const LabelChange& change, uint32_t target, float overlap) {
      if (target == index || overlap == 0) return;
      const uint32_t change_class = classes.class_of_label[change.difference];
      const double factor = 2 * change.traffic * classes.label_counts[change_class] / overlaps[change_class];
      node.graph.edges.push_back({vertices[target], static_cast<float>(factor * overlap)});
    });
    node.graph.end_vertex(
        weights[index],
        new_work == 0 ? 0 : static_cast<double>(input.class_work[2 * index + 1]) / new_work - weights[index]);
  }
  return node;
}

// Returns the node that has these `weights` of the vertices of `parent`.
AssignmentNode make_child_node(const AssignmentNode& parent, std::span<const double> weights,
                               std::span<const uint16_t> ranks) {
  constexpr double kMinWeight = 1e-15;  // Less is a rounding error.
  AssignmentNode child{{}, {}, ranks};
  std::vector<uint32_t> vertices(weights.size(), kAbsentVertex);
  std::vector<float> fractions(weights.size());
  for (size_t vertex = 0; vertex < weights.size(); ++vertex) {
    if (weights[vertex] < kMinWeight) continue;
    vertices[vertex] = child.classes.size();
    fractions[vertex] = static_cast<float>(weights[vertex] / parent.graph.weights[vertex]);
    child.classes.push_back(parent.classes[vertex]);
  }
  for (size_t vertex = 0; vertex < weights.size(); ++vertex) {
    if (vertices[vertex] == kAbsentVertex) continue;
    for (const auto [target, traffic] : parent.graph.get_edges(vertex)) {
      if (vertices[target] != kAbsentVertex)
        child.graph.edges.push_back({vertices[target], traffic * fractions[vertex] * fractions[target]});
    }
    child.graph.end_vertex(weights[vertex], fractions[vertex] * parent.graph.growths[vertex]);
  }
  return child;
}

class ClassAssigner {
 public:
  explicit ClassAssigner(const AssignmentInput& input)
      : input_(input), changes_(list_label_changes(input)), weights_(input.classes.size()) {
    for (size_t index = 0; index < input.class_work.size(); ++index)
      weights_[index / 2] += static_cast<double>(input.class_work[index]);
    const double total = std::accumulate(weights_.begin(), weights_.end(), 0.0);
    for (double& weight : weights_) weight /= total;
    for (size_t rank = 0; rank < input.shares.size(); ++rank) {
      if (input.shares[rank] > 0) ranks_.push_back(static_cast<uint16_t>(rank));
    }
  }

  ClassOwners assign_owners(ThreadPool& pool) const {
    const std::vector<std::vector<ClassPart>> parts = divide_classes(pool);
    ClassOwners owners{std::vector<TermMap::CellRange>(parts.size()), std::vector<uint16_t>(input_.shares.size())};
    // An undivided class has the cell whose index is its owner's rank.
    std::iota(owners.cell_owners.begin(), owners.cell_owners.end(), 0);
    std::vector<uint32_t> assigned_classes;
    for (uint32_t index = 0; index < parts.size(); ++index) {
      if (parts[index].empty()) continue;
      assigned_classes.push_back(index);
      owners.ranges[index] = append_cells(index, parts[index], owners.cell_owners);
    }
    extend_to_empty_classes(std::move(assigned_classes), owners.ranges);
    return owners;
  }

 private:
  [[nodiscard]] std::span<const uint16_t> get_current_owners(uint32_t index) const {
    if (input_.current == nullptr) return {};
    const TermMap::CellRange range = input_.current->get_label_ranges()[input_.classes.first_labels[index]];
    return std::span(input_.current->get_cell_owners()).subspan(range.first_cell, size_t{1} << range.hash_bit_count);
  }

  [[nodiscard]] double sum_shares(std::span<const uint16_t> ranks) const {
    double sum = 0;
    for (const uint16_t rank : ranks) sum += input_.shares[rank];
    return sum;
  }

  [[nodiscard]] std::vector<double> bisect_node(const AssignmentNode& node, size_t first_count) const {
    const double first_share = sum_shares(node.ranks.first(first_count)) / sum_shares(node.ranks);
    if (input_.current == nullptr) return bisect_graph(node.graph, first_share);
    std::vector<double> biases(node.classes.size());
    for (size_t vertex = 0; vertex < biases.size(); ++vertex) {
      const std::span<const uint16_t> owners = get_current_owners(node.classes[vertex]);
      int difference = 0;
      for (const uint16_t owner : owners) {
        if (owner >= node.ranks.front() && owner <= node.ranks.back())
          difference += owner < node.ranks[first_count] ? 1 : -1;
      }
      const double weight = node.graph.weights[vertex];
      const double cell_weight = weights_[node.classes[vertex]] / static_cast<double>(owners.size());
      biases[vertex] = input_.move_cost * std::clamp(cell_weight * difference, -weight, weight);
    }
    return rebalance_bisection(node.graph, first_share, biases);
  }

  void refine_parts(const AssignmentNode& root, std::vector<std::vector<ClassPart>>& parts) const {
    std::vector<std::vector<ClassPart>> vertex_parts;
    std::vector<uint16_t> current_owners;
    for (const uint32_t index : root.classes) {
      vertex_parts.push_back(std::move(parts[index]));
      const std::span<const uint16_t> owners = get_current_owners(index);
      current_owners.push_back(owners.size() == 1 ? owners.front() : kNoOwner);
    }
    refine_owners({root.graph, input_.shares, current_owners, input_.move_cost}, vertex_parts);
    for (size_t vertex = 0; vertex < vertex_parts.size(); ++vertex)
      parts[root.classes[vertex]] = std::move(vertex_parts[vertex]);
  }

  // Returns the parts of each class.
  [[nodiscard]] std::vector<std::vector<ClassPart>> divide_classes(ThreadPool& pool) const {
    std::vector<std::vector<ClassPart>> parts(weights_.size());
    AssignmentNode root = make_root_node(input_, weights_, changes_);
    root.ranks = ranks_;
    std::vector<AssignmentNode> nodes = {root};
    while (!nodes.empty()) {
      std::vector<AssignmentNode> children(2 * nodes.size());
      pool.run_tasks(nodes.size(), [&](size_t index, uint32_t) {
        const AssignmentNode& node = nodes[index];
        if (node.ranks.size() == 1) return;
        const size_t first_count = node.ranks.size() / 2;
        std::vector<double> weights = bisect_node(node, first_count);
        children[2 * index] = make_child_node(node, weights, node.ranks.first(first_count));
        std::ranges::transform(node.graph.weights, weights, weights.begin(), std::minus());
        children[2 * index + 1] = make_child_node(node, weights, node.ranks.subspan(first_count));
      });
      for (const AssignmentNode& node : nodes) {
        for (size_t vertex = 0; node.ranks.size() == 1 && vertex < node.classes.size(); ++vertex)
          parts[node.classes[vertex]].push_back({node.ranks.front(), node.graph.weights[vertex]});
      }
      std::erase_if(children, [](const AssignmentNode& child) { return child.classes.empty(); });
      nodes = std::move(children);
    }
    refine_parts(root, parts);
    return parts;
  }

  // Divides a class into cells that follow its `parts`, and that keep their current owners where they can.
  TermMap::CellRange append_cells(uint32_t index, std::span<const ClassPart> parts,
                                  std::vector<uint16_t>& cell_owners) const {
    const size_t cell_count = std::bit_ceil(
        static_cast<size_t>(std::ceil(kMinCellsPerShare * static_cast<double>(ranks_.size()) * weights_[index])));
    if (parts.size() == 1) return {parts.front().owner, 0};
    std::vector<uint32_t> quotas(input_.shares.size());
    double weight_sum = 0;
    size_t quota_sum = 0;
    for (const ClassPart& part : parts) {
      weight_sum += part.weight;
      quotas[part.owner] = std::llround(weight_sum / weights_[index] * static_cast<double>(cell_count)) - quota_sum;
      quota_sum += quotas[part.owner];
      if (quotas[part.owner] == cell_count) return {part.owner, 0};
    }
    const size_t first_cell = cell_owners.size();
    const std::span<const uint16_t> current_owners = get_current_owners(index);
    cell_owners.resize(first_cell + cell_count);
    std::vector<size_t> free_cells;
    for (size_t cell = 0; cell < cell_count; ++cell) {
      const size_t owner =
          current_owners.empty() ? quotas.size() : current_owners[cell * current_owners.size() / cell_count];
      if (owner < quotas.size() && quotas[owner] != 0) {
        --quotas[owner];
        cell_owners[first_cell + cell] = static_cast<uint16_t>(owner);
      } else {
        free_cells.push_back(first_cell + cell);
      }
    }
    const ClassPart* part = parts.data();
    for (const size_t cell : free_cells) {
      while (quotas[part->owner] == 0) ++part;
      --quotas[part->owner];
      cell_owners[cell] = part->owner;
    }
    return {static_cast<uint32_t>(first_cell), static_cast<uint32_t>(std::countr_zero(cell_count))};
  }

  // Gives each class without terms the cells of a nearest one in `queue`, for the terms of the next selection.
  void extend_to_empty_classes(std::vector<uint32_t> queue, std::vector<TermMap::CellRange>& ranges) const {
    const LabelClasses& classes = input_.classes;
    std::vector<uint8_t> is_assigned(ranges.size());
    for (const uint32_t index : queue) is_assigned[index] = 1;
    for (size_t begin = 0; begin < queue.size() && queue.size() < ranges.size();) {
      const size_t end = queue.size();
      for (const LabelChange& change : changes_) {
        for (size_t position = begin; position < end; ++position) {
          const uint32_t target = classes.class_of_label[classes.first_labels[queue[position]] ^ change.difference];
          if (std::exchange(is_assigned[target], 1) != 0) continue;
          ranges[target] = ranges[queue[position]];
          queue.push_back(target);
        }
      }
      begin = end;
    }
    for (size_t index = 0; index < ranges.size(); ++index) {
      if (is_assigned[index] == 0) ranges[index] = {ranks_[index % ranks_.size()], 0};
    }
  }

  const AssignmentInput& input_;
  std::vector<LabelChange> changes_;
  std::vector<double> weights_;  // By class; their sum is 1.
  std::vector<uint16_t> ranks_;  // Those with a positive share.
};

}  // namespace

TermMap ClassOwners::make_map(const LabelClasses& classes) const {
  std::vector<TermMap::CellRange> label_ranges(classes.class_of_label.size());
  std::ranges::transform(classes.class_of_label, label_ranges.begin(),
                         [&](uint32_t index) { return ranges.at(index); });
  return {classes.mode_labels, std::move(label_ranges), cell_owners};
}

ClassOwners assign_classes(ThreadPool& pool, const AssignmentInput& input) {
  return ClassAssigner(input).assign_owners(pool);
}

}  // namespace paulimesh::matrix
