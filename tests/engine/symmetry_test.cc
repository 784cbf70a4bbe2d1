#include <gtest/gtest.h>

#include <numbers>

#include "circuit/job_file/job_reader.h"
#include "reference/engine_paths.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

Job make_energy_job() {
  Job job = parse_job(R"({"model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.2, "steps": 3},
                       "observable": {"quantity": "energy"},
                       "truncation": {"cutoff": 1e-12}})",
                      "job.json");
  job.initial_states = {"10010111", "+1r0-l+0"};
  return job;
}

TEST(ConservedTermsTest, ResultAndExportDescribeTheFullOperator) {
  const Job job = make_energy_job();
  ThreadCluster full_cluster(compile_for_path(job, EnginePath::kFullOperator), {});
  const StepRecord expected = full_cluster.finish_run().steps.back();
  for (const EnginePath path : {EnginePath::kOrbitRounds, EnginePath::kStreamedOrbits}) {
    SCOPED_TRACE(path);
    const auto program = compile_for_path(job, path);
    ASSERT_EQ(program->conserved_terms.size(), job.qubit_count);
    ThreadCluster cluster(program, make_cluster_options(3));
    const RunResult result = cluster.finish_run();
    expect_tables_near(result.values, compute_exact_values(job), 1e-9);
    EXPECT_EQ(result.steps.back().term_count, expected.term_count);
    EXPECT_NEAR(result.steps.back().retained_norm_squared, expected.retained_norm_squared, 1e-9);
    expect_terms_near(cluster.collect_terms(), full_cluster.collect_terms(), 1e-9);
    expect_identical_results(result, run_program(program));
  }
}

TEST(ConservedTermsTest, DigestCoversThem) {
  const auto program = compile_for_path(make_energy_job(), EnginePath::kOrbitRounds);
  auto changed = std::make_shared<Program>(*program);
  changed->conserved_terms.front().coefficient *= 1 + 1e-15;
  EXPECT_NE(run_program(changed).operator_digest, run_program(program).operator_digest);
}

TEST(ConservedTermsTest, SumThatOneGateChangesIsPropagated) {
  Job job = make_energy_job();
  job.circuit.layers.push_back({make_rotation({{0, Pauli::kX}, {1, Pauli::kX}}, 0.3)});
  const auto program = compile_job_as_default(job);
  EXPECT_LT(program->conserved_terms.size(), job.qubit_count);
  expect_tables_near(run_program(program).values, compute_exact_values(job), 1e-9);
}

TEST(PreparationTest, CliffordGatesAtTheStartOfASingleRepetitionKeepTheGroup) {
  Job job = make_energy_job();
  job.circuit.repeat = 1;
  const uint32_t expected_order = compile_job_as_default(job)->symmetry.get_order();
  ASSERT_GE(expected_order, 4);
  job.circuit.layers.insert(
      job.circuit.layers.begin(),
      {make_rotation({{0, Pauli::kX}}, std::numbers::pi), make_rotation({{2, Pauli::kY}}, std::numbers::pi / 2),
       make_rotation({{2, Pauli::kZ}, {5, Pauli::kX}}, std::numbers::pi / 2)});
  const auto program = compile_job_as_default(job);
  EXPECT_EQ(program->symmetry.get_order(), expected_order);
  expect_tables_near(run_program(program).values, compute_exact_values(job), 1e-9);
  job.circuit.repeat = 2;
  expect_tables_near(run_program(compile_job_as_default(job)).values, compute_exact_values(job), 1e-9);
}

TEST(LargeAngleTest, RepeatedCircuitKeepsItsGroupAndItsExactValues) {
  for (const std::string fields :
       {R"("model": {"type": "hubbard", "size": [2, 2], "interaction": 12, "time_step": 0.2, "steps": 1})",
        R"("model": {"type": "ising", "size": [5, 1], "boundary": "periodic", "field": 0.4, "time_step": 0.5,
                        "steps": 1}, "initial_states": ["01+r0"])"}) {
    SCOPED_TRACE(fields);
    Job job = parse_job("{" + fields + R"(, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 1e-11}})",
                        "job.json");
    job.circuit.repeat = 2;
    const SymmetryGroup expected_group = compile_job_as_default(job)->symmetry;
    ASSERT_GE(expected_group.get_order(), 8);
    for (const uint64_t repeat : {2, 3, 4, 7}) {
      job.circuit.repeat = repeat;
      const auto program = compile_job_as_default(job);
      EXPECT_EQ(program->symmetry.elements, expected_group.elements);
      const RunResult result = ThreadCluster(program, make_cluster_options(3)).finish_run();
      expect_tables_near(result.values, compute_exact_values(job), 1e-8);
      expect_identical_results(result, run_program(program));
    }
    job.arithmetic_version = 3;  // Its kept operators have every string.
    EXPECT_EQ(compile_job_as_default(job)->symmetry.get_order(), 1);
  }
}

TEST(LargeAngleTest, CliffordPartThatBreaksASymmetryRemovesIt) {
  Job job = make_energy_job();
  const uint32_t full_order = compile_job_as_default(job)->symmetry.get_order();
  job.circuit.layers.insert(job.circuit.layers.begin(),
                            {make_rotation({{0, Pauli::kZ}, {4, Pauli::kZ}}, std::numbers::pi / 2)});
  for (const uint64_t repeat : {2, 5}) {
    job.circuit.repeat = repeat;
    const auto program = compile_job_as_default(job);
    EXPECT_GT(program->symmetry.get_order(), 1);
    EXPECT_LT(program->symmetry.get_order(), full_order);
    expect_tables_near(run_program(program).values, compute_exact_values(job), 1e-9);
  }
}

}  // namespace
}  // namespace paulimesh
