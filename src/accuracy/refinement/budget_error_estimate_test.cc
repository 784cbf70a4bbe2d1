#include "accuracy/refinement/budget_error_estimate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "accuracy/refinement/error_estimate.h"
#include "reference/budget_levels.h"
#include "reference/state_vector.h"

namespace paulimesh {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr BudgetErrorModel kUnitModel{.l1_norm = 1};
constexpr double kRoundingBound = 1e-5;

// Returns a level that has lost a negligible share of its squared norm, with corrections of 0.
RunResult make_level_result(const std::vector<double>& values) {
  RunResult result;
  result.values = {values};
  result.corrections = {std::vector<double>(values.size())};
  result.loss_scales = {std::vector<LossScale>(values.size())};
  result.steps.assign(values.size(), {.retained_norm_squared = 1, .truncated_norm_squared = 1e-6, .truncated_l1 = 9});
  result.budget_steps.resize(values.size());
  return result;
}

// `results` are sorted by descending budget, and the budgets of neighbors differ by `budget_ratio`.
ErrorEstimates estimate_results(const std::vector<RunResult>& results, const BudgetErrorModel& model = kUnitModel,
                                uint64_t budget_ratio = 4) {
  std::vector<BudgetLevel> levels;
  for (uint64_t max_term_count = 1 << 20; const RunResult& result : results) {
    levels.push_back({max_term_count, &result});
    max_term_count /= budget_ratio;
  }
  return estimate_budget_errors(levels, model);
}

auto is_near(double expected) { return DoubleNear(expected, kRoundingBound); }

TEST(BudgetErrorEstimateTest, LargestDifferencesOfTheNextTwoLevelsCount) {
  const ErrorEstimates output =
      estimate_results({make_level_result({0.5, 0.4, 0.3}), make_level_result({0.5, 0.44, 0.3}),
                        make_level_result({0.5, 0.4, 0.2}), make_level_result({-1, -1, -1})});
  EXPECT_THAT(output.estimates[0], ElementsAre(0.5, 0.4, 0.3));
  EXPECT_THAT(output.errors[0], ElementsAre(is_near(0), is_near(0.066), is_near(0.0785)));
}

TEST(BudgetErrorEstimateTest, DifferenceCountsMoreAsFarAsItExceedsTheLosses) {
  const auto compute_difference_error = [](double loss) {
    RunResult finest = make_level_result({0.5});
    finest.loss_scales[0] = {{.total = loss}};
    return estimate_results({finest, make_level_result({0.4}), finest}).errors[0][0] -
           estimate_results({finest, finest, finest}).errors[0][0];
  };
  EXPECT_THAT(compute_difference_error(0.2), is_near(0.045));
  EXPECT_THAT(compute_difference_error(0.05), is_near(0.105));
}

TEST(BudgetErrorEstimateTest, FewerOrCloserLevelsWidenTheBar) {
  RunResult finest = make_level_result({0.5});
  finest.loss_scales[0] = {{.total = 0.01}};
  const RunResult coarser = make_level_result({0.49});
  const double nominal_error = estimate_results({finest, coarser, coarser}).errors[0][0];
  EXPECT_GT(estimate_results({finest, coarser}).errors[0][0], 2 * nominal_error);
  EXPECT_GT(estimate_results({finest, coarser, coarser}, kUnitModel, 2).errors[0][0], 1.4 * nominal_error);
}

TEST(BudgetErrorEstimateTest, EqualLevelsKeepEachSharedError) {
  const auto estimate_equal_levels = [](const RunResult& result) {
    return estimate_results({result, result, result}, {.l1_norm = 1, .period_rotation = 0.1}).errors[0];
  };
  const RunResult plain = make_level_result({0, 0});
  RunResult result = plain;
  result.corrections[0][0] = -0.1;
  EXPECT_THAT(estimate_equal_levels(result), ElementsAre(is_near(0.005), is_near(0.005)));
  EXPECT_THAT(estimate_results({result, result, result}, {.l1_norm = 1, .has_spin_reference = true}).errors[0],
              ElementsAre(is_near(0.04), is_near(0.04)));
  result = plain;
  result.loss_scales[0] = {{.total = 0.1}, {.total = 0.1, .faded = 0.1}};
  EXPECT_THAT(estimate_equal_levels(result), ElementsAre(is_near(0.00801), is_near(0.14301)));
  result.loss_scales[0] = {{.total = 1e-5}, {}};
  EXPECT_GT(estimate_equal_levels(result)[0], estimate_equal_levels(plain)[0] + 1e-5);
  result = make_level_result({-0.5, 0});
  result.steps[0].truncated_norm_squared = 1;
  EXPECT_THAT(estimate_equal_levels(result), ElementsAre(is_near(0.03125), is_near(0.021875)));
  result = plain;
  result.budget_steps[0].threshold = 1e-3;
  EXPECT_THAT(estimate_equal_levels(result), ElementsAre(is_near(0.016), is_near(0.016)));
}

TEST(BudgetErrorEstimateTest, LossesOfTheNextLevelCountUpToTheBudgetRatio) {
  RunResult finest = make_level_result({0, 0, 0, 0});
  RunResult coarser = finest;
  finest.loss_scales[0] = {{}, {0.1, 0.1}, {0.1, 0.1}, {0.1, 0.1}};
  coarser.loss_scales[0] = {{.total = 0.1}, {.total = 0.05}, {.total = 0.2}, {.total = 0.9}};
  EXPECT_THAT(estimate_results({finest, coarser, coarser}).errors[0],
              ElementsAre(is_near(0), is_near(0.13901), is_near(0.27801), is_near(0.55601)));
}

TEST(BudgetErrorEstimateTest, DampingOfTheValueCountsForTheFadedShareOfTheLosses) {
  RunResult result = make_level_result({0.1, 0.1});
  result.steps.assign(2, {.retained_norm_squared = 0.64, .truncated_norm_squared = 0.36, .truncated_l1 = 9});
  result.loss_scales[0] = {{.total = 0.001, .faded = 0.0005}, {.total = 0.001, .faded = 0.001}};
  EXPECT_THAT(estimate_results({result, result, result}).errors[0], ElementsAre(is_near(0.010725), is_near(0.0214)));
}

TEST(BudgetErrorEstimateTest, LostNormCountsUnlessTheReferenceHasValuesForIt) {
  RunResult result = make_level_result({0, 0, 0});
  result.steps.assign(3, {.retained_norm_squared = 0, .truncated_norm_squared = 1, .truncated_l1 = 9});
  result.loss_scales[0] = {{}, {.total = 0.005}, {.total = 0.01}};
  EXPECT_THAT(estimate_results({result, result, result}).errors[0],
              ElementsAre(is_near(0.15), is_near(0.07521), is_near(0.00041)));
}

TEST(BudgetErrorEstimateTest, BarReachesTheRangeOfTheObservable) {
  const RunResult result = make_level_result({3.25});
  EXPECT_THAT(estimate_results({result, result, result}, {.identity_coefficient = 2, .l1_norm = 1}).errors[0],
              ElementsAre(is_near(0.25)));
}

TEST(BudgetErrorEstimateTest, LevelWithoutComparisonOrCorrectionHasTheRigorousBound) {
  RunResult corrected = make_level_result({0.5, 0.5});
  corrected.steps[0].truncated_l1 = 0.25;
  RunResult uncorrected = corrected;
  uncorrected.corrections.clear();
  uncorrected.loss_scales.clear();
  for (const std::vector<RunResult>& results : std::vector<std::vector<RunResult>>{
           {corrected}, {corrected, uncorrected, uncorrected}, {uncorrected, corrected, corrected}})
    EXPECT_THAT(estimate_results(results).errors[0], ElementsAre(is_near(0.25), is_near(1.5)));
}

TEST(BudgetErrorEstimateTest, EachRepetitionUsesTheLevelsThatCompletedIt) {
  RunResult finest = make_level_result({0.1, 0.2, 0.3});
  finest.corrections[0].pop_back();
  const std::vector coarser{make_level_result({0.12}), make_level_result({0.15, 0.25, 0.35}),
                            make_level_result({0.2, 0.3, 0.4})};
  const ErrorEstimates output = estimate_results({finest, coarser[0], coarser[1], coarser[2]});
  EXPECT_THAT(output.estimates[0], ElementsAre(0.1, 0.2, 0.35));
  EXPECT_THAT(output.errors[0], ElementsAre(is_near(0.03925), is_near(0.095), is_near(0.125)));
}

Job make_chain_quench(int interaction, int step_count) {
  return parse_model_job(R"({"type": "hubbard", "size": [1, 4], "time_step": 0.05, "interaction": )" +
                             std::to_string(interaction) + R"(, "steps": )" + std::to_string(step_count) + "}",
                         R"({"quantity": "spin", "site": 1})");
}

ErrorEstimates estimate_job_errors(const Job& job, const std::vector<uint64_t>& budgets) {
  BudgetLevelRunner runner(job);
  for (const uint64_t budget : budgets) runner.run_level(budget);
  return runner.estimate_errors();
}

void expect_errors_within_bars(const Job& job, const ErrorEstimates& output) {
  const std::vector<double> expected = compute_exact_values(job)[0];
  ASSERT_EQ(output.errors[0].size(), expected.size());
  for (size_t index = 0; index < expected.size(); ++index)
    EXPECT_NEAR(output.estimates[0][index], expected[index], output.errors[0][index]) << "repetition " << index;
}

TEST(BudgetErrorEstimateTest, BarsCoverTheErrorsOfQuenchesBeyondTheHorizon) {
  for (const int interaction : {2, 8}) {
    SCOPED_TRACE(interaction);
    const Job job = make_chain_quench(interaction, 60);
    const ErrorEstimates output = estimate_job_errors(job, {25, 100, 400});
    expect_errors_within_bars(job, output);
    EXPECT_GE(count_trusted_repetitions(output, 0.01), 4);
  }
}

TEST(BudgetErrorEstimateTest, LosslessLevelIgnoresTheErrorsOfCoarserOnes) {
  const Job job = list_small_model_jobs().front();
  const ErrorEstimates output = estimate_job_errors(job, {5, 20, 20'000});
  expect_errors_within_bars(job, output);
  EXPECT_LT(std::ranges::max(output.errors[0]), kRoundingBound);
}

TEST(BudgetErrorEstimateTest, BarCoversTheRoundingOfManyTinySteps) {
  const Job job =
      parse_model_job(R"({"type": "hubbard", "size": [1, 3], "interaction": 4, "time_step": 1e-4, "steps": 5000})",
                      R"({"quantity": "spin", "site": 1})");
  expect_errors_within_bars(job, estimate_job_errors(job, {10'000}));
}

TEST(BudgetErrorEstimateTest, LaterRepetitionsChangeNoBar) {
  ErrorEstimates extended = estimate_job_errors(make_chain_quench(8, 30), {25, 100, 400});
  extended.estimates[0].resize(19);
  extended.errors[0].resize(19);
  EXPECT_EQ(estimate_job_errors(make_chain_quench(8, 19), {25, 100, 400}), extended);
}

}  // namespace
}  // namespace paulimesh
