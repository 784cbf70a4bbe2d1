#include "job/byte_size.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(ByteSizeTest, ParsesBinaryAndDecimalUnits) {
  EXPECT_EQ(parse_byte_size("4GiB"), 4ULL << 30);
  EXPECT_EQ(parse_byte_size("4g"), 4ULL << 30);
  EXPECT_EQ(parse_byte_size("4GB"), 4'000'000'000);
  EXPECT_EQ(parse_byte_size("1.5 MiB"), 3 << 19);
  EXPECT_EQ(parse_byte_size("1000"), 1000);
}

TEST(ByteSizeTest, RejectsInvalidSizes) {
  for (const char* text : {"", "GiB", "0", "-1G", "4X", "4Gi8", "nan", "inf", "1e30"}) {
    EXPECT_EQ(parse_byte_size(text), std::nullopt) << text;
  }
}

TEST(ByteSizeTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(format_byte_size(1023), "1023 B");
  EXPECT_EQ(format_byte_size(3ULL << 29), "1.5 GiB");
  EXPECT_EQ(format_byte_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace paulimesh
