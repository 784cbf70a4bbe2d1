#include "compiler/symmetry/automorphism_search.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>
#include <optional>

#include "compiler/symmetry/partition_refiner.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxBaseLength = 256;
// Costs are estimates, so a larger group is preferred unless it costs this much more than the cheapest one.
constexpr double kMaxCostRatio = 1.15;

// Individualization and refinement: the first path of the search tree ends in a reference leaf, and each other leaf
// with the same traces is a candidate. Levels are searched from the last, so the group grows along a stabilizer chain.
class AutomorphismSearch {
 public:
  AutomorphismSearch(const ColoredGraph& graph, const AutomorphismQuery& query, WorkBudget& budget)
      : graph_(graph), query_(query), budget_(budget), refiner_(graph, budget) {}

  Automorphisms find_generators() {
    if (!descend_first_path()) return {};
    for (size_t level = levels_.size(); level-- > 0;) search_level(level);
    return {std::move(generators_), !has_rejected_generator_ && !has_reached_limit()};
  }

 private:
  struct Level {
    VertexPartition partition;  // Before the base vertex is individualized.
    uint32_t target_cell = 0;
    RefinementTrace trace;

    [[nodiscard]] uint32_t get_base_vertex() const { return partition.vertices[target_cell]; }
  };

  [[nodiscard]] bool has_reached_limit() const { return 2 * order_ > query_.max_order || budget_.is_exhausted(); }

  // Returns the first of the smallest cells that have several base vertices.
  [[nodiscard]] std::optional<uint32_t> select_target_cell(const VertexPartition& partition) const {
    std::optional<uint32_t> target;
    for (uint32_t cell = 0; cell < query_.base_vertex_count; cell += partition.size_of_cell[cell]) {
      const uint32_t size = partition.size_of_cell[cell];
      if (size > 1 && (!target || size < partition.size_of_cell[*target])) target = cell;
    }
    return target;
  }

  bool descend_first_path() {
    VertexPartition partition = refiner_.partition_by_colors();
    while (const std::optional<uint32_t> cell = select_target_cell(partition)) {
      budget_.charge_operations(graph_.get_vertex_count());
      if (budget_.is_exhausted() || levels_.size() == kMaxBaseLength) return false;
      Level& level = levels_.emplace_back(Level{partition, *cell, {}});
      refiner_.individualize_vertex(level.get_base_vertex(), partition, level.trace);
    }
    reference_leaf_ = std::move(partition.vertices);
    return true;
  }

  void search_level(size_t level) {
    const VertexPartition& partition = levels_[level].partition;
    std::vector<uint32_t> visited_vertices{levels_[level].get_base_vertex()};
    std::vector<bool> is_visited(graph_.get_vertex_count());
    is_visited[visited_vertices.front()] = true;
    for (const uint32_t vertex : partition.get_cell(levels_[level].target_cell)) {
      if (has_reached_limit()) return;
      if (is_visited[vertex]) continue;
      if (std::optional<VertexPermutation> automorphism = search_subtree(level, partition, vertex)) {
        try_add_generator(std::move(*automorphism));
      }
      // The other vertices of a visited vertex's orbit would give the same outcome.
      is_visited[vertex] = true;
      visited_vertices.push_back(vertex);
      for (size_t index = 0; index < visited_vertices.size(); ++index) {
        for (const VertexPermutation& generator : generators_) {
          const uint32_t image = generator[visited_vertices[index]];
          if (!is_visited[image]) visited_vertices.push_back(image);
          is_visited[image] = true;
        }
      }
      budget_.charge_operations(visited_vertices.size());
    }
  }

  // Returns an admissible automorphism that maps the partition of `level` to `partition`, and its base to `vertex`.
  std::optional<VertexPermutation> search_subtree(size_t level, VertexPartition partition, uint32_t vertex) {
    budget_.charge_operations(graph_.get_vertex_count() / 8);
    if (!refiner_.individualize_vertex(vertex, partition, levels_[level].trace)) return std::nullopt;
    if (level + 1 == levels_.size()) return check_leaf(partition.vertices);
    const Level& next = levels_[level + 1];
    if (partition.size_of_cell[next.target_cell] != next.partition.size_of_cell[next.target_cell]) return std::nullopt;
    // An automorphism that fixes the later base vertices is likely to generate the smallest group.
    const std::span cell = partition.get_cell(next.target_cell);
    const size_t first_index = std::ranges::find(cell, next.get_base_vertex()) - cell.begin();
    for (size_t offset = 0; offset < cell.size() && !budget_.is_exhausted(); ++offset) {
      const uint32_t candidate = cell[(first_index + offset) % cell.size()];
      if (auto automorphism = search_subtree(level + 1, partition, candidate)) return automorphism;
    }
    return std::nullopt;
  }

