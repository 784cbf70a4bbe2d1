#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/symmetry/colored_graph.h"
#include "pauli/work_budget.h"

namespace paulimesh {

// An ordered partition of a graph's vertices. A cell is a range of `vertices`, and is named by its first position.
struct VertexPartition {
  std::vector<uint32_t> vertices;
  std::vector<uint32_t> position_of_vertex;
  std::vector<uint32_t> cell_of_vertex;
  std::vector<uint32_t> size_of_cell;

  [[nodiscard]] std::span<const uint32_t> get_cell(uint32_t cell) const {
    return std::span(vertices).subspan(cell, size_of_cell[cell]);
  }
};

// One hash for each step of a refinement. Partitions that an automorphism relates have equal traces.
using RefinementTrace = std::vector<uint64_t>;

// Splits cells until all vertices of a cell have equally many neighbors in each cell (color refinement).
class PartitionRefiner {
 public:
  PartitionRefiner(const ColoredGraph& graph, WorkBudget& budget);

  // Returns the refined partition by colors, in ascending order of colors.
  VertexPartition partition_by_colors();
  // Moves `vertex` to a cell of its own and refines. An empty `trace` is filled. Otherwise the function returns false,
  // and leaves the refinement unfinished, at the first step that differs from `trace`.
  bool individualize_vertex(uint32_t vertex, VertexPartition& partition, RefinementTrace& trace);

 private:
  struct CountedVertex {
    uint64_t key = 0;  // The cell in the upper half, and the number of neighbors in the splitter in the lower half.
    uint32_t vertex = 0;
    auto operator<=>(const CountedVertex&) const = default;
  };

  void enqueue_cell(uint32_t cell);
  bool refine_partition(VertexPartition& partition, RefinementTrace& trace);
  uint64_t apply_splitter(uint32_t splitter, VertexPartition& partition);
  void split_cell(std::span<const CountedVertex> counted, VertexPartition& partition);

  const ColoredGraph& graph_;
  WorkBudget& budget_;
  std::vector<uint32_t> splitter_queue_;
  std::vector<uint8_t> is_cell_queued_;
  std::vector<uint32_t> neighbor_counts_;  // All zero between splitters.
  std::vector<CountedVertex> counted_vertices_;
};

}  // namespace paulimesh
