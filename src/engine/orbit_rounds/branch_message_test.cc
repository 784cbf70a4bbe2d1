#include "engine/orbit_rounds/branch_message.h"

#include <gtest/gtest.h>

#include <random>

namespace paulimesh::branch_message {
namespace {

constexpr double kCutoff = 3e-6;
constexpr double kSine = 0.05;

// From a hundredth of the cutoff to 1e5 times it, with either sign.
double draw_value(std::mt19937_64& random) {
  return (random() % 2 == 0 ? kCutoff : -kCutoff) * std::pow(10, std::uniform_real_distribution(-2.0, 5.0)(random));
}

TEST(AddendRoundingTest, ErrorIsBoundedAndBothEndsOfAPairAgree) {
  const AddendRounding rounding(kCutoff, kSine);
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    const double value = draw_value(random);
    ASSERT_NEAR(rounding.compute_addend(kSine, value), kSine * value, AddendRounding::kMaxRelativeError * kCutoff);
    ASSERT_EQ(rounding.compute_addend(-kSine, value), -rounding.compute_addend(kSine, value));
    ASSERT_EQ(AddendRounding().compute_addend(kSine, value), kSine * value);
  }
}

TEST(BranchMessageTest, ValuesKeepTheirBitsWithAndWithoutRounding) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    const RoundingGrid grid = trial % 2 == 0 ? AddendRounding(kCutoff, kSine).addends : RoundingGrid();
    const Addend expected{grid.round_value(draw_value(random)), random() % 2 == 0};
    const double estimate = grid.round_value(expected.value + draw_value(random));
    std::array<char, 2 * kMaxValueBytes> bytes{};
    const char* end = write_reply(write_addend(bytes.data(), grid, estimate, expected), grid, expected.value);
    ByteReader reader(std::string_view(bytes.data(), end));
    const Addend addend = read_addend(reader, grid, estimate);
    ASSERT_EQ(addend.value, expected.value);
    ASSERT_EQ(addend.is_selected, expected.is_selected);
    ASSERT_EQ(read_reply(reader, grid), expected.value);
    ASSERT_TRUE(reader.is_at_end());
  }
}

}  // namespace
}  // namespace paulimesh::branch_message
