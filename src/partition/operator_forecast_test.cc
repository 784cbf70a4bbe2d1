#include "partition/operator_forecast.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr size_t kStepCount = 20;
constexpr Mode kModeCount = 40;

void run_tasks(size_t task_count, const std::function<void(size_t)>& run_task) {
  for (size_t index = 0; index < task_count; ++index) run_task(index);
}

// One fermion that hops on a chain. The pilot has it at the first mode, and the job at the last one.
class OperatorForecastTest : public ::testing::Test {
 protected:
  OperatorForecastTest() {
    Round round;
    for (Mode mode = 1; mode < kModeCount; ++mode)
      round.gates.push_back({{static_cast<Mode>(mode - 1), mode}, 0.1, {}});
    program_.initial_basis = std::make_shared<Basis>(Basis{Algebra::kMajorana, std::vector<PauliString>(kModeCount)});
    program_.steps.resize(kStepCount, {std::make_shared<std::vector<Operation>>(1, round), program_.initial_basis});
    for (size_t index = 0; index <= kStepCount; ++index) {
      pilot_.term_counts.push_back(static_cast<double>(1 + index * index));
      pilot_.samples.push_back(make_sample(index, 0));
    }
  }

  static OperatorSample make_sample(size_t step_index, Mode mode) {
    OperatorSample sample{.step_index = step_index, .term_count = 1000};
    for (int index = 0; index < 100; ++index) sample.append_term({.magnitude = 1}, {&mode, 1});
    return sample;
  }

  static std::vector<OperatorSample> list_samples(const OperatorForecast& forecast, size_t step_index) {
    std::vector<size_t> indices(kStepCount - step_index);
    std::iota(indices.begin(), indices.end(), step_index + 1);
    return forecast.list_samples(make_sample(step_index, kModeCount - 1), indices, 1.5, run_tasks);
  }

  Program program_;
  PilotResult pilot_{.cutoff_ratio = 4};
};

TEST_F(OperatorForecastTest, SmallOperatorIsFollowedByBranchedPilotTerms) {
  const std::vector<OperatorSample> samples = list_samples({program_, pilot_, run_tasks}, 2);
  ASSERT_GE(samples.size(), 4U);
  ASSERT_LE(samples.size(), kMaxPeriodCount);
  EXPECT_EQ(samples[1].step_index, kStepCount);
  EXPECT_GT(samples[1].term_count, 1000 * pilot_.term_counts.back() / pilot_.term_counts[2]);
  EXPECT_GT(std::ranges::max(samples[1].modes), 2);
  EXPECT_LT(std::ranges::max(samples[1].modes), kModeCount / 2);
}

TEST_F(OperatorForecastTest, OwnTermsAreBranchedNearThePeakAndWithoutAPilot) {
  for (const auto& samples :
       {list_samples({program_, pilot_, run_tasks}, 16), list_samples({program_, {}, run_tasks}, 2)}) {
    ASSERT_EQ(samples.size(), 3U);
    EXPECT_GT(samples[1].term_count, samples[0].term_count);
    EXPECT_GT(std::ranges::min(samples[1].modes), kModeCount / 2);
    EXPECT_LT(std::ranges::min(samples[1].modes), kModeCount - 1);
  }
}

TEST_F(OperatorForecastTest, FinishedRunHasOnlyItsOwnSample) {
  EXPECT_EQ(list_samples({program_, pilot_, run_tasks}, kStepCount).size(), 1U);
}

}  // namespace
}  // namespace paulimesh
