#include "accuracy/budget/correction_series.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// The series has a horizon of 10 periods, and two losses whose values cancel.
CorrectionSeries make_cancelling_series() {
  CorrectionSeries series({0, 10}, {1, 1});
  series.add_loss(0, {1, 3});
  series.add_loss(0, {-1, -3});
  return series;
}

LossScale advance_series(CorrectionSeries& series, uint64_t period_count) {
  EXPECT_EQ(series.compute_correction(period_count), 0);
  return series.compute_loss_scale(period_count, 0);
}

TEST(CorrectionSeriesTest, LossScaleAddsMagnitudesAndFadesWithTheCubeOfTheLag) {
  CorrectionSeries series = make_cancelling_series();
  series.add_loss(40, {5, 5});
  for (const auto& [period_count, faded] : {std::pair{1, 0.004}, {5, 0.5}, {9, 2.916}, {10, 4.0}, {20, 4.0}}) {
    const LossScale scale = advance_series(series, period_count);
    EXPECT_EQ(scale.total, 4) << period_count;
    EXPECT_NEAR(scale.faded, faded, 1e-12) << period_count;
  }
}

TEST(CorrectionSeriesTest, LateLossFadesWithHalfOfThePeriodCount) {
  CorrectionSeries series({0, 10}, {1, 1});
  series.add_loss(26, {1, 3});
  for (const auto& [period_count, faded] : {std::pair{14, 0.686}, {18, 1.458}, {20, 2.0}, {22, 2.0}}) {
    series.compute_correction(period_count);
    EXPECT_NEAR(series.compute_loss_scale(period_count, 0).faded, faded, 1e-12) << period_count;
  }
}

TEST(CorrectionSeriesTest, LossFadesWithTheSixthPowerOfAStringLengthAbove8) {
  for (const auto& [length, faded] : {std::pair{4, 0.002}, {8, 0.002}, {16, 0.128}, {32, 2.0}}) {
    CorrectionSeries original({0, 10}, {1, 1});
    original.add_loss(0, {1, 3}, length);
    auto series = nlohmann::json(original).get<CorrectionSeries>();
    series.compute_correction(1);
    EXPECT_NEAR(series.compute_loss_scale(1, 0).faded, faded, 1e-12) << length;
  }
}

TEST(CorrectionSeriesTest, GrowthOfAPeriodsLossCountsAsFaded) {
  CorrectionSeries series({0, 100'000}, {1, 1});
  series.add_loss(1, {1, 1});
  series.add_loss(3, {3, 3});
  series.compute_correction(2);
  // The first loss counts in full. The second quadruples the total, which is a rate of 1.5.
  EXPECT_NEAR(series.compute_loss_scale(2, 0).faded, 1 + 3 * 1.5 * 1.5 / 24, 1e-12);
  EXPECT_GT(series.compute_loss_scale(2, 0.1).faded, series.compute_loss_scale(2, 0).faded);
  EXPECT_EQ(series.compute_loss_scale(2, 1).faded, 4);
}

TEST(CorrectionSeriesTest, LaneWeightsDoNotShrinkALossAndCountAsFaded) {
  CorrectionSeries original({0, 2, 10}, {1, 0.5, 0});
  original.add_loss(0, {4, -2, 0});
  auto series = nlohmann::json(original).get<CorrectionSeries>();
  for (const auto& [period_count, faded] : {std::pair{1, 1.003}, {2, 2.016}, {6, 3.216}, {10, 4.0}}) {
    series.compute_correction(period_count);
    const LossScale scale = series.compute_loss_scale(period_count, 0);
    EXPECT_EQ(scale.total, 4) << period_count;
    EXPECT_NEAR(scale.faded, faded, 1e-12) << period_count;
  }
}

TEST(CorrectionSeriesTest, RestoredSeriesKeepsTheLossesBeyondTheHorizon) {
  CorrectionSeries series = make_cancelling_series();
  advance_series(series, 10);
  auto restored = nlohmann::json(series).get<CorrectionSeries>();
  EXPECT_EQ(advance_series(restored, 11), (LossScale{.total = 4, .faded = 4}));
}

}  // namespace
}  // namespace paulimesh
