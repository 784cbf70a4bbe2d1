#include "engine/layers/speed_estimator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace paulimesh::layers {
namespace {

auto match_shares(const std::vector<double>& shares) { return testing::Pointwise(testing::DoubleNear(0.003), shares); }

TEST(SpeedEstimatorTest, SharesFollowLastingDifferences) {
  SpeedEstimator estimator({0.5, 0, 0.5});
  for (int period = 0; period < 3; ++period) {
    EXPECT_THAT(estimator.compute_shares(), match_shares({0.5, 0, 0.5}));
    estimator.record_period(std::vector{1.0, 0.0, 1.0}, std::vector{2e8, 0.0, 3e8});
  }
  EXPECT_THAT(estimator.compute_shares(), match_shares({0.6, 0, 0.4}));
}

TEST(SpeedEstimatorTest, NoShareGrowsByOverThreeTenths) {
  SpeedEstimator estimator({0.5, 0.5});
  for (int period = 0; period < 5; ++period) estimator.record_period(std::vector{1.0, 1.0}, std::vector{2e8, 2e9});
  EXPECT_THAT(estimator.compute_shares(), match_shares({0.65, 0.35}));
}

TEST(SpeedEstimatorTest, AlternatingDelaysChangeNoShare) {
  SpeedEstimator estimator({0.25, 0.25, 0.25, 0.25});
  for (size_t period = 0; period < 20; ++period) {
    std::vector<double> busy_nanoseconds(4, 2e8);
    busy_nanoseconds[period % 4] *= 1.7;
    estimator.record_period(std::vector<double>(4, 1), busy_nanoseconds);
    EXPECT_THAT(estimator.compute_shares(), match_shares({0.25, 0.25, 0.25, 0.25}));
  }
}

TEST(SpeedEstimatorTest, ShortPeriodsChangeNoShare) {
  SpeedEstimator estimator({0.5, 0.5});
  for (int period = 0; period < 20; ++period) estimator.record_period(std::vector{1.0, 1.0}, std::vector{1e6, 2e6});
  EXPECT_THAT(estimator.compute_shares(), match_shares({0.5, 0.5}));
}

}  // namespace
}  // namespace paulimesh::layers
