#include "storage/restore_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace paulimesh {
namespace {

WorkerAddress make_address(size_t index) { return {std::to_string(index), ""}; }

FileLocation make_location(uint64_t size, const std::vector<size_t>& holder_indices) {
  FileLocation location;
  location.file.size = size;
  for (const size_t index : holder_indices) location.holders.push_back(make_address(index));
  return location;
}

TEST(RestorePlanTest, CoversEveryByteOnceAndFollowsTheShares) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<FileLocation> files(1 + random() % 9);
    double total_size = 0;
    for (FileLocation& location : files) {
      const uint64_t size = 16 + random() % 100'000;
      location = make_location(size, {random() % 9, random() % 9});
      total_size += static_cast<double>(location.file.size);
    }
    std::vector<Member> members(1 + random() % 9);
    double total_share = 0;
    for (size_t rank = 0; rank < members.size(); ++rank) {
      members[rank] = {make_address(rank), static_cast<double>(1 + random() % 4)};
      total_share += members[rank].share;
    }
    const auto slices = plan_restore(files, members);
    std::vector<std::vector<RecordRange>> ranges(files.size());
    for (size_t rank = 0; rank < members.size(); ++rank) {
      uint64_t size = 0;
      for (const RestoreSlice& slice : slices[rank]) {
        size += slice.range.end - slice.range.begin;
        ranges[slice.file_index].push_back(slice.range);
      }
      EXPECT_LE(size, 1.1 * (total_size * members[rank].share / total_share + 2));
    }
    for (size_t index = 0; index < files.size(); ++index) {
      std::ranges::sort(ranges[index], {}, &RecordRange::begin);
      uint64_t offset = 0;
      for (const RecordRange& range : ranges[index]) EXPECT_EQ(range.begin, std::exchange(offset, range.end));
      EXPECT_EQ(offset, files[index].file.size);
    }
  }
}

TEST(RestorePlanTest, PrefersLocalCopies) {
  const std::vector<FileLocation> files{make_location(100, {1}), make_location(100, {0}), make_location(200, {9})};
  const auto slices = plan_restore(files, {{make_address(0)}, {make_address(1)}});
  EXPECT_EQ(slices[0][0], (RestoreSlice{1, {0, 100}}));
  EXPECT_EQ(slices[1][0], (RestoreSlice{0, {0, 100}}));
}

// File i is on workers i and i + 1, except on `lost_index`.
std::vector<FileLocation> make_ring_files(size_t count, size_t lost_index) {
  std::vector<FileLocation> files;
  for (size_t index = 0; index < count; ++index) {
    std::vector holder_indices{index, (index + 1) % count};
    std::erase(holder_indices, lost_index);
    files.push_back(make_location(1'000'000, holder_indices));
  }
  return files;
}

TEST(RestorePlanTest, SurvivorsKeepTheirFilesAtAnyRankAndANewMemberTakesTheRest) {
  const auto slices =
      plan_restore(make_ring_files(4, 1), {{make_address(9)}, {make_address(3)}, {make_address(0)}, {make_address(2)}});
  const std::array<size_t, 4> expected_indices{1, 3, 0, 2};
  for (size_t rank = 0; rank < 4; ++rank)
    EXPECT_EQ(slices[rank], (std::vector<RestoreSlice>{{expected_indices[rank], {0, 1'000'000}}}));
}

TEST(RestorePlanTest, MembersExchangeFilesSoThatAllAreReadLocally) {
  const auto slices =
      plan_restore({make_location(100, {1}), make_location(100, {1, 2})}, {{make_address(1)}, {make_address(2)}});
  EXPECT_EQ(slices[0], (std::vector<RestoreSlice>{{0, {0, 100}}}));
  EXPECT_EQ(slices[1], (std::vector<RestoreSlice>{{1, {0, 100}}}));
}

TEST(RestorePlanTest, FewMembersReadTheFileOfALostOne) {
  std::vector<Member> members;
  for (size_t index = 1; index < 500; ++index) members.push_back({make_address(index)});
  size_t reader_count = 0;
  for (const auto& slices : plan_restore(make_ring_files(500, 0), members))
    reader_count += std::ranges::count(slices, 0, &RestoreSlice::file_index);
  EXPECT_EQ(reader_count, 10);
}

}  // namespace
}  // namespace paulimesh
