#include "engine/terms/key_format.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

ModeList draw_modes(uint32_t mode_count, size_t length, std::mt19937& random) {
  ModeList all_modes(mode_count);
  std::iota(all_modes.begin(), all_modes.end(), 0);
  ModeList modes;
  std::sample(all_modes.begin(), all_modes.end(), std::back_inserter(modes), length, random);
  return modes;
}

class KeyFormatTest : public testing::TestWithParam<uint32_t> {
 protected:
  const KeyFormat format_{GetParam(), Algebra::kMajorana};
  std::mt19937 random_{GetParam()};
};

TEST_P(KeyFormatTest, StoredKeysOfEveryLengthKeepTheirModes) {
  for (size_t length = 1; length <= 40; ++length) {
    const ModeList modes = draw_modes(GetParam(), length, random_);
    LongKeyWords long_words;
    const PackedKey key = format_.pack_modes(modes, long_words.data());
    const SizeClass size_class = format_.get_size_class(key);
    std::vector<uint64_t> stored(format_.get_word_count(size_class));
    format_.store_key(key, size_class, stored.data());
    const PackedKey loaded = KeyFormat::load_key(stored.data(), size_class);
    ModeList unpacked;
    format_.unpack_modes(loaded, unpacked);
    EXPECT_EQ(unpacked, modes);
    EXPECT_EQ(format_.hash_key(loaded), format_.hash_key(key));
    EXPECT_LE(modes.size(), format_.get_max_length(size_class));
  }
}

TEST_P(KeyFormatTest, TogglingGivesTheKeyOfTheSymmetricDifference) {
  for (size_t length = 5; length <= 40; ++length) {
    const ModeList modes = draw_modes(GetParam(), length, random_);
    ModeList generator = draw_modes(GetParam(), 1, random_);
    if (generator[0] != modes[2]) generator.push_back(modes[2]);
    std::sort(generator.begin(), generator.end());
    ModeList product;
    std::set_symmetric_difference(modes.begin(), modes.end(), generator.begin(), generator.end(),
                                  std::back_inserter(product));
    std::array<LongKeyWords, 3> words;
    const PackedKey key = format_.pack_modes(modes, words[0].data());
    const PackedKey toggled = format_.toggle_modes(key, generator, words[1].data());
    EXPECT_TRUE(format_.is_same_key(toggled, format_.pack_modes(product, words[2].data())));
    EXPECT_FALSE(format_.is_same_key(toggled, key));
  }
}

TEST_P(KeyFormatTest, RecordsKeepKeysAndRejectTruncation) {
  const RecordCodec codec(format_, 1);
  std::pmr::monotonic_buffer_resource long_keys;
  for (size_t length = 1; length <= 40; ++length) {
    LongKeyWords long_words;
    const PackedKey key = format_.pack_modes(draw_modes(GetParam(), length, random_), long_words.data());
    const double coefficient = -0.25;
    std::string record;
    codec.append_record(key, &coefficient, record);
    PackedKey decoded;
    double decoded_coefficient = 0;
    const char* end = record.data() + record.size();
    EXPECT_EQ(codec.read_record(record.data(), end, decoded, &decoded_coefficient, long_keys), end);
    EXPECT_TRUE(format_.is_same_key(decoded, key));
    EXPECT_EQ(decoded_coefficient, coefficient);
    EXPECT_THROW(codec.read_record(record.data(), end - 1, decoded, &decoded_coefficient, long_keys),
                 std::runtime_error);
  }
}

INSTANTIATE_TEST_SUITE_P(ModeCounts, KeyFormatTest, testing::Values(64, 128, 130, 576, 1022, 1024, 8192));

}  // namespace
}  // namespace paulimesh
