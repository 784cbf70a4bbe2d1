#include "accuracy/refinement/error_estimate.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Stored results keep their bars. Those of arithmetic version 4 have no margin.
constexpr ErrorModel kModel = {.l1_norm = 1, .arithmetic_version = 4};
constexpr ErrorModel kStoredModel = {.l1_norm = 1, .arithmetic_version = 7};
constexpr ErrorModel kWeightedModel = {.l1_norm = 1};

// Returns a run of one state and one repetition.
RunResult make_run(double value, double truncated_norm, std::optional<double> correction = std::nullopt) {
  RunResult run;
  run.values = {{value}};
  run.steps = {{.term_count = truncated_norm > 0 ? static_cast<uint64_t>(100 / truncated_norm) : 1,
                .retained_norm_squared = 1 - truncated_norm,
                .truncated_norm_squared = truncated_norm,
                .truncated_l1 = 1}};
  if (correction) run.corrections = {{*correction}};
  return run;
}

ErrorEstimates estimate_from(const RunResult& fine, const RunResult& medium, const RunResult& coarse,
                             const ErrorModel& model = kModel) {
  return estimate_errors(std::vector<ComparedRun>{{1e-6, &fine}, {4e-6, &medium}, {16e-6, &coarse}}, model);
}

TEST(ErrorEstimateTest, RunsThatTruncatedTheSameNormAreNoEvidence) {
  const RunResult run = make_run(0.5, 1e-4, 0.01);
  EXPECT_NEAR(estimate_from(run, run, run).errors[0][0], (1.25 + 2) * 1e-2 + 1.1 * 0.01, 1e-9);
}

TEST(ErrorEstimateTest, TheMarginWidensAnEstimateButNotTheRigorousBound) {
  RunResult run = make_run(0.5, 1e-4);
  const auto get_error = [&](const ErrorModel& model) { return estimate_from(run, run, run, model).errors[0][0]; };
  EXPECT_NEAR(get_error(kStoredModel), 1.5 * get_error(kModel), 1e-9);
  run.steps[0].truncated_l1 = 0.01;
  EXPECT_NEAR(get_error(kStoredModel), 0.01, 1e-9);
}

TEST(ErrorEstimateTest, TruncatedBranchesCountInFullWhereNoCorrectionReachesThem) {
  RunResult run = make_run(0.5, 1e-12, 0);
  run.values[0].resize(2, 0.5);
  run.corrections[0].resize(2);
  run.steps.push_back(run.steps[0]);
  run.error_scales.effective_l1 = {0.1, 0.3};
  run.error_scales.residual_l1 = {0.01, 0.03};
  const auto get_error = [&] { return estimate_from(run, run, run).errors[0][1]; };
  run.error_scales.corrected_lag_count = 2;
  EXPECT_NEAR(get_error(), 0.03, 1e-5);
  run.error_scales.corrected_lag_count = 1;
  EXPECT_NEAR(get_error(), 0.1 + 0.02, 1e-5);
  run.corrections[0].pop_back();
  EXPECT_NEAR(get_error(), 0.3, 1e-5);
}

TEST(ErrorEstimateTest, TruncatedNormsOfGrowthStepsAddLinearly) {
  RunResult run = make_run(0, 1e-6);
  run.error_scales.truncated_l2 = {0.05};
  EXPECT_GE(estimate_from(run, run, run).errors[0][0], 0.05);
  EXPECT_GE(estimate_from(run, run, run, kWeightedModel).errors[0][0], 0.04);
}

TEST(ErrorEstimateTest, TheValueWithTheSmallerBarIsChosen) {
  const ErrorEstimates converged =
      estimate_from(make_run(0.5, 1e-4, 0.01), make_run(0.49, 4e-4, 0.02), make_run(0.47, 16e-4, 0.04));
  EXPECT_DOUBLE_EQ(converged.estimates[0][0], 0.51);
  EXPECT_LT(converged.errors[0][0], 2e-3);
  const ErrorEstimates diverged =
      estimate_from(make_run(0.5, 1e-4, 0.01), make_run(0.5, 4e-4, 0.2), make_run(0.5, 16e-4, -0.3));
  EXPECT_EQ(diverged.estimates[0][0], 0.5);
}

TEST(ErrorEstimateTest, AWeightLimitCountsAlthoughTheCutoffsAgree) {
  const ErrorEstimates estimates = estimate_from(make_run(0.5, 1e-4, 0), make_run(0.5, 4e-4, 0),
                                                 make_run(0.5, 16e-4, 0), {.l1_norm = 1, .has_weight_limit = true});
  EXPECT_GE(estimates.errors[0][0], 3e-2);
}

