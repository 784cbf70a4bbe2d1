#include "job/extrapolation.h"

#include <vector>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Terms and work grow as cutoff^-2.
JobCost compute_model_cost(double cutoff) {
  const double term_count = 1 / (cutoff * cutoff);
  const double work = 20 * term_count;
  return {cutoff, term_count, 30 * term_count, work, 0.1 + 1e-7 * work};
}

std::vector<JobCost> make_pilots() {
  return {compute_model_cost(1), compute_model_cost(4e-3), compute_model_cost(2e-3), compute_model_cost(1e-3)};
}

TEST(ExtrapolationTest, RecoversAPowerLawWithFixedCosts) {
  const JobCost expected = compute_model_cost(1e-4);
  const JobCost cost = extrapolate_size(make_pilots(), 1e-4, 1e300);
  EXPECT_NEAR(cost.term_count / expected.term_count, 1, 1e-9);
  // Buffers take a smaller share of a larger operator's memory.
  EXPECT_NEAR(cost.memory_bytes / expected.memory_bytes, 0.75, 0.01);
  EXPECT_NEAR(extrapolate_seconds(make_pilots(), cost.work, 1), 200.1, 1e-3);
  EXPECT_NEAR(extrapolate_seconds(make_pilots(), cost.work, 10), 20.1, 1e-3);
}

TEST(ExtrapolationTest, GrowthStopsAtTheTermLimit) {
  const JobCost cost = extrapolate_size(make_pilots(), 1e-9, 4e6);
  EXPECT_NEAR(cost.term_count, 4e6, 1e-3);
  EXPECT_NEAR(cost.work, 8e7, 1e-3);
}

TEST(ExtrapolationTest, SaturatedOperatorDoesNotGrow) {
  const std::vector<JobCost> pilots = {{1e-3, 50, 1e6, 500, 0.2}, {1e-4, 50, 1e6, 500, 0.1}};
  const JobCost cost = extrapolate_size(pilots, 1e-12, 1e300);
  EXPECT_EQ(cost.term_count, 50);
  EXPECT_EQ(cost.memory_bytes, 1e6);
}

TEST(ExtrapolationTest, ThreadsHelpLargeRunsAndManyRuns) {
  EXPECT_NEAR(predict_speedup(32, 1, 1), 1, 0.01);
  EXPECT_NEAR(predict_speedup(32, 1, 1e10), 32, 0.01);
  EXPECT_EQ(predict_speedup(32, 100, 1), 32);
}

}  // namespace
}  // namespace paulimesh
