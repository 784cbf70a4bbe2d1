#include "engine/matrix/placement/graph_bisection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace paulimesh::matrix {
namespace {

// Costs as traffic, for each unit of excess weight or growth. Finer levels can remove a coarse level's excess cheaply.
constexpr double kImbalanceCost = 0.7;
constexpr double kCoarseImbalanceCost = 0.5;
constexpr double kGrowthCost = 0.3;

constexpr size_t kCoarsestVertexCount = 24;
constexpr double kMinCoarseVertexCount = 8;  // Limits the weight of a contracted vertex.
constexpr double kMinRatingRatio = 0.1;      // Of a contracted edge to its vertex's best edge.
constexpr size_t kMaxUphillMoveCount = 32;
constexpr size_t kSeedCount = 6;
constexpr size_t kMaxPassCount = 4;
constexpr uint32_t kNoVertex = UINT32_MAX;

// Two sides of a graph. Its cost is the crossing traffic, the biases, and penalties for the excesses.
class Bisection {
 public:
  // A side is 1 for the first and -1 for the second. `biases` may be empty.
  Bisection(const TrafficGraph& graph, double first_share, std::vector<int8_t> sides, double imbalance_cost,
            std::span<const double> biases = {})
      : graph_(&graph), imbalance_cost_(imbalance_cost), sides_(std::move(sides)), gains_(graph.size()) {
    for (size_t vertex = 0; vertex < graph.size(); ++vertex) {
      excess_ += graph.weights[vertex] * (sides_[vertex] > 0 ? 1 - first_share : -first_share);
      growth_excess_ += graph.growths[vertex] * (sides_[vertex] > 0 ? 1 - first_share : -first_share);
      double total = 0;
      double pull = 0;
      for (const auto [target, traffic] : graph.get_edges(vertex)) {
        total += traffic;
        pull += traffic * static_cast<float>(sides_[target]);
      }
      traffic_ += (total - sides_[vertex] * pull) / 4;
      gains_[vertex] = -sides_[vertex] * (pull + (biases.empty() ? 0 : biases[vertex]));
    }
  }

  [[nodiscard]] double get_cost() const {
    return traffic_ + imbalance_cost_ * std::abs(excess_) + kGrowthCost * std::abs(growth_excess_);
  }
  [[nodiscard]] const std::vector<int8_t>& get_sides() const { return sides_; }

  void refine_sides() {
    for (size_t pass = 0; pass < kMaxPassCount && run_pass(); ++pass) {
    }
  }

  // Removes the excess by the moves that cost least for each unit of it, and returns the weights on the first side.
  std::vector<double> balance_sides() {
    std::vector<uint32_t> vertices;
    const int heavy_side = excess_ > 0 ? 1 : -1;
    for (uint32_t vertex = 0; vertex < sides_.size(); ++vertex) {
      if (sides_[vertex] == heavy_side) vertices.push_back(vertex);
    }
    const auto get_relative_gain = [&](uint32_t vertex) { return gains_[vertex] / graph_->weights[vertex]; };
    uint32_t divided_vertex = kNoVertex;
    std::ranges::sort(vertices, std::greater(), get_relative_gain);
    // A hash cuts about twice the divided part's share of a vertex's internal traffic, so whole vertices come first.
    for (const uint32_t vertex : vertices) {
      if (divided_vertex != kNoVertex && get_relative_gain(vertex) < get_relative_gain(divided_vertex) - 1) break;
      if (graph_->weights[vertex] <= heavy_side * excess_) {
        move_vertex(vertex, [](uint32_t) {});
      } else if (divided_vertex == kNoVertex) {
        divided_vertex = vertex;
      }
    }
    std::vector<double> first_weights(sides_.size());
    for (size_t vertex = 0; vertex < sides_.size(); ++vertex)
      first_weights[vertex] = sides_[vertex] > 0 ? graph_->weights[vertex] : 0;
    if (divided_vertex != kNoVertex) first_weights[divided_vertex] -= excess_;
    return first_weights;
  }

 private:
  template <typename Visitor>
  void move_vertex(uint32_t vertex, const Visitor& visit_neighbor) {
    traffic_ -= gains_[vertex];
    excess_ -= sides_[vertex] * graph_->weights[vertex];
    growth_excess_ -= sides_[vertex] * graph_->growths[vertex];
    for (const auto [target, traffic] : graph_->get_edges(vertex)) {
      gains_[target] += 2.0 * sides_[vertex] * sides_[target] * traffic;
      if (sides_[target] == sides_[vertex]) visit_neighbor(target);
    }
    gains_[vertex] = -gains_[vertex];
    sides_[vertex] = static_cast<int8_t>(-sides_[vertex]);
  }