// These properties hold for the stored estimator and for the weighted one.
class EstimatorVersionTest : public testing::TestWithParam<uint32_t> {
 protected:
  static ErrorModel get_model() { return {.l1_norm = 1, .arithmetic_version = GetParam()}; }
};
INSTANTIATE_TEST_SUITE_P(Versions, EstimatorVersionTest,
                         testing::Values(kModel.arithmetic_version, kWeightedModel.arithmetic_version));

TEST_P(EstimatorVersionTest, AZeroCorrectionDoesNotLowerTheErrorBelowTheTruncatedNorm) {
  EXPECT_GE(estimate_from(make_run(0.5, 1e-4, 0), make_run(0.501, 4e-4, 0), make_run(0.502, 16e-4, 0), get_model())
                .errors[0][0],
            1e-2);
}

TEST_P(EstimatorVersionTest, APlainErrorCoversTheCorrectionOfACoarserRun) {
  EXPECT_GE(estimate_from(make_run(0, 1e-8), make_run(0, 4e-8, 0.2), make_run(0, 16e-8, 0.2), get_model()).errors[0][0],
            0.2);
}

TEST_P(EstimatorVersionTest, GradientErrorsScaleWithTheAngleDerivatives) {
  RunResult run = make_run(0, 1e-6);
  run.gradients = {{0}};
  run.error_scales.parameter_sensitivities = {100};
  EXPECT_GE(estimate_from(run, run, run, get_model()).gradient_errors[0][0], 100 * 1e-3);
}

TEST_P(EstimatorVersionTest, ACorrectionThatDoesNotShrinkWithTheCutoffCountsAsError) {
  const ErrorEstimates estimates = estimate_from(make_run(0.5, 1e-8, 0.01), make_run(0.5001, 4e-8, 0.0099),
                                                 make_run(0.5002, 16e-8, 0.0098), get_model());
  EXPECT_GT(estimates.errors[0][0], 0.008);
}

TEST_P(EstimatorVersionTest, ATruncatedNormOfZeroIsExactOnlyWithinItsResolution) {
  RunResult run = make_run(0.5, 0);
  EXPECT_GT(estimate_from(run, run, run, get_model()).errors[0][0], 5e-8);
  run.steps[0].truncated_l1 = 0;
  EXPECT_LT(estimate_from(run, run, run, get_model()).errors[0][0], 1e-12);
}

TEST_P(EstimatorVersionTest, AFinerRunThatEndedEarlyCountsAsFarAsItGot) {
  const RunResult fine = make_run(0.5, 1e-12);
  RunResult coarse = make_run(0.5, 1e-2);
  coarse.values[0].push_back(0.25);
  coarse.steps.push_back(coarse.steps[0]);
  const auto errors =
      estimate_run_errors(std::vector<ComparedRun>{{1e-9, &fine}, {1e-3, &coarse}}, 1, get_model()).errors[0];
  EXPECT_LT(errors.at(0), 1e-5);
  EXPECT_GT(errors.at(1), 0.2);
}

// Returns a run of one state with `repetition_count` equal repetitions.
RunResult make_constant_run(size_t repetition_count, double value, double truncated_norm, double correction) {
  RunResult run = make_run(value, truncated_norm, correction);
  run.values[0].resize(repetition_count, value);
  run.corrections[0].resize(repetition_count, correction);
  run.steps.resize(repetition_count, run.steps[0]);
  run.error_scales.corrected_lag_count = repetition_count;
  return run;
}

TEST(WeightedEstimateTest, CorrectionHasTheWeightThatMakesTheCutoffsAgree) {
  const auto get_estimate = [](double scale) {
    return estimate_from(make_run(0.5, 1e-4, scale * 0.01), make_run(0.47, 4e-4, scale * 0.04),
                         make_run(0.35, 16e-4, scale * 0.16), kWeightedModel)
        .estimates[0][0];
  };
  EXPECT_NEAR(get_estimate(1), 0.51, 1e-6);
  EXPECT_NEAR(get_estimate(2), 0.51, 2e-4);
  EXPECT_EQ(get_estimate(-1), 0.5);
}

TEST(WeightedEstimateTest, EstimateIsContinuousInTheCorrectionsOfCoarserRuns) {
  double max_change = 0;
  std::optional<double> previous;
  for (int index = 0; index <= 1000; ++index) {
    const double deviation = index * 2e-4;
    const double estimate = estimate_from(make_run(0.5, 1e-4, 0.01), make_run(0.49, 4e-4, 0.02 + deviation),
                                          make_run(0.47, 16e-4, 0.04 - deviation), kWeightedModel)
                                .estimates[0][0];
    max_change = std::max(max_change, std::abs(estimate - previous.value_or(estimate)));
    previous = estimate;
  }
  EXPECT_LT(*previous, 0.501);
  EXPECT_LT(max_change, 2e-4);
}

