#include "base/background_evictor.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <mutex>
#include <string>

#include "base/heap_meter.h"
#include "base/resident_memory.h"

// A sanitized process has no resident limit.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace paulimesh {
namespace {

constexpr size_t kCacheBytes = 100 << 20;

// A cache that fills the resident limit, and whose evictor locks a mutex.
struct FullCache {
  FullCache() {
    reservation.set_bytes(kCacheBytes);
    contents.assign(kCacheBytes, 'x');
    budget.set_evictor([this](uint64_t) {
      const std::scoped_lock lock(mutex);
      reservation.set_bytes(0);
      return !std::exchange(contents, {}).empty();
    });
    limit_resident_memory(read_resident_bytes() + (1 << 20), 1);
  }

  MemoryBudget root_budget;
  MemoryBudget budget{UINT64_MAX, &root_budget, MemoryUse::kCache};
  Reservation reservation{budget};
  std::mutex mutex;
  std::vector<char> contents;
};

bool can_allocate(size_t byte_count) {
  const ResidentCheckScope resident_check;
  try {
    const std::vector<char> bytes(byte_count, 'y');
    return *static_cast<const volatile char*>(&bytes.back()) == 'y';
  } catch (const std::bad_alloc&) {
    return false;
  }
}

void exit_after_allocations() {
  FullCache cache;
  if (can_allocate(kCacheBytes / 2)) _exit(1);
  const BackgroundEvictor evictor(cache.root_budget);
  if (!can_allocate(kCacheBytes / 2)) _exit(2);
  _exit(can_allocate(2 * kCacheBytes) ? 3 : 0);
}

void exit_after_allocation_under_cache_mutex() {
  FullCache cache;
  const BackgroundEvictor evictor(cache.root_budget);
  if (const std::scoped_lock lock(cache.mutex); !can_allocate(kCacheBytes / 20)) _exit(1);
  std::exit(can_allocate(kCacheBytes / 2) ? 0 : 2);  // As `run` does, without destroying `evictor`.
}

TEST(BackgroundEvictorDeathTest, EveryCacheYieldsToAllocationsThatNoBudgetCounts) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_allocations(), testing::ExitedWithCode(0), "");
}

TEST(BackgroundEvictorDeathTest, AThreadThatBlocksTheEvictorUsesTheMargin) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_allocation_under_cache_mutex(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace paulimesh
#endif
