#include "forecast/extrapolation.h"

#include <vector>

#include <gmock/gmock.h>

#include "forecast/thread_speedup.h"

namespace paulimesh {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

// Terms and work grow as cutoff^-exponent. The first of two segments has converged.
CutoffCost compute_model_cost(double cutoff, double exponent = 2) {
  const double term_count = std::pow(cutoff, -exponent);
  const double work = 2e-6 * term_count;
  return {.cutoff = cutoff,
          .term_count = term_count,
          .required_bytes = 5e6 + 30 * term_count,
          .cache_bytes = 20 * term_count,
          .work = work,
          .thread_seconds = 0.1 + work,
          .segment_works = {1e-6, work - 1e-6},
          .segment_term_counts = {1, term_count}};
}

std::vector<CutoffCost> make_pilots(double exponent = 2) {
  std::vector<CutoffCost> pilots;
  for (const double cutoff : {1.0, 4e-3, 2e-3, 1e-3}) pilots.push_back(compute_model_cost(cutoff, exponent));
  return pilots;
}

TEST(ExtrapolationTest, RecoversAPowerLawWithFixedCosts) {
  const CutoffCost expected = compute_model_cost(1e-4);
  const CutoffCost cost = extrapolate_cost(make_pilots(), 1e-4);
  EXPECT_NEAR(cost.term_count / expected.term_count, 1, 1e-9);
  EXPECT_NEAR(cost.work / expected.work, 1, 1e-9);
  // Buffers take a smaller share of a larger operator's memory, and cache misses a larger share of its time.
  EXPECT_THAT(cost.required_bytes / expected.required_bytes, AllOf(Gt(0.75), Lt(0.9)));
  EXPECT_NEAR(cost.cache_bytes / cost.required_bytes, 2.0 / 3, 0.01);
  EXPECT_THAT(cost.thread_seconds / expected.thread_seconds, AllOf(Gt(1.5), Lt(2.3)));
  EXPECT_NEAR(cost.segment_works.at(0), 1e-6, 1e-9);
}

TEST(ExtrapolationTest, ACoarserCutoffUsesThePilotsBeforeIt) {
  EXPECT_NEAR(extrapolate_cost(make_pilots(), 3e-3).term_count, compute_model_cost(3e-3).term_count, 1e-3);
}

TEST(ExtrapolationTest, TheTruncatedNormBoundsTheExponent) {
  std::vector<CutoffCost> pilots = make_pilots(1.8);
  for (CutoffCost& pilot : pilots) pilot.truncated_norm_squared = std::sqrt(pilot.cutoff);
  EXPECT_NEAR(extrapolate_cost(pilots, 1e-5).term_count / pilots.back().term_count, 1000, 1e-6);
}

TEST(ExtrapolationTest, TheExponentOfAConfinedOperatorDecays) {
  const double term_count = extrapolate_cost(make_pilots(1.5), 1e-5).term_count;
  EXPECT_THAT(term_count / compute_model_cost(1e-5, 1.5).term_count, AllOf(Gt(0.1), Lt(0.7)));
}

TEST(ExtrapolationTest, GrowthStopsAtTheTermLimit) {
  const CutoffCost cost = extrapolate_cost(make_pilots(), 1e-9, 4e6);
  EXPECT_NEAR(cost.term_count, 4e6, 1e-3);
  EXPECT_NEAR(cost.work, 8, 1e-9);
}

TEST(ExtrapolationTest, SaturatedOperatorDoesNotGrow) {
  const std::vector<CutoffCost> pilots = {{1e-3, 50, 1e6, 0, 500, 0.2}, {1e-4, 50, 1e6, 0, 500, 0.1}};
  const CutoffCost cost = extrapolate_cost(pilots, 1e-12);
  EXPECT_EQ(cost.term_count, 50);
  EXPECT_EQ(cost.required_bytes, 1e6);
}

TEST(ExtrapolationTest, ThreadsHelpOnlyLargeRuns) {
  EXPECT_NEAR(predict_thread_speedup(32, 1), 1, 0.01);
  EXPECT_NEAR(predict_thread_speedup(32, 1e10), 32, 0.01);
}

}  // namespace
}  // namespace paulimesh