TEST(WeightedEstimateTest, EndedCorrectionFadesOverItsLags) {
  RunResult run = make_constant_run(8, 0.5, 1e-4, 0.04);
  run.corrections[0].resize(3);
  run.error_scales.corrected_lag_count = 4;
  const ErrorEstimates estimates = estimate_from(run, run, run, kWeightedModel);
  const std::vector<double> expected = {0.54, 0.54, 0.54, 0.53, 0.52, 0.51, 0.5, 0.5};
  for (size_t repetition = 0; repetition < expected.size(); ++repetition) {
    EXPECT_NEAR(estimates.estimates[0][repetition], expected[repetition], 1e-6);
    EXPECT_GE(estimates.errors[0][repetition], 0.04);
  }
}

TEST(WeightedEstimateTest, ValueThatManyAddedTermsLeaveConstantHasASmallBar) {
  const ErrorEstimates estimates =
      estimate_from(make_run(0.5, 1e-4, 0), make_run(0.5, 4e-4, 0), make_run(0.5, 16e-4, 0), kWeightedModel);
  EXPECT_GE(estimates.errors[0][0], 1e-4);
  EXPECT_LT(estimates.errors[0][0], 2e-4);
}

TEST(WeightedEstimateTest, ErrorsThatAllCutoffsShareCount) {
  const auto get_error = [](double difference, std::optional<double> correction, double residual_l1) {
    RunResult fine = make_run(0.5, 1e-4, correction);
    fine.error_scales.residual_l1 = fine.error_scales.effective_l1 = {residual_l1};
    return estimate_from(fine, make_run(0.5 + difference, 4e-4, correction),
                         make_run(0.5 + 2 * difference, 16e-4, correction), kWeightedModel)
        .errors[0][0];
  };
  EXPECT_GE(get_error(0, std::nullopt, 0), 0.025);
  EXPECT_GE(get_error(0.001, 0, 0), 0.02);
  EXPECT_GE(get_error(0, 0.1, 0), 0.1);
  EXPECT_GE(get_error(0, 0, 0.002), 0.02);
  EXPECT_GE(get_error(0, 0, 0.2), 0.3);
  const RunResult run = make_run(0.5, 1e-4, 0);
  EXPECT_GE(estimate_from(run, run, run, kWeightedModel).errors[0][0], 0.025);
}

TEST(WeightedEstimateTest, BranchesCountAsTheCorrectionLosesThem) {
  RunResult run = make_constant_run(12, 0.5, 1e-14, 0);
  run.error_scales.effective_l1.assign(12, 0.1);
  run.error_scales.corrected_lag_count = 7;
  const std::vector<double> errors = estimate_from(run, run, run, kWeightedModel).errors[0];
  const std::vector<double> expected = {0, 0, 0, 0, 0, 0, 0, 0.05, 0.1, 0.15, 0.15, 0.15};
  for (size_t repetition = 0; repetition < expected.size(); ++repetition)
    EXPECT_NEAR(errors[repetition], expected[repetition], 1e-6);
}

TEST(WeightedEstimateTest, IntervalStaysWithinTheRigorousBound) {
  RunResult run = make_run(0.5, 1e-4, 0.2);
  run.steps[0].truncated_l1 = 0.05;
  const ErrorEstimates estimates = estimate_from(run, run, run, kWeightedModel);
  EXPECT_EQ(estimates.estimates[0][0], 0.5);
  EXPECT_NEAR(estimates.errors[0][0], 0.05, 1e-12);
}

TEST(WeightedEstimateTest, CoarserRunKeepsItsOwnEstimate) {
  const RunResult fine = make_run(0.5, 1e-8, 0);
  const RunResult coarse = make_run(0.49, 1e-4, 0.03);
  const std::vector<ComparedRun> runs = {{1e-6, &fine}, {1e-4, &coarse}};
  const ErrorEstimates estimates = estimate_run_errors(runs, 1, kWeightedModel);
  EXPECT_NEAR(estimates.estimates[0][0], 0.52, 1e-6);
  EXPECT_NEAR(estimates.errors[0][0], 0.02 + estimate_errors(runs, kWeightedModel).errors[0][0], 1e-6);
}

}  // namespace
}  // namespace paulimesh
