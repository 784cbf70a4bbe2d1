#include <gmock/gmock.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

Job make_job(double tolerance, uint32_t parameter_count = 0) {
  Job job = make_random_job(
      {.qubit_count = 6, .active_qubits = {}, .repeat = 3, .max_angle = 0.4, .parameter_count = parameter_count}, 7);
  job.computes_corrections = true;
  job.accuracy = {.tolerance = tolerance, .max_work = {}};
  set_cutoffs(job, 1, 1);
  return job;
}

RunResult run_at_cutoff(Job job, double cutoff) {
  job.accuracy.reset();
  set_cutoffs(job, cutoff, cutoff);
  return run_program(compile_without_orbits(job));
}

TEST(RefinementTest, ReportsTheResultOfOneCutoffWithinTheTolerance) {
  const Job job = make_job(1e-2);
  RunResult result = run_program(compile_without_orbits(job));
  const Refinement refinement = std::exchange(result.refinement, {});
  EXPECT_EQ(refinement.stop_reason, "tolerance");
  EXPECT_EQ(result, run_at_cutoff(job, refinement.cutoff));
  EXPECT_GT(result.steps.back().truncated_norm_squared, 0);
  const RunResult exact = run_at_cutoff(job, 0);
  for (size_t state = 0; state < exact.values.size(); ++state) {
    for (size_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
      const double error = refinement.error_estimates.errors.at(state).at(repetition);
      EXPECT_LE(error, 1e-2);
      EXPECT_NEAR(refinement.error_estimates.estimates[state][repetition], exact.values[state][repetition], error);
    }
  }
}

TEST(RefinementTest, ScalingTheObservableAndTheToleranceScalesTheResult) {
  Job job = make_job(1e-2);
  const RunResult result = run_program(compile_without_orbits(job));
  for (ObservableTerm& term : job.observables[0].terms) term.coefficient /= 1024;
  job.accuracy->tolerance /= 1024;
  const RunResult scaled = run_program(compile_without_orbits(job));
  EXPECT_EQ(scaled.refinement.cutoff * 1024, result.refinement.cutoff);
  EXPECT_EQ(scaled.values[0].back() * 1024, result.values[0].back());
}

TEST(RefinementTest, LimitsEndTheRunAndAreNamed) {
  Job job = make_job(1e-9);
  job.accuracy->max_term_count = 40;
  const RunResult limited = run_program(compile_without_orbits(job));
  EXPECT_EQ(limited.refinement.stop_reason, "max_terms");
  EXPECT_FALSE(limited.operator_digest.empty());
  job.accuracy = {.tolerance = 1e-9, .max_work = 200};
  EXPECT_EQ(run_program(compile_without_orbits(job)).refinement.stop_reason, "max_work");
  job.accuracy = {.tolerance = 1e-30, .max_work = {}};
  EXPECT_EQ(run_program(compile_without_orbits(job)).refinement.stop_reason, "no_improvement");
}

TEST(RefinementTest, WorkLimitLeavesAGradientWithErrorBarsForEveryState) {
  Job job = make_job(1e-9, /*parameter_count=*/3);
  ASSERT_GT(job.initial_states.size(), 1);
  for (const bool has_weight_limit : {false, true}) {
    if (has_weight_limit) job.truncations[0].limits.max_weight = 4;
    for (uint32_t max_work = 1; max_work <= 1024; max_work *= 4) {
      SCOPED_TRACE(::testing::Message() << "max_work " << max_work << ", has_weight_limit " << has_weight_limit);
      job.accuracy->max_work = max_work;
      const RunResult result = run_program(compile_without_orbits(job));
      EXPECT_EQ(result.refinement.stop_reason, "max_work");
      EXPECT_EQ(result.gradients.size(), job.initial_states.size());
      EXPECT_EQ(result.refinement.error_estimates.gradient_errors.size(), job.initial_states.size());
    }
  }
}

TEST(RefinementTest, GradientThatExceedsTheTermLimitAtEveryCutoffIsRejected) {
  Job job = make_job(1e-9, /*parameter_count=*/3);
  job.accuracy = {.tolerance = 1e-9, .max_term_count = 1, .max_work = 1};
  EXPECT_THAT([&] { run_program(compile_without_orbits(job)); },
              ::testing::ThrowsMessage<InvalidInput>(::testing::HasSubstr("accuracy.max_terms: 1 is too small")));
}

