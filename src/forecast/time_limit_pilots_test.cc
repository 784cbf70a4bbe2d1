#include "forecast/time_limit_pilots.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr uint64_t kLargeTermLimit = 1'000'000'000;

TEST(TimeLimitPilotsTest, KeepsTheLimitIfTheTimeAllowsLittleMore) {
  for (const double time_ratio : {-1.0, 0.0, 1.0, 1.8})
    EXPECT_EQ(select_next_budget_limit(10'000, time_ratio, kLargeTermLimit), 10'000) << time_ratio;
}

TEST(TimeLimitPilotsTest, RaisesTheLimitLessThanInProportionToTheTime) {
  for (const double time_ratio : {3.0, 5.0, 8.0}) {
    const auto limit = static_cast<double>(select_next_budget_limit(10'000, time_ratio, kLargeTermLimit));
    EXPECT_LT(limit, time_ratio * 10'000);
    EXPECT_GT(limit, 0.7 * time_ratio * 10'000);
  }
}

TEST(TimeLimitPilotsTest, AddsABudgetOfTheSequenceOnlyWithTimeForTwiceAsManyTerms) {
  const uint64_t limit = select_next_budget_limit(10'000, 13, kLargeTermLimit);
  EXPECT_GT(limit, 75'000);
  EXPECT_LT(limit, 80'000);
  for (const double time_ratio : {16.0, 1e9})
    EXPECT_EQ(select_next_budget_limit(10'000, time_ratio, kLargeTermLimit), 40'000) << time_ratio;
  EXPECT_EQ(select_next_budget_limit(25'000, 1e9, kLargeTermLimit), 40'000);
  // The budget 40,000 is below this pilot's limit, and the next one would be a second further level.
  EXPECT_GT(select_next_budget_limit(70'000, 1e9, kLargeTermLimit), 300'000);
  EXPECT_LT(select_next_budget_limit(70'000, 1e9, kLargeTermLimit), 320'000);
}

TEST(TimeLimitPilotsTest, ExtrapolatesCutoffsBeyondTheNextBudget) {
  EXPECT_EQ(select_next_cutoff_limit(10'000, -1, kLargeTermLimit), 10'000);
  EXPECT_GT(select_next_cutoff_limit(10'000, 13, kLargeTermLimit), 90'000);
  EXPECT_EQ(select_next_cutoff_limit(10'000, 1e9, kLargeTermLimit), 40'000);
  EXPECT_EQ(select_next_cutoff_limit(10'000, 1e9, 100'000), 100'000);
}

TEST(TimeLimitPilotsTest, EndsAtTheLargestLimit) {
  for (const uint64_t max_limit : {10'000, 11'000, 79'999})
    EXPECT_EQ(select_next_budget_limit(10'000, 1e9, max_limit), max_limit);
}

}  // namespace
}  // namespace paulimesh
