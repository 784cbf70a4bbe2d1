#include <set>

#include <gtest/gtest.h>

#include "compiler/test_circuits.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Compares the operator after each step with that of the job's last layers alone. Returns the number of steps.
size_t check_operators_at_sweeps(const Job& job) {
  const auto program = compile_job_as_default(job);
  ThreadCluster cluster(program, {});
  for (const GrowthStep& step : program->steps) {
    SCOPED_TRACE(::testing::Message() << "layer " << step.end_layer);
    cluster.advance_steps(1);
    Job partial_job = job;
    partial_job.circuit.layers.assign(job.circuit.layers.end() - static_cast<ptrdiff_t>(step.end_layer),
                                      job.circuit.layers.end());
    ThreadCluster partial_cluster(compile_job_as_default(partial_job), {});
    partial_cluster.finish_run();
    expect_terms_near(cluster.collect_terms(), partial_cluster.collect_terms(), 1e-12);
  }
  return program->steps.size();
}

TEST(SavedOperatorTest, OperatorAtASweepIsThatOfCompleteLayers) {
  RandomJobOptions options;
  options.qubit_count = 4;
  options.layer_count = 24;
  options.layer_gate_count = 2;
  options.max_factor_count = 2;
  options.repeat = 1;
  size_t step_count = 0;
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    options.clifford_fraction = seed % 2 == 0 ? 0 : 0.3;
    options.special_angle_fraction = seed % 3 == 0 ? 0.7 : 0;
    step_count += check_operators_at_sweeps(make_random_job(options, seed));
  }
  EXPECT_GT(step_count, 120);
}

// Returns a job of 24 rounds on qubit 0, and on each of `pair_count` other qubits two rotations that cancel.
Job make_cancelling_job(uint32_t pair_count) {
  Layers layers;
  for (int index = 0; index < 24; ++index)
    layers.push_back({make_named_gate(index % 2 == 0 ? "rx" : "ry", {0}, {0.1 + 0.01 * index})});
  for (uint32_t qubit = 1; qubit <= pair_count; ++qubit) {
    layers[1].push_back(make_named_gate("rx", {qubit}, {0.3}));
    layers[12].push_back(make_named_gate("rx", {qubit}, {-0.3}));
  }
  Job job = make_circuit_job(pair_count + 2, layers);
  job.observables[0].terms[0].pauli.push_back({1, Pauli::kZ});
  return job;
}

TEST(SavedOperatorTest, FewRotationsThatCancelRemoveNoSweep) {
  for (const uint32_t pair_count : {0, 1, 2}) EXPECT_EQ(check_operators_at_sweeps(make_cancelling_job(pair_count)), 5);
}

TEST(SavedOperatorTest, NoSweepSeparatesMoreRotationsThatCancelThanItsStepHas) {
  EXPECT_EQ(check_operators_at_sweeps(make_cancelling_job(3)), 4);
  EXPECT_EQ(check_operators_at_sweeps(make_cancelling_job(6)), 3);
}

TEST(SavedOperatorTest, DigestDependsOnTheCliffordGatesAndTheScale) {
  const Gate rotation = make_named_gate("rx", {0}, {0.3});
  std::vector<Job> jobs = {make_circuit_job(2, {{rotation}}), make_circuit_job(2, {{rotation}}),
                           make_circuit_job(2, {{make_named_gate("x", {0}), rotation}}),
                           make_circuit_job(2, {{make_named_gate("swap", {0, 1}), rotation}})};
  jobs[1].observables[0].terms[0].coefficient = 2;
  std::set<std::string> digests;
  for (const Job& job : jobs) digests.insert(run_program(compile_job_as_default(job)).operator_digest);
  EXPECT_EQ(digests.size(), jobs.size());
}

TEST(SavedOperatorTest, CheckpointOfAnotherCliffordFrameIsRejected) {
  const Gate rotation = make_named_gate("rx", {0}, {0.3});
  ThreadCluster cluster(compile_job_as_default(make_circuit_job(1, {{rotation}})), {});
  cluster.finish_run();
  const SavedOperator saved = cluster.save_operator();
  const auto other_program = compile_job_as_default(make_circuit_job(1, {{make_named_gate("x", {0}), rotation}}));
  EXPECT_THROW(ThreadCluster(other_program, {}, &saved), std::runtime_error);
}

TEST(SavedOperatorTest, MergingKeepsThePrecisionOfAnAngleBesideALargeParameter) {
  Job job = make_circuit_job(1, {{make_rotation({{0, Pauli::kX}}, 0, {{0, 1}})}, {make_named_gate("rx", {0}, {0.3})}});
  constexpr double kParameter = 1e12;
  job.parameter_names = {"a"};
  job.parameter_points = {{kParameter}};
  const double expected = std::cos(kParameter) * std::cos(0.3) - std::sin(kParameter) * std::sin(0.3);
  EXPECT_NEAR(run_program(compile_job_as_default(job)).values[0][0], expected, 1e-14);
}

}  // namespace
}  // namespace paulimesh
