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

// Returns a reader of `fields`, which are packed into `bytes`.
BitReader pack_fields(const Buffer<Field>& fields, std::vector<char>& bytes) {
  bytes.assign(fields.size() * sizeof(Field) + kBitStreamPadding, 0);
  BitWriter writer(bytes.data());
  for (const Field field : fields) writer.write_bits(field >> kFieldShift, field & kKeyWidth);
  return BitReader({bytes.data(), writer.finish_byte()});
}

TEST(BranchMessageTest, ValuesKeepTheirBitsWithAndWithoutRounding) {
  MemoryBudget budget;
  std::vector<char> bytes;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    const RoundingGrid grid = trial % 2 == 0 ? AddendRounding(kCutoff, kSine).addends : RoundingGrid();
    Truncation truncation{};
    truncation.cutoff = truncation.branch_cutoff = trial % 4 == 1 ? 0 : kCutoff;
    const AddendEstimation estimation(truncation, kSine);
    const Addend expected{grid.round_value(draw_value(random)), random() % 2 == 0};
    const double estimate = estimation.grid.round_value(expected.value + draw_value(random));
    Buffer<Field> fields(budget);
    write_estimate(fields, estimation, estimate);
    write_addend(fields, grid, estimate, expected);
    write_reply(fields, grid, expected.value);
    BitReader reader = pack_fields(fields, bytes);
    ASSERT_EQ(read_estimate(reader, estimation), estimate);
    const Addend addend = read_addend(reader, grid, estimate);
    ASSERT_EQ(addend.value, expected.value);
    ASSERT_EQ(addend.is_selected, expected.is_selected);
    ASSERT_EQ(read_reply(reader, grid), expected.value);
    ASSERT_TRUE(reader.is_in_last_byte());
  }
}

TEST(BranchMessageTest, LinkDistancesOfAnySizeDifferFromTheOtherTargets) {
  MemoryBudget budget;
  std::vector<char> bytes;
  for (const int32_t distance : {0, 1, 2, -2, 77, -77, 1 << 24, -(1 << 24)}) {
    Buffer<Field> fields(budget);
    fields.push_back(encode_integer<0>(encode_link_distance(distance)));
    BitReader reader = pack_fields(fields, bytes);
    const uint32_t target = read_integer<0>(reader);
    EXPECT_TRUE(target != kKeyTarget && target != kEndTarget) << distance;
    EXPECT_EQ(decode_link_distance(target), distance);
  }
}

}  // namespace
}  // namespace paulimesh::branch_message
