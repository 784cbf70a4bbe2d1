#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace paulimesh {

// An undirected graph without parallel edges, in compressed sparse rows.
class ColoredGraph {
 public:
  using Edge = std::pair<uint32_t, uint32_t>;

  ColoredGraph(std::vector<uint32_t> colors, std::span<const Edge> edges)
      : colors_(std::move(colors)), offsets_(colors_.size() + 2), neighbors_(2 * edges.size()) {
    for (const auto& [first, second] : edges) {
      ++offsets_[first + 2];
      ++offsets_[second + 2];
    }
    for (size_t index = 2; index < offsets_.size(); ++index) offsets_[index] += offsets_[index - 1];
    for (const auto& [first, second] : edges) {
      neighbors_[offsets_[first + 1]++] = second;
      neighbors_[offsets_[second + 1]++] = first;
    }
  }

  [[nodiscard]] uint32_t get_vertex_count() const { return static_cast<uint32_t>(colors_.size()); }
  [[nodiscard]] size_t get_edge_count() const { return neighbors_.size() / 2; }
  [[nodiscard]] uint32_t get_color(uint32_t vertex) const { return colors_[vertex]; }
  void set_color(uint32_t vertex, uint32_t color) { colors_[vertex] = color; }
  // In the order of the constructor's `edges`.
  [[nodiscard]] std::span<const uint32_t> get_neighbors(uint32_t vertex) const {
    return std::span(neighbors_).subspan(offsets_[vertex], offsets_[vertex + 1] - offsets_[vertex]);
  }

 private:
  std::vector<uint32_t> colors_;
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> neighbors_;
};

}  // namespace paulimesh
