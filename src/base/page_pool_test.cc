#include "base/page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

namespace paulimesh {
namespace {

bool has_only(const MappedRegion& region, size_t byte_count, std::byte value) {
  return std::ranges::all_of(std::span(region.get_address(), byte_count),
                             [&](std::byte byte) { return byte == value; });
}

TEST(PagePoolTest, RegionsAreZeroFilledAndDisjoint) {
  ThreadPool threads;
  PagePool pool(1 << 18, 0, threads);
  const PagePool::Scope scope(&pool);
  // Together they sometimes exceed the pool.
  std::vector<MappedRegion> regions(12);
  std::vector<size_t> sizes(regions.size());
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const size_t index = random() % regions.size();
    const auto marker = static_cast<std::byte>(index + 1);
    ASSERT_TRUE(has_only(regions[index], sizes[index], marker));
    sizes[index] = 1 + random() % 40'000;
    regions[index] = MappedRegion(sizes[index], 0);
    ASSERT_TRUE(has_only(regions[index], sizes[index], std::byte{0}));
    std::fill_n(regions[index].get_address(), sizes[index], marker);
  }
}

TEST(PagePoolTest, AdjacentFreeRangesServeALargerRegion) {
  constexpr size_t kSize = kHugePageBytes;
  ThreadPool threads;
  threads.set_thread_count(2);
  PagePool pool(4 * kSize, 2 * kSize, threads);
  const PagePool::Scope scope(&pool);
  std::vector<MappedRegion> regions;
  while (regions.size() < 3) std::fill_n(regions.emplace_back(kSize, 0).get_address(), kSize, std::byte{1});
  const std::byte* const first_address = regions[0].get_address();
  for (const size_t index : {0, 2, 1}) regions[index] = {};
  const MappedRegion region(3 * kSize, 0);
  EXPECT_EQ(region.get_address(), first_address);
  EXPECT_TRUE(has_only(region, 3 * kSize, std::byte{0}));
}

TEST(PagePoolTest, ClosingDiscardsOnlyFreePages) {
  constexpr size_t kSize = 10'000;
  ThreadPool threads;
  PagePool pool(1 << 18, 0, threads);
  const PagePool::Scope scope(&pool);
  MappedRegion kept_region(kSize, 0);
  std::fill_n(kept_region.get_address(), kSize, std::byte{1});
  std::byte* const freed_address = pool.allocate_bytes(kSize);
  *freed_address = std::byte{1};
  pool.free_bytes(freed_address, kSize);
  ASSERT_EQ(*freed_address, std::byte{1});

  PagePool::close_all();
  EXPECT_EQ(*freed_address, std::byte{0});
  EXPECT_TRUE(has_only(kept_region, kSize, std::byte{1}));
  EXPECT_EQ(pool.allocate_bytes(kSize), nullptr);
  const std::byte* const kept_address = kept_region.get_address();
  kept_region = {};
  EXPECT_EQ(*kept_address, std::byte{0});
}

}  // namespace
}  // namespace paulimesh
