#include "engine/support/memory_budget.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// A run whose evictor releases its whole cache.
struct CachingRun {
  CachingRun(MemoryBudget& parent, uint64_t cache_bytes, uint64_t limit_bytes = UINT64_MAX)
      : budget(limit_bytes, &parent) {
    cache.reserve_bytes(cache_bytes);
    budget.set_evictor([this](uint64_t) {
      const uint64_t byte_count = cache.get_used_bytes();
      cache.release_bytes(byte_count);
      return byte_count > 0;
    });
  }
  ~CachingRun() { budget.set_evictor(nullptr); }
  CachingRun(const CachingRun&) = delete;
  CachingRun& operator=(const CachingRun&) = delete;

  MemoryBudget budget;
  MemoryBudget cache{UINT64_MAX, &budget, MemoryUse::kCache};
};

TEST(MemoryBudgetTest, RequiredBytesOmitCaches) {
  MemoryBudget root(100);
  CachingRun run(root, 30);
  run.budget.reserve_bytes(50);
  run.budget.release_bytes(40);
  EXPECT_EQ(root.get_cache_bytes(), 30);
  EXPECT_EQ(root.take_peak_required_bytes(), 50);
  EXPECT_EQ(root.take_peak_required_bytes(), 10);
}

TEST(MemoryBudgetTest, AReservationEvictsTheLargestCacheOfAnyRun) {
  MemoryBudget root(100);
  CachingRun small(root, 10);
  const CachingRun large(root, 80);
  small.budget.reserve_bytes(50);
  EXPECT_EQ(large.cache.get_used_bytes(), 0);
  EXPECT_EQ(small.cache.get_used_bytes(), 10);
  EXPECT_THROW(small.budget.reserve_bytes(51), LimitExceeded);
  EXPECT_EQ(root.get_used_bytes(), 50);
}

TEST(MemoryBudgetTest, ARunAtItsOwnLimitEvictsNoOtherCache) {
  MemoryBudget root(100);
  CachingRun limited(root, 10, 20);
  const CachingRun other(root, 50);
  limited.budget.reserve_bytes(15);
  EXPECT_EQ(limited.cache.get_used_bytes(), 0);
  EXPECT_EQ(other.cache.get_used_bytes(), 50);
}

TEST(MemoryBudgetTest, AGrantCountsOtherCachesAsFree) {
  MemoryBudget root(100);
  CachingRun run(root, 10);
  CachingRun other(root, 60);
  other.budget.reserve_bytes(25);
  EXPECT_EQ(run.budget.get_free_bytes(), 5);
  run.budget.set_granted_bytes(40);
  EXPECT_EQ(run.budget.get_free_bytes(), 30);
  run.budget.set_granted_bytes(100);
  EXPECT_EQ(run.budget.get_free_bytes(), 65);
}

}  // namespace
}  // namespace paulimesh
