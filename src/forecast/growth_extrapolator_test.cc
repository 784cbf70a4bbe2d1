#include "forecast/growth_extrapolator.h"

#include <array>

#include <gmock/gmock.h>

#include "forecast/test_program.h"

namespace paulimesh {
namespace {

TEST(GrowthExtrapolatorTest, ForecastsAGrowingRunWithinAFactorOfThree) {
  // The term count and the work of each step of the workload `disorder`.
  constexpr std::array<std::pair<uint64_t, double>, 12> kSteps{{{889, 0.000116},
                                                                {8306, 0.0017},
                                                                {32376, 0.00789},
                                                                {92509, 0.0265},
                                                                {240814, 0.0709},
                                                                {540780, 0.174},
                                                                {1098067, 0.388},
                                                                {2102275, 0.717},
                                                                {3615955, 1.35},
                                                                {5545426, 2.29},
                                                                {8147175, 3.12},
                                                                {10654813, 4.13}}};
  double remaining_work = 0;
  for (const auto& [term_count, work] : kSteps) remaining_work += work;
  GrowthExtrapolator forecaster(make_empty_program(kSteps.size(), 2e-5));
  EXPECT_EQ(forecaster.forecast_remaining_work(), 0);
  for (size_t index = 0; index < kSteps.size(); ++index) {
    forecaster.record_step(index, index == 0 ? 1 : kSteps[index - 1].first, kSteps[index].first, kSteps[index].second);
    remaining_work -= kSteps[index].second;
    if (index < 3 || index + 1 == kSteps.size()) continue;
    EXPECT_THAT(forecaster.forecast_remaining_work() / remaining_work,
                testing::AllOf(testing::Gt(0.33), testing::Lt(3)))
        << index;
  }
  EXPECT_EQ(forecaster.forecast_remaining_work(), 0);
}

TEST(GrowthExtrapolatorTest, ExpectsEqualStepsOfARestoredRunThatHasStoppedGrowing) {
  for (const double cutoff : {0.0, 1e-2}) {
    GrowthExtrapolator forecaster(make_empty_program(1000, cutoff));
    forecaster.record_step(499, 5000, 5000, 2);
    EXPECT_NEAR(forecaster.forecast_remaining_work(), 1000, 1e-6) << cutoff;
  }
}

TEST(GrowthExtrapolatorTest, TheRegisterLimitsTheGrowth) {
  const Program program = make_empty_program(100, 1e-9, 5);
  GrowthExtrapolator forecaster(program);
  forecaster.record_step(0, 1, 100, 100);
  EXPECT_LT(forecaster.forecast_remaining_work(), 99 * 1024);
}

TEST(GrowthExtrapolatorTest, CountsTheLaterPassesOfAGradient) {
  Program program = make_empty_program(2, 1e-6);
  program.gradient = true;
  program.initial_states = {"0", "1"};
  GrowthExtrapolator forecaster(program);
  forecaster.record_step(0, 1, 100, 1);
  forecaster.record_step(1, 100, 900, 9);
  EXPECT_DOUBLE_EQ(forecaster.forecast_remaining_work(), 30);
  forecaster.record_step(2, 900, 100, 4);
  forecaster.record_step(3, 100, 1, 1);
  EXPECT_DOUBLE_EQ(forecaster.forecast_remaining_work(), 20);
}

}  // namespace
}  // namespace paulimesh
