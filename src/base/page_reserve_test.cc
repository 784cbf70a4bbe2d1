#include "base/page_reserve.h"

#include <gtest/gtest.h>

#include "base/resident_memory.h"

namespace paulimesh {
namespace {

constexpr uint64_t kReserveCapacityBytes = 8 * kHugePageBytes;
constexpr uint64_t kLargeGrowthBytes = uint64_t{1} << 40;

void fill_reserve(PageReserve& reserve) {
  reserve.set_expected_growth(kLargeGrowthBytes);
  while (reserve.get_reserved_bytes() < kReserveCapacityBytes)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

TEST(PageReserveTest, ReleasesPagesOnlyForAllocationsBeyondTheExpectedSize) {
  PageReserve reserve(kReserveCapacityBytes, 2);
  fill_reserve(reserve);
  PageReserve::release_for_allocation(read_resident_bytes(), kReserveCapacityBytes);
  EXPECT_EQ(reserve.get_reserved_bytes(), kReserveCapacityBytes);

  reserve.set_expected_growth(3 * kHugePageBytes);
  EXPECT_EQ(reserve.get_reserved_bytes(), 3 * kHugePageBytes);
  PageReserve::release_for_allocation(read_resident_bytes(), kReserveCapacityBytes);
  EXPECT_EQ(reserve.get_reserved_bytes(), 0);
}

TEST(PageReserveTest, ClosingReleasesAllPagesAndAdmitsAnotherInstance) {
  PageReserve reserve(kReserveCapacityBytes, 2);
  fill_reserve(reserve);
  PageReserve::close_current();
  EXPECT_EQ(reserve.get_reserved_bytes(), 0);

  PageReserve later_reserve(kReserveCapacityBytes, 1);
  fill_reserve(later_reserve);
  EXPECT_EQ(reserve.get_reserved_bytes(), 0);
}

}  // namespace
}  // namespace paulimesh