  // A pass of Fiduccia and Mattheyses, by gain for each weight. Returns whether it has lowered the cost notably.
  bool run_pass() {
    using Entry = std::pair<float, uint32_t>;
    // Each side has one heap for each sign of `growth_excess_`.
    std::array<std::vector<Entry>, 4> heaps;
    const auto get_heap_index = [](bool is_first_side, bool has_growth_excess) {
      return (is_first_side ? 2U : 0U) + (has_growth_excess ? 1U : 0U);
    };
    const auto make_entry = [&](uint32_t vertex, size_t heap_index) {
      const double growth_gain = kGrowthCost * sides_[vertex] * graph_->growths[vertex];
      return Entry((gains_[vertex] + (heap_index % 2 == 1 ? growth_gain : -growth_gain)) / graph_->weights[vertex],
                   vertex);
    };
    for (uint32_t vertex = 0; vertex < sides_.size(); ++vertex) {
      for (const bool has_growth_excess : {false, true}) {
        const size_t index = get_heap_index(sides_[vertex] > 0, has_growth_excess);
        heaps[index].push_back(make_entry(vertex, index));
      }
    }
    for (std::vector<Entry>& heap : heaps) std::ranges::make_heap(heap);
    std::vector<uint8_t> is_locked(sides_.size());
    const auto push_entry = [&](uint32_t vertex, size_t heap_index) {
      heaps[heap_index].push_back(make_entry(vertex, heap_index));
      std::ranges::push_heap(heaps[heap_index]);
    };
    const auto push_vertex = [&](uint32_t vertex) {
      if (is_locked[vertex] != 0) return;
      for (const bool has_growth_excess : {false, true})
        push_entry(vertex, get_heap_index(sides_[vertex] > 0, has_growth_excess));
    };
    const double initial_cost = get_cost();
    double best_cost = initial_cost;
    std::vector<uint32_t> moves_since_best;
    while (moves_since_best.size() < kMaxUphillMoveCount) {
      const size_t heap_index = get_heap_index(excess_ > 0, growth_excess_ > 0);
      std::vector<Entry>& heap = heaps[heap_index];
      if (heap.empty()) break;
      std::ranges::pop_heap(heap);
      const auto [key, vertex] = heap.back();
      heap.pop_back();
      if (is_locked[vertex] != 0) continue;
      // Only rising gains get new entries at once.
      if (make_entry(vertex, heap_index).first < key) {
        push_entry(vertex, heap_index);
        continue;
      }
      is_locked[vertex] = 1;
      move_vertex(vertex, push_vertex);
      moves_since_best.push_back(vertex);
      if (get_cost() >= best_cost) continue;
      best_cost = get_cost();
      moves_since_best.clear();
    }
    for (const uint32_t vertex : moves_since_best) move_vertex(vertex, [](uint32_t) {});
    constexpr double kMinRelativeGain = 0.005;
    return initial_cost - best_cost > kMinRelativeGain * std::abs(initial_cost);
  }

