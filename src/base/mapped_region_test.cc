#include "base/mapped_region.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(MappedRegionTest, ReusedAddressSpaceReadsAsZeros) {
  constexpr size_t kByteCount = 11 * kHugePageBytes + 5000;
  const std::byte* first_address = nullptr;
  {
    const MappedRegion region(kByteCount, 3 * kHugePageBytes);
    first_address = region.get_address();
    std::fill_n(region.get_address(), kByteCount, std::byte{7});
  }
  const MappedRegion region(kByteCount + 9000, 3 * kHugePageBytes);
  EXPECT_EQ(region.get_address(), first_address);
  EXPECT_EQ(std::count(region.get_address(), region.get_address() + kByteCount + 9000, std::byte{0}),
            kByteCount + 9000);
}

TEST(MappedRegionTest, PopulatingKeepsTheContents) {
  constexpr size_t kByteCount = 20'000;
  const MappedRegion region(kByteCount, 0);
  std::fill_n(region.get_address(), kByteCount / 2, std::byte{7});
  region.populate_range(0, kHugePageBytes);
  EXPECT_EQ(std::count(region.get_address(), region.get_address() + kByteCount, std::byte{7}), kByteCount / 2);
}

}  // namespace
}  // namespace paulimesh
