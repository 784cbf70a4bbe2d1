#include "job/extrapolation.h"

#include <vector>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Terms and work grow as cutoff^-2; memory and time have a fixed part.
JobCost compute_model_cost(double cutoff) {
  const double term_count = 1 / (cutoff * cutoff);
  const double work = 20 * term_count;
  return {cutoff, term_count, 1e6 + 30 * term_count, work, 0.1 + 1e-7 * work};
}

std::vector<JobCost> make_pilots() {
  return {compute_model_cost(8e-3), compute_model_cost(4e-3), compute_model_cost(2e-3), compute_model_cost(1e-3)};
}

TEST(ExtrapolationTest, RecoversAPowerLawWithFixedCosts) {
  const JobCost expected = compute_model_cost(1e-4);
  const JobCost cost = extrapolate_cost(make_pilots(), 1e-4, 1e300);
  EXPECT_NEAR(cost.term_count / expected.term_count, 1, 1e-9);
  EXPECT_NEAR(cost.memory_bytes / expected.memory_bytes, 1, 1e-9);
  EXPECT_NEAR(cost.seconds / expected.seconds, 1, 1e-9);
}

TEST(ExtrapolationTest, GrowthStopsAtTheTermLimit) {
  const JobCost cost = extrapolate_cost(make_pilots(), 1e-9, 4e6);
  EXPECT_NEAR(cost.term_count, 4e6, 1e-3);
  EXPECT_NEAR(cost.work, 8e7, 1e-3);
}

TEST(ExtrapolationTest, SaturatedOperatorDoesNotGrow) {
  const std::vector<JobCost> pilots = {{1e-3, 50, 1e6, 500, 0.2}, {1e-4, 50, 1e6, 500, 0.1}};
  const JobCost cost = extrapolate_cost(pilots, 1e-12, 1e300);
  EXPECT_EQ(cost.term_count, 50);
  EXPECT_EQ(cost.seconds, 0.1);
}

TEST(ExtrapolationTest, SlowEarlierPilotCannotMakeTheTimeDecrease) {
  std::vector<JobCost> pilots = make_pilots();
  pilots[1].seconds = 100;
  EXPECT_GT(extrapolate_cost(pilots, 1e-4, 1e300).seconds, 20 * pilots.back().seconds);
}

}  // namespace
}  // namespace paulimesh
