#include "engine/terms/chunk_codec.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace paulimesh {
namespace {

struct CodecCase {
  uint32_t mode_count;
  Algebra algebra;
  uint32_t column_count;
};

class ChunkCodecTest : public testing::TestWithParam<CodecCase> {
 protected:
  // Each key keeps some of the highest modes of its predecessor. The columns have arbitrary bits.
  std::string make_records(size_t term_count, size_t max_length) {
    std::string records;
    std::set<Mode> modes;
    for (size_t index = 0; index < term_count; ++index) {
      modes.erase(modes.begin(), std::next(modes.begin(), static_cast<ptrdiff_t>(random_() % (modes.size() + 1))));
      const size_t length = 1 + random_() % std::min<size_t>(max_length, format_.get_mode_count());
      while (modes.size() < length) modes.insert(random_() % format_.get_mode_count());
      const std::array columns = {std::bit_cast<double>(random_()), std::bit_cast<double>(random_()), -0.0};
      LongKeyWords long_words;
      record_codec_.append_record(format_.pack_modes(ModeList(modes.begin(), modes.end()), long_words.data()),
                                  columns.data(), records);
    }
    return records;
  }

  std::multiset<std::string> split_records(std::string_view records) {
    std::multiset<std::string> split;
    std::pmr::monotonic_buffer_resource long_keys;
    for (const char* input = records.begin(); input != records.end();) {
      PackedKey key;
      std::array<double, 3> columns;
      const char* record = input;
      input = record_codec_.read_record(record, records.end(), key, columns.data(), long_keys);
      split.emplace(record, input);
    }
    return split;
  }

  std::string pack_records(std::string_view records) {
    std::string packed;
    codec_.pack_records(records, packed);
    return packed;
  }

  std::string unpack_records(std::string_view packed) {
    std::string records;
    codec_.unpack_records(packed, [&](std::string_view batch) { records += batch; });
    return records;
  }

  const KeyFormat format_{GetParam().mode_count, GetParam().algebra};
  const RecordCodec record_codec_{format_, GetParam().column_count};
  ChunkCodec codec_{format_, GetParam().column_count};
  std::mt19937_64 random_{GetParam().mode_count};
};

TEST_P(ChunkCodecTest, KeepsEveryBitOfEveryRecord) {
  for (const size_t term_count : {4000, 0, 1, 2, 300}) {
    for (const size_t max_length : {2, 12, 40}) {
      const std::string records = make_records(term_count, max_length);
      EXPECT_TRUE(split_records(unpack_records(pack_records(records))) == split_records(records))
          << term_count << " terms of at most " << max_length << " modes";
    }
  }
}

TEST_P(ChunkCodecTest, RejectsTruncatedAndExtendedInput) {
  const std::string packed = pack_records(make_records(20, 30));
  for (size_t size = 0; size < packed.size(); ++size)
    EXPECT_THROW(unpack_records(packed.substr(0, size)), std::runtime_error) << size;
  EXPECT_THROW(unpack_records(packed + '\0'), std::runtime_error);
}

// The checksums of the file detect such damage. The sanitizers check here that the codec stays within its buffers.
TEST_P(ChunkCodecTest, ADamagedByteIsRejectedOrKeepsTheTermCount) {
  const std::string packed = pack_records(make_records(20, 12));
  for (size_t bit = 0; bit < 8 * packed.size(); bit += 3) {
    std::string damaged = packed;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    try {
      EXPECT_EQ(split_records(unpack_records(damaged)).size(), 20) << bit;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(KeyFormats, ChunkCodecTest,
                         testing::Values(CodecCase{12, Algebra::kPauli, 1}, CodecCase{256, Algebra::kPauli, 3},
                                         CodecCase{256, Algebra::kMajorana, 3}, CodecCase{576, Algebra::kMajorana, 1},
                                         CodecCase{2048, Algebra::kPauli, 1},
                                         CodecCase{2 * kMaxQubitCount, Algebra::kPauli, 1}));

}  // namespace
}  // namespace paulimesh
