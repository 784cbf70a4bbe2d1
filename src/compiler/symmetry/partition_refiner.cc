#include "compiler/symmetry/partition_refiner.h"

#include <algorithm>
#include <numeric>

#include "pauli/hashing.h"

namespace paulimesh {

PartitionRefiner::PartitionRefiner(const ColoredGraph& graph, WorkBudget& budget)
    : graph_(graph),
      budget_(budget),
      is_cell_queued_(graph.get_vertex_count()),
      neighbor_counts_(graph.get_vertex_count()) {}

VertexPartition PartitionRefiner::partition_by_colors() {
  const std::vector<uint32_t> zeros(graph_.get_vertex_count());
  VertexPartition partition{zeros, zeros, zeros, zeros};
  std::iota(partition.vertices.begin(), partition.vertices.end(), 0);
  std::ranges::stable_sort(partition.vertices, {}, [&](uint32_t vertex) { return graph_.get_color(vertex); });
  uint32_t cell = 0;
  for (uint32_t position = 0; position < partition.vertices.size(); ++position) {
    const uint32_t vertex = partition.vertices[position];
    if (graph_.get_color(vertex) != graph_.get_color(partition.vertices[cell])) cell = position;
    partition.position_of_vertex[vertex] = position;
    partition.cell_of_vertex[vertex] = cell;
    ++partition.size_of_cell[cell];
    enqueue_cell(cell);
  }
  RefinementTrace trace;
  refine_partition(partition, trace);
  return partition;
}

bool PartitionRefiner::individualize_vertex(uint32_t vertex, VertexPartition& partition, RefinementTrace& trace) {
  const CountedVertex counted{uint64_t{partition.cell_of_vertex[vertex]} << 32, vertex};
  split_cell({&counted, 1}, partition);
  return refine_partition(partition, trace);
}

void PartitionRefiner::enqueue_cell(uint32_t cell) {
  if (std::exchange(is_cell_queued_[cell], 1) == 0) splitter_queue_.push_back(cell);
}

bool PartitionRefiner::refine_partition(VertexPartition& partition, RefinementTrace& trace) {
  const bool records_trace = trace.empty();
  bool matches_trace = true;
  for (size_t index = 0; index < splitter_queue_.size(); ++index) {
    is_cell_queued_[splitter_queue_[index]] = 0;
    if (!matches_trace) continue;
    const uint64_t hash = apply_splitter(splitter_queue_[index], partition);
    if (records_trace) trace.push_back(hash);
    matches_trace = index < trace.size() && trace[index] == hash;
  }
  matches_trace &= splitter_queue_.size() == trace.size();
  splitter_queue_.clear();
  return matches_trace;
}

// Splits each cell by its vertices' numbers of neighbors in the cell `splitter`. Returns a hash of those numbers.
uint64_t PartitionRefiner::apply_splitter(uint32_t splitter, VertexPartition& partition) {
  counted_vertices_.clear();
  for (const uint32_t vertex : partition.get_cell(splitter)) {
    budget_.charge_operations(graph_.get_neighbors(vertex).size() + 1);
    for (const uint32_t neighbor : graph_.get_neighbors(vertex)) {
      const uint32_t cell = partition.cell_of_vertex[neighbor];
      if (partition.size_of_cell[cell] > 1 && neighbor_counts_[neighbor]++ == 0) {
        counted_vertices_.push_back({uint64_t{cell} << 32, neighbor});
      }
    }
  }
  uint64_t hash = splitter;
  for (CountedVertex& counted : counted_vertices_) {
    counted.key |= std::exchange(neighbor_counts_[counted.vertex], 0);
    hash += mix_hash(0, counted.key);
  }
  std::sort(counted_vertices_.begin(), counted_vertices_.end());
  for (std::span<const CountedVertex> remaining = counted_vertices_; !remaining.empty();) {
    size_t count = 1;
    while (count < remaining.size() && remaining[count].key >> 32 == remaining.front().key >> 32) ++count;
    split_cell(remaining.first(count), partition);
    remaining = remaining.subspan(count);
  }
  return hash;
}

// Moves `counted`, sorted vertices of one cell, to the end of that cell, and makes a cell for each of their keys.
void PartitionRefiner::split_cell(std::span<const CountedVertex> counted, VertexPartition& partition) {
  const uint32_t first_cell = counted.front().key >> 32;
  const uint32_t end_position = first_cell + partition.size_of_cell[first_cell];
  uint32_t position = end_position - counted.size();
  if (position == first_cell && counted.front().key == counted.back().key) return;
  partition.size_of_cell[first_cell] = position - first_cell;
  uint32_t cell = position;
  for (size_t index = 0; index < counted.size(); ++index, ++position) {
    if (index == 0 || counted[index].key != counted[index - 1].key) cell = position;
    const uint32_t vertex = counted[index].vertex;
    const uint32_t displaced_vertex = partition.vertices[position];
    std::swap(partition.vertices[position], partition.vertices[partition.position_of_vertex[vertex]]);
    std::swap(partition.position_of_vertex[vertex], partition.position_of_vertex[displaced_vertex]);
    partition.cell_of_vertex[vertex] = cell;
    partition.size_of_cell[cell] = position + 1 - cell;
  }
  // If the old cell has been a splitter, the counts for its largest part follow from those for the others.
  uint32_t skipped_cell = first_cell;
  for (cell = first_cell; cell < end_position && is_cell_queued_[first_cell] == 0;
       cell += partition.size_of_cell[cell]) {
    if (partition.size_of_cell[cell] > partition.size_of_cell[skipped_cell]) skipped_cell = cell;
  }
  for (cell = first_cell; cell < end_position; cell += partition.size_of_cell[cell]) {
    if (cell != skipped_cell) enqueue_cell(cell);
  }
}

}  // namespace paulimesh
