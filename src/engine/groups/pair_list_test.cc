#include "engine/groups/pair_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace paulimesh {
namespace {

using ::testing::ElementsAre;

class PairListTest : public ::testing::Test {
 protected:
  void add_pairs(std::vector<NewPair> pairs, uint32_t value_count) { list_.add_pairs(pairs, value_count, scratch_); }
  uint64_t rotate_pairs(std::vector<double>& values, double threshold) {
    const PairWeights weights{-0.5, 0.5, 0.5, {}};
    return list_.rotate_pairs(values, &weights, {threshold, threshold, {}}, scratch_);
  }

  MemoryBudget budget_;
  PairList list_{budget_};
  PairList::Scratch scratch_{budget_};
};

TEST_F(PairListTest, OrdersPairsBySubRoundAndIgnoresRepeatedOnes) {
  add_pairs({{{1, 2, 0}, 600}, {{1, 2, 0}, 600}}, 3);
  add_pairs({{{1, 2, 0}, 600}, {{0, 1, 0}, 3}}, 3);
  std::vector<double> values = {1, 0, 0};
  EXPECT_EQ(rotate_pairs(values, 0.1), 2U);
  EXPECT_THAT(values, ElementsAre(1, 0.5, 0.25));
}

TEST_F(PairListTest, SelectsByBoundsAndNotByRotatedValues) {
  add_pairs({{{0, 1, 0}, 0}, {{1, 2, 0}, 1}}, 3);
  std::vector<double> values = {1, 0.5, 0};
  EXPECT_EQ(rotate_pairs(values, 0.3), 1U);
  EXPECT_THAT(values, ElementsAre(0.75, 1, 0));
}

TEST_F(PairListTest, KeepsItsPairsWhenIndicesOutgrowSixteenBits) {
  constexpr uint32_t kValueCount = 70000;
  add_pairs({{{0, 1, 0}, 0}}, 2);
  add_pairs({{{1, kValueCount - 1, 0}, 1}}, kValueCount);
  std::vector<double> values(kValueCount);
  values[0] = 1;
  EXPECT_EQ(rotate_pairs(values, 0.1), 2U);
  EXPECT_EQ(values.back(), 0.25);
}

TEST_F(PairListTest, EvictionKeepsThePartnersOfFlaggedStrings) {
  add_pairs({{{0, 1, 0}, 0}, {{2, 3, 0}, 0}, {{1, 2, 0}, 1}}, 4);
  std::vector<uint8_t> flags = {0, 0, 0, 1};
  list_.evict_pairs(flags, scratch_);
  EXPECT_THAT(flags, ElementsAre(0, 0, 1, 1));
  std::vector<double> values = {1, 0};
  EXPECT_EQ(rotate_pairs(values, 0.1), 1U);
  EXPECT_THAT(values, ElementsAre(1, 0.5));
}

}  // namespace
}  // namespace paulimesh
