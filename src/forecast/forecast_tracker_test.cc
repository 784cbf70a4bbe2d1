#include "forecast/forecast_tracker.h"

#include <gtest/gtest.h>

#include "forecast/test_program.h"
#include "forecast/work.h"

namespace paulimesh {
namespace {

// A run of four steps whose third is forecast to grow the operator tenfold.
class ForecastTrackerTest : public testing::Test {
 protected:
  void record_step(uint64_t term_count, double elapsed_seconds) {
    ++progress_.step_index;
    statistics_.peak_stored_term_count = progress_.stored_term_count = term_count;
    const double branch_seconds = forecast_.seconds_per_work * compute_work({.branch_count = 1}, 0);
    statistics_.branch_count = static_cast<uint64_t>(elapsed_seconds / branch_seconds);
    tracker_.record_step(progress_, statistics_);
  }

  RunForecast forecast_{.thread_seconds = 1000,
                        .peak_stored_term_count = 1e9,
                        .time_fractions = {0, 0.001, 0.02, 0.5, 1},
                        .term_fractions = {0, 0.005, 0.05, 0.5, 1},
                        .seconds_per_work = 2};
  Program program_ = make_empty_program(4, 1e-6, 16);
  Progress progress_ = [] {
    Progress progress;
    progress.step_count = 4;
    return progress;
  }();
  RunStatistics statistics_;
  ForecastTracker tracker_{program_, progress_, statistics_};
};

TEST_F(ForecastTrackerTest, AnEarlyDeviationBarelyChangesTheForecast) {
  record_step(500'000, 0.1);
  const RemainingCost cost = tracker_.predict_remaining_cost(forecast_);
  EXPECT_NEAR(cost.seconds_per_work * cost.work, 1000, 10);
  EXPECT_NEAR(cost.peak_stored_term_count.value(), 1e9, 5e7);
}

TEST_F(ForecastTrackerTest, PredictsSuddenGrowthAndFollowsALateDeviation) {
  record_step(50'000'000, 1);
  record_step(50'000'000, 20);
  EXPECT_NEAR(tracker_.predict_remaining_cost(forecast_).next_growth, 10, 1e-6);
  record_step(1'500'000'000, 1000);
  const RemainingCost cost = tracker_.predict_remaining_cost(forecast_);
  EXPECT_NEAR(cost.seconds_per_work * cost.last_step_work, 980, 0.01);
  EXPECT_NEAR(cost.seconds_per_work * cost.work, 1000, 0.01);
  EXPECT_NEAR(cost.peak_stored_term_count.value(), 3e9, 1);
}

TEST_F(ForecastTrackerTest, ADelayedPeakIsNoLowerPeak) {
  for (int step = 0; step < 3; ++step) record_step(300'000'000, 300);
  const RemainingCost cost = tracker_.predict_remaining_cost(forecast_);
  EXPECT_NEAR(cost.seconds_per_work * cost.work, 700, 0.01);
  EXPECT_NEAR(cost.peak_stored_term_count.value(), 1e9, 1);
}

TEST_F(ForecastTrackerTest, TheRegisterLimitsTheCorrection) {
  record_step(uint64_t{1} << 31, 500);
  const RemainingCost cost = tracker_.predict_remaining_cost(forecast_);
  EXPECT_EQ(cost.peak_stored_term_count, 0x1p32);
  EXPECT_EQ(cost.next_growth, 2);
  EXPECT_NEAR(cost.seconds_per_work * cost.work, 3000, 0.01);
}

TEST_F(ForecastTrackerTest, WithoutAForecastTheGrowthContinues) {
  record_step(1000, 1);
  record_step(3000, 4);
  const RemainingCost cost = tracker_.predict_remaining_cost(std::nullopt);
  EXPECT_EQ(cost.next_growth, 3);
  EXPECT_GT(cost.work, 4 * cost.last_step_work);
  EXPECT_FALSE(cost.peak_stored_term_count);
}

}  // namespace
}  // namespace paulimesh
