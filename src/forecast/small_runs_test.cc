#include "forecast/small_runs.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr SampleSize kLargeSample{1, 1};
constexpr SampleSize kSmallSample{0.01, 0.02};

TEST(SmallRunsTest, SimilarRunsAreNotSmall) {
  EXPECT_THAT(find_small_runs({{0, kLargeSample}, {5, {0.1, 0.1}}}, 10, 1).ranges, testing::IsEmpty());
}

TEST(SmallRunsTest, ASweepIsLargeFromItsLastSmallSampleOn) {
  const SmallRuns runs = find_small_runs({{0, kSmallSample}, {30, kSmallSample}, {99, kLargeSample}}, 1, 100);
  EXPECT_THAT(runs.ranges, ElementsAre(Pair(0, 31)));
  EXPECT_EQ(runs.max_size.work_ratio, kSmallSample.work_ratio);
}

TEST(SmallRunsTest, OtherObservablesFollowTheMajority) {
  EXPECT_THAT(find_small_runs({{3, kLargeSample}, {5, kSmallSample}, {7, kSmallSample}}, 10, 1).ranges,
              ElementsAre(Pair(0, 3), Pair(4, 10)));
  EXPECT_THAT(find_small_runs({{3, kLargeSample}, {5, kSmallSample}, {7, kLargeSample}}, 10, 1).ranges,
              ElementsAre(Pair(5, 6)));
}

}  // namespace
}  // namespace paulimesh
