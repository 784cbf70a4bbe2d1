#include "job/job_result.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

Job make_job(const std::vector<double>& cutoffs) {
  Job job;
  job.observables = {{"energy", {}}};
  job.initial_states = {"0"};
  job.parameter_names = {"gamma", "beta"};
  job.parameter_points = {{0.5, 0.25}};
  for (const double cutoff : cutoffs) job.truncations.push_back({cutoff, cutoff, {}});
  return job;
}

RunOutcome make_run(const std::vector<double>& values) {
  RunOutcome run;
  run.result.values = {values};
  run.result.steps.resize(values.size());
  run.result.operator_digest = "ab";
  return run;
}

Json build_document(const Job& job, const std::vector<std::optional<RunOutcome>>& runs) {
  return build_result_document(job, {"succeeded", runs});
}

TEST(JobResultTest, ListsParameterPointsFastestAndObservablesSlowest) {
  Job job = make_job({0.1, 0.01});
  job.observables.push_back({"spin", {}});
  job.parameter_points.push_back({1, 2});
  const Json points = build_document(job, {})["points"];
  ASSERT_EQ(points.size(), 8);
  EXPECT_EQ(points[1]["parameters"].dump(), R"({"gamma":1.0,"beta":2.0})");
  EXPECT_EQ(points[1]["cutoff"], 0.1);
  EXPECT_EQ(points[2]["cutoff"], 0.01);
  EXPECT_EQ(points[3]["observable"], "energy");
  EXPECT_EQ(points[4]["observable"], "spin");
}

TEST(JobResultTest, HalfStepRunThatMissesTheToleranceGivesAWarning) {
  Job job = make_job({1});
  job.circuit.repeat = 2;
  job.trotter_order = 1;
  job.accuracy = {.tolerance = 0.1, .max_work = {}, .estimates_trotter_error = true};
  const auto make_refined_run = [](size_t repetition_count, const std::string& stop_reason) {
    const std::vector<double> zeros(repetition_count);
    RunOutcome run = make_run(zeros);
    run.result.refinement = {1e-3, {{zeros}, {zeros}, {}}, stop_reason};
    return run;
  };
  const RunOutcome run = make_refined_run(2, "tolerance");
  EXPECT_FALSE(build_document(job, {run, make_refined_run(4, "tolerance")}).contains("warning"));
  EXPECT_EQ(build_document(job, {run, make_refined_run(3, "max_terms")}).value("warning", ""),
            "tolerance missed by the half-step run of accuracy.trotter_error: within 0.1 for 1 of 2 repetitions; raise "
            "accuracy.max_terms");
}

TEST(JobResultTest, UnstartedRunHasNoValuesOrDigest) {
  const Json point = build_document(make_job({0}), {std::nullopt})["points"][0];
  EXPECT_EQ(point["finished"], false);
  EXPECT_EQ(point["values"].dump(), "[[]]");
  EXPECT_TRUE(point["operator_digest"].is_null());
}

TEST(JobResultTest, NamesGradientComponents) {
  Job job = make_job({0});
  job.gradient = true;
  RunOutcome run = make_run({1});
  run.result.gradients = {{0.1 + 0.2, -2}};
  EXPECT_EQ(build_document(job, {run})["points"][0]["gradients"].dump(),
            R"([{"gamma":0.30000000000000004,"beta":-2.0}])");
}

TEST(JobResultTest, ErrorNamesTheRefusedPointAndKeepsCountsAbove32Bits) {
  RunOutcome refused_run = make_run({1});
  refused_run.error.emplace().required_count = 6'000'000'000;
  const Json document = build_document(make_job({0.1, 0.01}), {make_run({1, 2}), refused_run});
  EXPECT_EQ(document["error"]["code"], "capacity_exceeded");
  EXPECT_EQ(document["error"]["point"], 1);
  EXPECT_EQ(document["error"]["required_count"], 6'000'000'000);
  EXPECT_EQ(document["points"][0]["finished"], true);
  EXPECT_EQ(document["points"][1]["finished"], false);
  EXPECT_EQ(document["convergence"][0]["steps"].size(), 1);
}

TEST(JobResultTest, StatisticsSumCountsAndTakeTheImbalanceOfTheLargestRun) {
  RunOutcome large_run = make_run({1});
  large_run.statistics = {.peak_term_count = 100, .branch_count = 5, .max_worker_imbalance = 1.5};
  RunOutcome small_run = make_run({1});
  small_run.statistics = {.peak_term_count = 10, .branch_count = 7, .max_worker_imbalance = 3};
  const Json statistics = build_document(make_job({0.1, 0.01}), {large_run, small_run})["statistics"];
  EXPECT_EQ(statistics["peak_term_count"], 100);
  EXPECT_EQ(statistics["peak_stored_term_count"], 100);
  EXPECT_EQ(statistics["branch_count"], 12);
  EXPECT_EQ(statistics["max_worker_imbalance"], 1.5);
}

TEST(JobResultTest, RetainedFractionDoesNotCountDampingAsTruncation) {
  EXPECT_EQ(
      compute_retained_fraction({.retained_norm_squared = 1, .truncated_norm_squared = 1, .damped_norm_squared = 2}),
      0.75);
  EXPECT_EQ(compute_retained_fraction({}), 1);
}

TEST(JobResultTest, AgreementEndsAtTheFirstStepBeyondTheTolerance) {
  Job job = make_job({0.1, 0.01, 0.001});
  job.convergence_tolerance = 0.25;
  const Json table =
      build_document(job, {make_run({1, 1, 1, 1}), make_run({1, 1.25, 0.5, 1}), make_run({1, 1, 1.25, 1})})
          .at("convergence")
          .at(0);
  EXPECT_EQ(table["last_agreeing_step"], 2);
  EXPECT_EQ(table["steps"][2]["spread"], 0.75);
  EXPECT_EQ(table["steps"][3]["spread"], 0);
}

}  // namespace
}  // namespace paulimesh
