#include "circuit/model/lattice.h"

#include <gmock/gmock.h>

#include <set>

namespace paulimesh {
namespace {

using testing::ElementsAre;

// Also checks that bonds are distinct and that no two in a matching share a site.
size_t count_bonds(const std::vector<Matching>& matchings) {
  std::set<Bond> bonds;
  for (const Matching& matching : matchings) {
    std::set<uint32_t> sites;
    for (const Bond& bond : matching) {
      EXPECT_TRUE(bonds.insert(bond).second);
      sites.insert({bond.first_site, bond.second_site});
    }
    EXPECT_EQ(sites.size(), 2 * matching.size());
  }
  return bonds.size();
}

TEST(LatticeTest, OrdersMatchingsByDirectionAndParity) {
  EXPECT_THAT((Lattice{2, 3}.list_nearest_matchings()), ElementsAre(Matching{{0, 1}, {3, 4}}, Matching{{1, 2}, {4, 5}},
                                                                    Matching{{0, 3}, {1, 4}, {2, 5}}, Matching{}));
}

TEST(LatticeTest, CountsEachBondOnce) {
  const std::vector<std::tuple<Lattice, size_t, size_t>> cases = {
      {{12, 12}, 264, 242},       {{3, 3, true, true}, 18, 18},  {{4, 5, true, true}, 40, 40},
      {{2, 2, true, true}, 4, 2}, {{3, 4, false, true}, 20, 16}, {{1, 4, true, true}, 4, 2},
      {{5, 1, true, true}, 5, 5}, {{1, 1, true, true}, 0, 0}};
  for (const auto& [lattice, nearest_count, next_nearest_count] : cases) {
    EXPECT_EQ(count_bonds(lattice.list_nearest_matchings()), nearest_count);
    EXPECT_EQ(count_bonds(lattice.list_next_nearest_matchings()), next_nearest_count);
  }
}

}  // namespace
}  // namespace paulimesh
