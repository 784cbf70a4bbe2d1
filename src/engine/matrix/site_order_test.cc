#include "engine/matrix/site_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace paulimesh::matrix {
namespace {

TEST(SiteOrderTest, KeyHasTheFourHighestSites) {
  constexpr uint32_t kQubitCount = 200;
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kPauli, 2 * kQubitCount);
  std::vector<ModeSite> mode_sites(orbits.get_mode_count());
  for (size_t mode = 0; mode < mode_sites.size(); ++mode) mode_sites[mode].first_mode = mode / 2 * 2;
  const SiteOrder order(orbits, mode_sites);
  const auto compute_key = [&](const ModeList& modes) { return order.compute_key(modes); };
  EXPECT_EQ(compute_key({}), 0);
  EXPECT_EQ(compute_key({2, 3, 200}), 101 << 21 | 2 << 14);
  EXPECT_EQ(compute_key({0, 4, 124, 126, 252}), 127 << 21 | 64 << 14 | 63 << 7 | 3);
  // The numbers repeat from the qubit 127 on.
  EXPECT_EQ(compute_key({254}), compute_key({0}));
}

TEST(SiteOrderTest, SortIsStableOnAnyThreads) {
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kPauli, 2);
  const OrbitHasher hasher(orbits);
  ThreadPool pool;
  pool.set_thread_count(2);
  MemoryBudget budget;
  WorkerGroup workers;
  std::mt19937_64 random(1);
  for (const int first_bit : {35, 53}) {
    for (const size_t item_count : {0, 1, 50'000}) {
      MappedArray<uint64_t> items(budget, item_count);
      std::ranges::generate(items, std::ref(random));
      std::vector<uint64_t> expected(items.begin(), items.end());
      std::ranges::stable_sort(expected, {}, [&](uint64_t item) { return item >> first_bit; });
      sort_by_high_bits({hasher, pool, budget, workers}, first_bit, items);
      EXPECT_TRUE(std::ranges::equal(items, expected)) << item_count << " items from bit " << first_bit;
    }
  }
}

}  // namespace
}  // namespace paulimesh::matrix
