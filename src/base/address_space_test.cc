#include "base/address_space.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <list>
#include <string>

#include "base/mapped_region.h"
#include "base/thread_start.h"

// A sanitizer maps terabytes.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace paulimesh {
namespace {

void exhaust_address_space() {
  constexpr rlim_t kLimitBytes = 512 << 20;
  const rlimit limit{kLimitBytes, kLimitBytes};
  setrlimit(RLIMIT_AS, &limit);
  create_address_space_reserve();
  while (mmap(nullptr, 1 << 16, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {
  }
}

template <typename Action>
bool throws_bad_alloc(const Action& action) {
  try {
    action();
  } catch (const std::bad_alloc&) {
    return true;
  }
  return false;
}

void exit_after_service_allocations() {
  exhaust_address_space();
  std::list<std::string> messages;
  if (throws_bad_alloc([&] { messages.assign(4000, std::string(1000, 'x')); })) _exit(1);
  // A run must not take what the service threads have left of the reserve.
  _exit(throws_bad_alloc([] { const MappedRegion region(4096, 0); }) ? 0 : 2);
}

void exit_after_thread_starts() {
  exhaust_address_space();
  if (!throws_bad_alloc([] { start_attempt_thread([] {}).join(); })) _exit(1);
  auto result = start_async_task([text = std::string(100, 'x')] { return text.size(); });
  _exit(result.wait_for(std::chrono::seconds(0)) == std::future_status::ready && result.get() == 100 ? 0 : 2);
}

TEST(ServiceLoopTest, RestartsAfterAFailedAllocation) {
  int start_count = 0;
  run_service_loop([&] {
    if (++start_count == 1) throw std::bad_alloc();
  });
  EXPECT_EQ(start_count, 2);
}

TEST(AddressSpaceDeathTest, SmallAllocationsOfServiceThreadsUseTheReserve) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_service_allocations(), testing::ExitedWithCode(0), "");
}

TEST(AddressSpaceDeathTest, AMissingStackIsALackOfMemoryAndATaskRunsWithoutIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_thread_starts(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace paulimesh
#endif
