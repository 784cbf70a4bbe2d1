#include <algorithm>
#include <bit>
#include <numeric>
#include <stdexcept>

#include <gtest/gtest.h>

#include "partition/planner.h"

namespace paulimesh {
namespace {

std::vector<double> sum_by_owner(const PartitionMap& map, const std::vector<uint64_t>& counts, size_t worker_count) {
  std::vector<double> sums(worker_count);
  for (size_t partition = 0; partition < counts.size(); ++partition) {
    sums.at(map.owner_of_partition[partition]) += static_cast<double>(counts[partition]);
  }
  return sums;
}

TEST(RandomMapTest, PartitionsFollowTheShares) {
  const PartitionMap map = make_random_map(40, 2048, std::vector<double>{1, 0, 3, 4});
  EXPECT_EQ(sum_by_owner(map, std::vector<uint64_t>(2048, 1), 4), (std::vector<double>{256, 0, 768, 1024}));
}

TEST(RandomMapTest, OnlyTheOwnersDependOnTheShares) {
  const PartitionMap first = make_random_map(40, 7, std::vector<double>{1});
  const PartitionMap second = make_random_map(40, 7, std::vector<double>{1, 2, 3});
  EXPECT_EQ(first.mode_labels, second.mode_labels);
  EXPECT_EQ(first.partition_of_label, second.partition_of_label);
  EXPECT_EQ(std::ranges::max(first.partition_of_label), 6);
}

TEST(RandomMapTest, LabelsOfOneParityReachAllPartitionsEvenly) {
  const PartitionMap map = make_random_map(16, 64, std::vector<double>{1});
  for (const uint32_t mask : {0x0001U, 0x8000U, 0x00ffU, 0xffffU}) {
    std::vector<double> counts(64);
    for (uint32_t label = 0; label < kLabelCount; ++label) {
      if (std::popcount(label & mask) % 2 == 0) ++counts[map.partition_of_label[label]];
    }
    for (const double count : counts) EXPECT_NEAR(count, 512, 64) << "mask " << mask;
  }
}

TEST(RandomMapTest, InvalidArgumentsAreRejected) {
  EXPECT_THROW(make_random_map(4, 0, std::vector<double>{1}), std::invalid_argument);
  EXPECT_THROW(make_random_map(4, kLabelCount + 1, std::vector<double>{1}), std::invalid_argument);
  EXPECT_THROW(make_random_map(4, 8, {}), std::invalid_argument);
  EXPECT_THROW(make_random_map(4, 8, std::vector<double>{0, 0}), std::invalid_argument);
  EXPECT_THROW(make_random_map(4, 8, std::vector<double>{2, -1}), std::invalid_argument);
}

TEST(AssignPartitionsTest, WorkerWithAPartitionAtFiveTimesTheMeanGivesUpOthers) {
  const std::vector<double> shares(8, 1);
  PartitionMap map = make_random_map(4, 128, shares);
  std::vector<uint64_t> counts(128, uint64_t{1} << 33);
  counts[3] *= 5;
  assign_partitions(map, counts, shares);
  EXPECT_EQ(std::ranges::max(sum_by_owner(map, counts, 8)), 17 * 0x1p33);
}

TEST(AssignPartitionsTest, OnlyTheNecessaryPartitionsMove) {
  const PartitionMap initial = make_random_map(4, 600, std::vector<double>(4, 1));
  const std::vector<uint64_t> counts(600, 100);
  const std::vector<std::pair<std::vector<double>, size_t>> cases = {
      {{1, 1, 1, 1}, 0}, {{1, 1, 1, 1, 1}, 120}, {{1, 1, 1}, 150}, {{1, 0, 1, 1}, 150}, {{3, 1, 1, 1}, 150}};
  for (const auto& [shares, expected_move_count] : cases) {
    PartitionMap map = initial;
    assign_partitions(map, counts, shares);
    const size_t move_count =
        std::inner_product(map.owner_of_partition.begin(), map.owner_of_partition.end(),
                           initial.owner_of_partition.begin(), size_t{0}, std::plus<>(), std::not_equal_to<>());
    EXPECT_NEAR(move_count, expected_move_count, 4);
    const std::vector<double> loads = sum_by_owner(map, counts, shares.size());
    const double share_sum = std::accumulate(shares.begin(), shares.end(), 0.0);
    for (size_t rank = 0; rank < shares.size(); ++rank) {
      EXPECT_NEAR(loads[rank], 60000 * shares[rank] / share_sum, 200 * shares[rank]);
    }
  }
}

}  // namespace
}  // namespace paulimesh