  const TrafficGraph* graph_;
  double imbalance_cost_;  // For each unit of `excess_`.
  std::vector<int8_t> sides_;
  std::vector<double> gains_;  // Of moving each vertex.
  double traffic_ = 0;         // With the changes of the biases.
  double excess_ = 0;          // Of the first side's weight.
  double growth_excess_ = 0;
};

// Contracts pairs of vertices along their relatively heaviest edges, and sets each one's index in the result.
TrafficGraph coarsen_graph(const TrafficGraph& graph, std::vector<uint32_t>& coarse_vertices) {
  const double max_weight = std::accumulate(graph.weights.begin(), graph.weights.end(), 0.0) / kMinCoarseVertexCount;
  coarse_vertices.assign(graph.size(), kNoVertex);
  std::vector<std::array<uint32_t, 2>> pairs;
  for (uint32_t vertex = 0; vertex < graph.size(); ++vertex) {
    if (coarse_vertices[vertex] != kNoVertex) continue;
    uint32_t partner = kNoVertex;
    double best_rating = 0;
    double max_rating = 0;
    for (const auto [target, traffic] : graph.get_edges(vertex)) {
      const double rating = double{traffic} * traffic / graph.weights[target];
      max_rating = std::max(max_rating, rating);
      if (rating <= best_rating || coarse_vertices[target] != kNoVertex ||
          graph.weights[vertex] + graph.weights[target] > max_weight)
        continue;
      best_rating = rating;
      partner = target;
    }
    if (best_rating < kMinRatingRatio * max_rating) partner = kNoVertex;
    coarse_vertices[vertex] = pairs.size();
    if (partner != kNoVertex) coarse_vertices[partner] = pairs.size();
    pairs.push_back({vertex, partner});
  }
  TrafficGraph coarse;
  coarse.edges.reserve(graph.edges.size());
  std::vector<uint32_t> edge_ends(pairs.size());  // One past the last edge to each target.
  for (uint32_t index = 0; index < pairs.size(); ++index) {
    double weight = 0;
    double growth = 0;
    for (const uint32_t vertex : pairs[index]) {
      if (vertex == kNoVertex) continue;
      weight += graph.weights[vertex];
      growth += graph.growths[vertex];
      for (const auto [fine_target, traffic] : graph.get_edges(vertex)) {
        const uint32_t target = coarse_vertices[fine_target];
        if (target == index) continue;
        if (edge_ends[target] <= coarse.edge_offsets.back()) {
          coarse.edges.push_back({target, 0});
          edge_ends[target] = coarse.edges.size();
        }
        coarse.edges[edge_ends[target] - 1].traffic += traffic;
      }
    }
    coarse.end_vertex(weight, growth);
  }
  return coarse;
}

// Grows the first side from several vertices.
Bisection search_bisection(const TrafficGraph& graph, double first_share, double imbalance_cost) {
  std::vector<Bisection> attempts;
  const size_t attempt_count = std::min(kSeedCount, graph.size());
  for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
    std::vector<int8_t> sides(graph.size(), -1);
    sides[attempt * graph.size() / attempt_count] = 1;
    attempts.emplace_back(graph, first_share, std::move(sides), imbalance_cost).refine_sides();
  }
  return std::move(*std::ranges::min_element(attempts, {}, &Bisection::get_cost));
}

Bisection run_multilevel_bisection(const TrafficGraph& graph, double first_share, double imbalance_cost) {
  if (graph.size() <= kCoarsestVertexCount) return search_bisection(graph, first_share, imbalance_cost);
  std::vector<uint32_t> coarse_vertices;
  const TrafficGraph coarse = coarsen_graph(graph, coarse_vertices);
  if (coarse.size() > graph.size() * 9 / 10) return search_bisection(graph, first_share, imbalance_cost);
  const Bisection coarse_bisection = run_multilevel_bisection(coarse, first_share, kCoarseImbalanceCost);
  std::vector<int8_t> sides(graph.size());
  for (size_t vertex = 0; vertex < sides.size(); ++vertex)
    sides[vertex] = coarse_bisection.get_sides()[coarse_vertices[vertex]];
  Bisection bisection(graph, first_share, std::move(sides), imbalance_cost);
  bisection.refine_sides();
  return bisection;
}

}  // namespace

std::vector<double> bisect_graph(const TrafficGraph& graph, double first_share) {
  return run_multilevel_bisection(graph, first_share, kImbalanceCost).balance_sides();
}

std::vector<double> rebalance_bisection(const TrafficGraph& graph, double first_share, std::span<const double> biases) {
  std::vector<int8_t> sides(graph.size());
  std::ranges::transform(biases, sides.begin(), [](double bias) { return static_cast<int8_t>(bias > 0 ? 1 : -1); });
  // A vertex without a bias follows its neighbors.
  for (size_t vertex = 0; vertex < graph.size(); ++vertex) {
    if (biases[vertex] != 0) continue;
    double pull = 0;
    for (const auto [target, traffic] : graph.get_edges(vertex)) {
      if (biases[target] != 0 || target < vertex) pull += traffic * static_cast<float>(sides[target]);
    }
    sides[vertex] = pull > 0 ? 1 : -1;
  }
  Bisection bisection(graph, first_share, std::move(sides), kImbalanceCost, biases);
  bisection.refine_sides();
  return bisection.balance_sides();
}

}  // namespace paulimesh::matrix
