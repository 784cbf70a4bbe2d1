#include "engine/kernels/branch_codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>
#include <string>

namespace paulimesh {
namespace {

class KeyCodecTest : public testing::TestWithParam<uint32_t> {};

TEST_P(KeyCodecTest, RestoresKeysOfEveryLength) {
  const uint32_t mode_count = GetParam();
  const KeyFormat format(mode_count, Algebra::kMajorana);
  const KeyCodec codec(format);
  std::vector<Mode> all_modes(mode_count);
  std::iota(all_modes.begin(), all_modes.end(), Mode{0});
  std::mt19937 random(mode_count);
  std::vector<std::vector<Mode>> lists;
  for (uint32_t length = 1; length <= std::min(mode_count, 30U); ++length) {
    lists.emplace_back(all_modes.begin(), all_modes.begin() + length);
    lists.emplace_back(all_modes.end() - length, all_modes.end());
    for (int sample = 0; sample < 20; ++sample)
      std::ranges::sample(all_modes, std::back_inserter(lists.emplace_back()), length, random);
  }

  LongKeyWords long_words;
  std::string bytes(lists.size() * codec.get_max_bytes() + kBitStreamPadding, '\xff');
  BitWriter writer(bytes.data());
  for (const std::vector<Mode>& modes : lists) codec.write_key(format.pack_modes(modes, long_words.data()), writer);
  BitReader reader({bytes.data(), writer.finish_byte()});
  std::pmr::monotonic_buffer_resource long_keys;
  for (const std::vector<Mode>& modes : lists) {
    ASSERT_TRUE(format.is_same_key(codec.read_key(reader, long_keys), format.pack_modes(modes, long_words.data())))
        << testing::PrintToString(modes);
  }
  EXPECT_TRUE(reader.is_in_last_byte());
}

INSTANTIATE_TEST_SUITE_P(ModeCounts, KeyCodecTest, testing::Values(2, 64, 128, 130, 576, 1022, 1024, 4094, 8192));

TEST(CoefficientCodecTest, RestoresEveryBitAtAnyDistanceFromTheThreshold) {
  std::vector<double> values = {0.0, -0.0, 5e-324, -1.7e308};
  for (int exponent = -30; exponent < 0; ++exponent) values.push_back(std::ldexp(exponent / 7.0, exponent));
  for (const double threshold : {0.0, 1e-6, 1e308}) {
    const CoefficientCodec codec(threshold);
    std::string bytes(values.size() * CoefficientCodec::kMaxBytes + kBitStreamPadding, '\0');
    BitWriter writer(bytes.data());
    for (const double value : values) {
      codec.write_value(value, true, writer);
      codec.write_value(value, false, writer);
    }
    BitReader reader({bytes.data(), writer.finish_byte()});
    for (const double value : values) {
      EXPECT_EQ(std::bit_cast<uint64_t>(codec.read_value(true, reader)), std::bit_cast<uint64_t>(value));
      EXPECT_EQ(std::bit_cast<uint64_t>(codec.read_value(false, reader)), 0U);
    }
    EXPECT_TRUE(reader.is_in_last_byte());
  }
}

TEST(CoefficientCodecTest, TakesSevenBytesNearTheThreshold) {
  std::array<char, CoefficientCodec::kMaxBytes + kBitStreamPadding> bytes{};
  BitWriter writer(bytes.data());
  CoefficientCodec(1e-6).write_value(-3e-5, true, writer);
  EXPECT_EQ(writer.finish_byte() - bytes.data(), 7);
}

TEST(BitReaderTest, DetectsAReadPastTheEnd) {
  const std::string bytes(2 + kBitStreamPadding, '\0');
  BitReader reader({bytes.data(), 2});
  reader.read_bits(9);
  EXPECT_TRUE(reader.is_in_last_byte());
  for (int count = 0; count < 10; ++count) reader.read_word();
  EXPECT_FALSE(reader.is_in_last_byte());
}

}  // namespace
}  // namespace paulimesh
