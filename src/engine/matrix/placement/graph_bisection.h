#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace paulimesh::matrix {

// Sets of terms, and the branches between them. The unit of both is the share of the whole operator's.
struct TrafficGraph {
  struct Edge {
    uint32_t target = 0;
    float traffic = 0;  // In both directions. Both ends list the edge.
  };

  [[nodiscard]] size_t size() const { return weights.size(); }
  [[nodiscard]] std::span<const Edge> get_edges(size_t vertex) const {
    return {edges.data() + edge_offsets[vertex], edges.data() + edge_offsets[vertex + 1]};
  }
  // Its edges are those appended since the previous vertex.
  void end_vertex(double weight, double growth) {
    growths.push_back(growth);
    weights.push_back(weight);
    edge_offsets.push_back(edges.size());
  }

  std::vector<double> weights;  // Positive.
  // The share of the new terms less the weight. A side whose sum is not 0 loses its balance in the next selection.
  std::vector<double> growths;
  std::vector<uint32_t> edge_offsets = {0};
  std::vector<Edge> edges;
};

// Both functions return for each vertex the part of its weight that goes to the first side, so that this side gets
// `first_share` of all weight and little traffic crosses. Few vertices are divided, which a hash must do.
std::vector<double> bisect_graph(const TrafficGraph& graph, double first_share);
// `biases` has for each vertex the cost, as traffic, that the first side saves over the second, for example by moving
// fewer terms. The search starts from their signs.
std::vector<double> rebalance_bisection(const TrafficGraph& graph, double first_share, std::span<const double> biases);

}  // namespace paulimesh::matrix