TEST(RefinementTest, GradientWhoseFirstCutoffExceedsTheTermLimitUsesACoarserOne) {
  Job job = make_job(1e-9, /*parameter_count=*/3);
  for (const bool has_weight_limit : {false, true}) {
    SCOPED_TRACE(::testing::Message() << "has_weight_limit " << has_weight_limit);
    if (has_weight_limit) job.truncations[0].limits.max_weight = 4;
    job.accuracy = {.tolerance = 1e-9, .max_work = 1};
    const RunResult first = run_program(compile_without_orbits(job));
    job.accuracy->max_term_count = first.steps.back().term_count - 1;
    const auto program = compile_without_orbits(job);
    RunResult result = run_program(program);

    auto cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(2));
    for (uint32_t step = 0; !cluster->get_worker().is_finished(); ++step) {
      const SavedOperator saved = cluster->save_operator();
      cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(1 + step % 3), &saved);
      cluster->advance_steps(1);
    }
    EXPECT_EQ(cluster->finish_run(), result);

    const Refinement refinement = std::exchange(result.refinement, {});
    EXPECT_EQ(refinement.stop_reason, "max_terms");
    EXPECT_GT(refinement.cutoff, first.refinement.cutoff);
    EXPECT_EQ(refinement.error_estimates.gradient_errors.size(), job.initial_states.size());
    EXPECT_EQ(result, run_at_cutoff(job, refinement.cutoff));
    for (const StepRecord& step : result.steps) EXPECT_LE(step.term_count, job.accuracy->max_term_count);
  }
}

TEST(RefinementTest, NoCutoffFollowsOneWhoseLastStepExceedsTheTermLimit) {
  Job job = make_job(1e-9);
  SparsePauli parity;
  std::vector<Gate> gates;
  for (uint32_t qubit = 0; qubit < job.qubit_count; ++qubit) {
    parity.push_back({qubit, Pauli::kZ});
    gates.emplace_back(UnitaryGate{{Rotation{{{qubit, Pauli::kX}}, 0.1, {}}}});
  }
  job.observables[0].terms = {{parity, 1}};
  job.circuit.layers = {gates};
  job.circuit.repeat = 1;
  job.accuracy->max_term_count = 8;
  const RunResult result = run_program(compile_without_orbits(job));
  EXPECT_EQ(result.refinement.stop_reason, "max_terms");
  EXPECT_EQ(result.steps.at(0).term_count, 1 + 6 + 15);  // The strings with up to two sines.
}

class RefinementCheckpointTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  std::shared_ptr<const Program> program_ = compile_without_orbits(make_job(3e-2, /*parameter_count=*/GetParam()));
  RunResult expected_ = run_program(program_);
};

TEST_P(RefinementCheckpointTest, RestoringAfterEveryStepOntoOtherWorkerCountsGivesTheSameBits) {
  auto cluster = std::make_unique<ThreadCluster>(program_, make_cluster_options(2));
  for (uint32_t step = 0; !cluster->get_worker().is_finished(); ++step) {
    const SavedOperator saved = cluster->save_operator();
    cluster = std::make_unique<ThreadCluster>(program_, make_cluster_options(1 + step % 3), &saved);
    ASSERT_EQ(cluster->get_worker().get_progress().step_index, step);
    cluster->advance_steps(1);
  }
  EXPECT_GT(cluster->get_worker().get_progress().step_index, 2 * program_->steps.size());
  EXPECT_EQ(cluster->finish_run(), expected_);
}

TEST_P(RefinementCheckpointTest, ResizingAfterEveryStepGivesTheSameBits) {
  ThreadCluster cluster(program_, {});
  for (uint32_t step = 0; !cluster.get_worker().is_finished(); ++step) {
    cluster.advance_steps(1);
    if (step % 3 == 0) {
      cluster.add_workers(2);
    } else {
      cluster.remove_worker(0);
    }
  }
  EXPECT_EQ(cluster.finish_run(), expected_);
}

INSTANTIATE_TEST_SUITE_P(ParameterCounts, RefinementCheckpointTest, ::testing::Values(0, 3));

}  // namespace
}  // namespace paulimesh
