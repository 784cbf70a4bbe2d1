#include "circuit/model/lattice.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <numbers>
#include <set>

namespace paulimesh {
namespace {

using testing::ElementsAre;

// Also checks that bonds are distinct and that no two in a matching share a site.
size_t count_bonds(const std::vector<Matching>& matchings) {
  std::set<std::pair<uint32_t, uint32_t>> bonds;
  for (const Matching& matching : matchings) {
    std::set<uint32_t> sites;
    for (const Bond& bond : matching) {
      EXPECT_TRUE(bonds.emplace(bond.first_site, bond.second_site).second);
      sites.insert({bond.first_site, bond.second_site});
    }
    EXPECT_EQ(sites.size(), 2 * matching.size());
  }
  return bonds.size();
}

TEST(LatticeTest, OrdersMatchingsByDirectionAndParity) {
  using SitePairs = std::vector<std::pair<uint32_t, uint32_t>>;
  std::vector<SitePairs> matchings;
  for (const Matching& matching : Lattice{2, 3}.list_nearest_matchings()) {
    matchings.emplace_back();
    for (const Bond& bond : matching) matchings.back().emplace_back(bond.first_site, bond.second_site);
  }
  EXPECT_THAT(matchings, ElementsAre(SitePairs{{0, 1}, {3, 4}}, SitePairs{{1, 2}, {4, 5}},
                                     SitePairs{{0, 3}, {1, 4}, {2, 5}}, SitePairs{}));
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

TEST(LatticeTest, TorusHasFewestMatchingsAndRightDistances) {
  struct Case {
    LatticeKind kind;
    size_t neighbor_count;
    size_t next_neighbor_count;
    double squared_next_distance;
  };
  for (const Case& test_case : {Case{LatticeKind::kSquare, 4, 4, 2}, Case{LatticeKind::kTriangular, 6, 6, 3},
                                Case{LatticeKind::kHoneycomb, 3, 6, 3}, Case{LatticeKind::kCubic, 6, 12, 2}}) {
    const Lattice lattice{6, 8, true, true, test_case.kind == LatticeKind::kCubic ? 4U : 1U, true, test_case.kind};
    EXPECT_EQ(lattice.list_nearest_matchings().size(), test_case.neighbor_count);
    for (const bool is_nearest : {true, false}) {
      const auto matchings = is_nearest ? lattice.list_nearest_matchings() : lattice.list_next_nearest_matchings();
      EXPECT_EQ(2 * count_bonds(matchings),
                lattice.get_site_count() * (is_nearest ? test_case.neighbor_count : test_case.next_neighbor_count));
      for (const Matching& matching : matchings) {
        for (const Bond& bond : matching) {
          const auto [x, y, z] = bond.displacement;
          EXPECT_NEAR(x * x + y * y + z * z, is_nearest ? 1 : test_case.squared_next_distance, 1e-12);
        }
      }
    }
  }
}

TEST(LatticeTest, KagomeTorusHasFourNeighborsAndFourNextNeighbors) {
  const Lattice lattice{3, 9, true, true, 1, true, LatticeKind::kKagome};
  for (const bool is_nearest : {true, false}) {
    const auto matchings = is_nearest ? lattice.list_nearest_matchings() : lattice.list_next_nearest_matchings();
    EXPECT_EQ(count_bonds(matchings), 2 * lattice.get_site_count());
    for (const Matching& matching : matchings) {
      EXPECT_EQ(matching.size(), lattice.get_site_count() / kKagomeCellSize);
      for (const Bond& bond : matching)
        EXPECT_NEAR(std::hypot(bond.displacement[0], bond.displacement[1]), is_nearest ? 1 : std::numbers::sqrt3,
                    1e-12);
    }
  }
}

TEST(LatticeTest, EveryPlaquetteOfATorusHasTheSameFlux) {
  // The rows and columns of the corners, counterclockwise from a site of even parity or the first of a kagome cell.
  using Loop = std::vector<std::pair<uint32_t, uint32_t>>;
  const std::vector<std::pair<LatticeKind, Loop>> cases = {
      {LatticeKind::kSquare, {{0, 0}, {0, 1}, {1, 1}, {1, 0}}},
      {LatticeKind::kSquare, {{0, 1}, {0, 2}, {1, 2}, {1, 1}}},
      {LatticeKind::kTriangular, {{0, 0}, {0, 1}, {1, 0}}},
      {LatticeKind::kTriangular, {{0, 1}, {1, 1}, {1, 0}}},
      {LatticeKind::kKagome, {{0, 0}, {0, 2}, {0, 1}}},
      {LatticeKind::kKagome, {{0, 4}, {1, 3}, {1, 2}}},
      {LatticeKind::kHoneycomb, {{0, 0}, {0, 1}, {0, 2}, {1, 2}, {1, 1}, {1, 0}}}};
  for (const auto& [kind, loop] : cases) {
    const Lattice lattice{
        .row_count = 4, .column_count = 6, .wraps_row_index = true, .wraps_column_index = true, .kind = kind};
    const double flux = 5.0 / lattice.count_torus_plaquettes();
    std::map<std::pair<uint32_t, uint32_t>, double> phases;
    for (const Matching& matching : lattice.list_nearest_matchings()) {
      for (const Bond& bond : matching) {
        phases[{bond.first_site, bond.second_site}] = flux * bond.phase_per_flux;
        phases[{bond.second_site, bond.first_site}] = -flux * bond.phase_per_flux;
      }
    }
    for (uint32_t site = 0; site < lattice.get_site_count(); ++site) {
      if ((kind == LatticeKind::kKagome ? site % kKagomeCellSize : lattice.get_sublattice(site)) != 0) continue;
      const auto get_corner = [&, &loop = loop](size_t index) {
        const auto [row, column] = loop[index % loop.size()];
        return (site / 6 + row) % 4 * 6 + (site + column) % 6;
      };
      double phase = 0;
      for (size_t index = 0; index < loop.size(); ++index)
        phase += phases.at({get_corner(index), get_corner(index + 1)});
      EXPECT_NEAR(std::remainder(phase / (2 * std::numbers::pi) - flux, 1), 0, 1e-12) << site;
    }
  }
}

}  // namespace
}  // namespace paulimesh
