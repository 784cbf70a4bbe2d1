#include "engine/matrix/placement/owner_refinement.h"

#include <gtest/gtest.h>

namespace paulimesh::matrix {
namespace {

constexpr uint32_t kChainVertexCount = 300;

// A chain of equal vertices.
TrafficGraph make_chain_graph() {
  constexpr float kTraffic = 0.1F / kChainVertexCount;
  TrafficGraph graph;
  for (uint32_t vertex = 0; vertex < kChainVertexCount; ++vertex) {
    if (vertex > 0) graph.edges.push_back({vertex - 1, kTraffic});
    if (vertex + 1 < kChainVertexCount) graph.edges.push_back({vertex + 1, kTraffic});
    graph.end_vertex(1.0 / kChainVertexCount, 0);
  }
  return graph;
}

// Returns the owners after refine_owners.
std::vector<uint16_t> refine_chain(const std::vector<uint16_t>& owners, const std::vector<uint16_t>& current_owners,
                                   const std::vector<double>& shares) {
  std::vector<std::vector<ClassPart>> parts(owners.size());
  for (size_t vertex = 0; vertex < owners.size(); ++vertex) parts[vertex] = {{owners[vertex], 1.0 / kChainVertexCount}};
  refine_owners({make_chain_graph(), shares, current_owners, 0.5}, parts);
  std::vector<uint16_t> refined_owners(owners.size());
  for (size_t vertex = 0; vertex < owners.size(); ++vertex) refined_owners[vertex] = parts[vertex].front().owner;
  return refined_owners;
}

std::vector<uint16_t> list_chain_thirds() {
  std::vector<uint16_t> owners(kChainVertexCount);
  for (size_t vertex = 0; vertex < owners.size(); ++vertex) owners[vertex] = 3 * vertex / kChainVertexCount;
  return owners;
}

TEST(OwnerRefinementTest, UndoesNeedlessMovesAndCuts) {
  const std::vector<uint16_t> expected = list_chain_thirds();
  const std::vector<double> shares(3, 1.0 / 3);
  std::vector<uint16_t> owners = expected;
  std::swap(owners[50], owners[250]);
  EXPECT_EQ(refine_chain(owners, std::vector(kChainVertexCount, kNoOwner), shares), expected);
  std::swap_ranges(&owners[10], &owners[40], &owners[110]);
  EXPECT_EQ(refine_chain(owners, expected, shares), expected);
}

TEST(OwnerRefinementTest, GivesNothingToAWorkerWithoutAShare) {
  std::vector<uint16_t> expected(kChainVertexCount, 0);
  std::fill(expected.begin() + kChainVertexCount / 2, expected.end(), 2);
  EXPECT_EQ(refine_chain(expected, list_chain_thirds(), {0.5, 0, 0.5}), expected);
}

TEST(OwnerRefinementTest, UnbalancedResultChangesNothing) {
  // No vertex has a neighbor on the last worker.
  std::vector<uint16_t> owners = list_chain_thirds();
  std::swap(owners[50], owners[250]);
  EXPECT_EQ(refine_chain(owners, std::vector(kChainVertexCount, kNoOwner), std::vector(4, 0.25)), owners);
}

}  // namespace
}  // namespace paulimesh::matrix