  std::optional<VertexPermutation> check_leaf(std::span<const uint32_t> leaf) {
    budget_.charge_operations(graph_.get_edge_count());
    VertexPermutation images(leaf.size());
    for (size_t position = 0; position < leaf.size(); ++position) images[reference_leaf_[position]] = leaf[position];
    std::vector<uint32_t> last_neighbor_of_vertex(leaf.size(), UINT32_MAX);
    for (uint32_t vertex = 0; vertex < leaf.size(); ++vertex) {
      const uint32_t image = images[vertex];
      if (graph_.get_color(image) != graph_.get_color(vertex)) return std::nullopt;
      for (const uint32_t neighbor : graph_.get_neighbors(image)) last_neighbor_of_vertex[neighbor] = image;
      for (const uint32_t neighbor : graph_.get_neighbors(vertex)) {
        if (last_neighbor_of_vertex[images[neighbor]] != image) return std::nullopt;
      }
    }
    if (!query_.is_admissible(images)) return std::nullopt;
    return images;
  }

  // Returns the elements that the generators produce, on the costed vertices, or nothing if there are too many.
  std::optional<std::vector<VertexPermutation>> list_elements() {
    std::vector<std::vector<uint32_t>> base_images(1);  // They identify an element.
    for (const Level& level : levels_) base_images.front().push_back(level.get_base_vertex());
    boost::unordered_flat_set<std::vector<uint32_t>> known_images(base_images.begin(), base_images.end());
    std::vector<std::pair<size_t, const VertexPermutation*>> factors;  // Of each element but the identity.
    std::vector<uint32_t> product;
    for (size_t index = 0; index < base_images.size(); ++index) {
      budget_.charge_operations(generators_.size() * (2 + levels_.size() / 4));
      for (const VertexPermutation& generator : generators_) {
        product = base_images[index];
        for (uint32_t& vertex : product) vertex = generator[vertex];
        if (!known_images.insert(product).second) continue;
        if (base_images.size() == query_.max_order) return std::nullopt;
        base_images.push_back(product);
        factors.emplace_back(index, &generator);
      }
    }
    std::vector<VertexPermutation> elements(1, VertexPermutation(query_.costed_vertex_count));
    std::iota(elements.front().begin(), elements.front().end(), 0);
    for (const auto& [index, generator] : factors) {
      elements.push_back(elements[index]);
      for (uint32_t& vertex : elements.back()) vertex = (*generator)[vertex];
    }
    budget_.charge_operations(elements.size() * (16 + query_.costed_vertex_count / 16));
    return elements;
  }

  void try_add_generator(VertexPermutation generator) {
    generators_.push_back(std::move(generator));
    if (const std::optional<std::vector<VertexPermutation>> elements = list_elements()) {
      const double cost = query_.estimate_cost(*elements);
      if (cost <= kMaxCostRatio * min_cost_) {
        order_ = elements->size();
        min_cost_ = std::min(min_cost_, cost);
        return;
      }
    }
    generators_.pop_back();
    has_rejected_generator_ = true;
  }

  const ColoredGraph& graph_;
  const AutomorphismQuery& query_;
  WorkBudget& budget_;
  PartitionRefiner refiner_;
  std::vector<Level> levels_;
  std::vector<uint32_t> reference_leaf_;
  std::vector<VertexPermutation> generators_;
  size_t order_ = 1;
  double min_cost_ = 1;
  bool has_rejected_generator_ = false;
};

}  // namespace

Automorphisms find_automorphisms(const ColoredGraph& graph, const AutomorphismQuery& query, WorkBudget& budget) {
  return AutomorphismSearch(graph, query, budget).find_generators();
}

}  // namespace paulimesh
