#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "compiler/symmetry/colored_graph.h"
#include "pauli/work_budget.h"

namespace paulimesh {

// The image of each vertex.
using VertexPermutation = std::vector<uint32_t>;

struct AutomorphismQuery {
  // The vertices with the lowest colors, this many, determine an automorphism up to exchanges of other vertices that
  // have the same neighbors. The search prefers automorphisms that fix pairs of vertices with low colors.
  uint32_t base_vertex_count = 0;
  uint32_t max_order = 0;
  // Selects a subgroup of the automorphisms.
  std::function<bool(const VertexPermutation&)> is_admissible;
  // Returns the cost of a group, relative to the trivial one, from each element's images of the first
  // `costed_vertex_count` vertices, which every automorphism permutes among themselves.
  std::function<double(std::span<const VertexPermutation>)> estimate_cost;
  uint32_t costed_vertex_count = 0;
};

struct Automorphisms {
  std::vector<VertexPermutation> generators;
  bool is_complete = false;  // No limit and no cost has excluded an admissible automorphism.
};

// Returns generators of the group of admissible automorphisms, each verified edge by edge. They generate only a
// subgroup if the order would exceed `query.max_order`, if the cost would rise, or if `budget` is exhausted.
Automorphisms find_automorphisms(const ColoredGraph& graph, const AutomorphismQuery& query, WorkBudget& budget);

}  // namespace paulimesh
