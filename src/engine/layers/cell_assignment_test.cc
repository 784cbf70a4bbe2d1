#include "engine/layers/cell_assignment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "partition/shares.h"

namespace paulimesh::layers {
namespace {

constexpr uint32_t kTestCellBitCount = 3;
constexpr uint32_t kTestClassCount = 128;

// Returns the owner of each label, for 8 cells of 16 slices with equal work and no symmetry.
std::vector<uint32_t> assign_equal_cells(const std::vector<double>& shares) {
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kMajorana, 8);
  const matrix::LabelClasses classes(orbits, {1, 2, 4, 8, 16, 32, 64, 0});
  const std::vector<double> fractions = normalize_shares(shares);
  const matrix::TermMap map = balance_slices(classes, assign_cells(classes, kTestCellBitCount, fractions),
                                             {std::vector<uint64_t>(kTestClassCount, 1), {}}, fractions);
  std::vector<uint32_t> owners(kTestClassCount);
  for (matrix::Label label = 0; label < kTestClassCount; ++label) owners[label] = map.get_owner(label, {});
  return owners;
}

TEST(CellAssignmentTest, EqualSharesGetWholeCells) {
  const std::vector<uint32_t> owners = assign_equal_cells(std::vector<double>(8, 1));
  for (matrix::Label label = 0; label < kTestClassCount; ++label) EXPECT_EQ(owners[label], label % 8);
}

TEST(CellAssignmentTest, LoadsExceedTheSharesByAtMostOneSlice) {
  for (const std::vector<double>& shares :
       {std::vector<double>(7, 1), std::vector<double>(11, 1), std::vector<double>{12, 0, 1, 3},
        std::vector<double>{1.2, 0.7, 1, 1, 1, 1}}) {
    const std::vector<uint32_t> owners = assign_equal_cells(shares);
    const std::vector<double> fractions = normalize_shares(shares);
    for (uint32_t rank = 0; rank < shares.size(); ++rank) {
      const auto slice_count = static_cast<double>(std::ranges::count(owners, rank));
      EXPECT_LT(slice_count, 1.03 * fractions[rank] * kTestClassCount + 1) << "rank " << rank;
    }
  }
}

TEST(CellAssignmentTest, MeasuredSurplusMovesAsNeighboringSlices) {
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kMajorana, 8);
  const matrix::LabelClasses classes(orbits, {1, 2, 4, 8, 16, 32, 64, 0});
  const std::vector<double> shares(8, 0.125);
  const matrix::TermMap old_map = assign_cells(classes, kTestCellBitCount, shares);
  ClassLoads loads{std::vector<uint64_t>(kTestClassCount, 1), std::vector<uint64_t>(kTestClassCount)};
  constexpr matrix::Label kNeighborDifference = 32;
  loads.affinities[kNeighborDifference] = 1;
  const matrix::TermMap map =
      balance_slices(classes, old_map, loads, shares, std::vector<double>{8, 6, 7, 7, 7, 7, 7, 7});
  std::vector<matrix::Label> moved_labels;
  for (matrix::Label label = 0; label < kTestClassCount; ++label) {
    if (map.get_owner(label, {}) == old_map.get_owner(label, {})) continue;
    EXPECT_EQ(old_map.get_owner(label, {}), 0);
    EXPECT_EQ(map.get_owner(label, {}), 1);
    moved_labels.push_back(label);
  }
  ASSERT_EQ(moved_labels.size(), 2);
  EXPECT_EQ(moved_labels[0] ^ moved_labels[1], kNeighborDifference);
}

}  // namespace
}  // namespace paulimesh::layers
