#include "base/memory_budget.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <atomic>
#include <cstdlib>
#include <thread>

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

[[noreturn]] void exit_after_concurrent_trims() {
  std::atomic<int> started_count = 0;
  const auto trim_heap = [&] {
    for (++started_count; started_count < 2;) {
    }
    malloc_trim(0);
  };
  std::thread other_thread(trim_heap);
  trim_heap();
  other_thread.join();
  std::_Exit(0);
}

TEST(MemoryBudgetDeathTest, TheFirstTrimsOfAProcessMayBeConcurrent) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (int process_index = 0; process_index < 20; ++process_index)
    EXPECT_EXIT(exit_after_concurrent_trims(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace paulimesh
