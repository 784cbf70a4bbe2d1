#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "circuit/job_file/job_reader.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

// A probe depends on the bits of its angle, so each point of a sweep draws other probes.
namespace paulimesh {
namespace {

TEST(GradientSweepTest, DerivativeIsResolvedAtEveryAngle) {
  Job job = make_empty_job(1, {{{{0, Pauli::kY}}, 0.1}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kX}}, 0, {{0, 1}})}};
  job.gradient = true;
  job.parameter_names = {"a"};
  set_cutoffs(job, 1e-3, 1e-3);
  for (double offset = 1e-4; offset < 0.7 && !HasFailure(); offset *= 1.05) {
    for (const double angle : {offset, -offset, std::numbers::pi + offset}) {
      job.parameter_points = {{angle}};
      EXPECT_NEAR(run_program(compile_job_as_default(job)).gradients[0][0], -0.1 * std::cos(angle), 1e-3) << angle;
    }
  }
}

// The tangents of two rotations about X can cancel. Their coefficient cancels with the second or at a third rotation,
// and five further rotations then scale the derivatives to about 1,000 times the cutoff.
void expect_derivatives_of_cancelling_tangents(double outer_angle, double cutoff) {
  const SparsePauli x_string = {{0, Pauli::kX}};
  const Gate separator = make_rotation({{0, Pauli::kZ}}, 0, {{2, 1}});
  for (const double third_angle : {0.0, 0.7}) {
    Job job = make_empty_job(4, {{{{0, Pauli::kZ}}, 1}});
    job.initial_states = {"+++0"};
    for (uint32_t qubit = 3; qubit > 0; --qubit) {
      if (qubit < 3) job.circuit.layers.push_back({make_rotation({{qubit, Pauli::kX}}, outer_angle)});
      job.circuit.layers.push_back({make_rotation({{qubit - 1, Pauli::kZ}, {qubit, Pauli::kZ}}, outer_angle)});
    }
    job.circuit.layers.push_back({make_rotation(x_string, -third_angle), separator,
                                  make_rotation(x_string, 0, {{0, 1}}), separator,
                                  make_rotation(x_string, 0, {{1, 1}})});
    job.gradient = true;
    job.parameter_names = {"a", "b", "c"};
    set_cutoffs(job, cutoff, cutoff);
    for (int index = 0; index < 300 && !::testing::Test::HasFailure(); ++index) {
      const double angle = 0.3 + 1e-3 * index;
      job.parameter_points = {{angle, third_angle - angle, 0}};
      const auto expected = compute_exact_gradients(job);
      ASSERT_GT(std::abs(expected[0][0]), 700 * cutoff);
      expect_tables_near(run_program(compile_job_as_default(job)).gradients, expected, 10 * cutoff);
    }
  }
}

TEST(GradientSweepTest, TangentsThatCancelLoseNoDerivative) { expect_derivatives_of_cancelling_tangents(0.24, 1e-6); }

TEST(GradientSweepTest, TangentsThatCancelLoseNoDerivativeAtASmallCutoff) {
  expect_derivatives_of_cancelling_tangents(0.024, 1e-11);
}

TEST(GradientSweepTest, SmallCutoffKeepsAboutTheTermsOfAnExactGradient) {
  Job job = parse_job(R"({"model": {"type": "ising", "size": [1, 12], "time_step": 0.2, "steps": 3,
      "coupling": {"parameter": "j"}, "field": [{"parameter": "h"}, 0, 0.7]}, "gradient": true,
      "parameters": [{"j": 0.9, "h": 1.1}], "initial_states": ["++++++++++++"], "observable": {"quantity": "spin"},
      "truncation": {"cutoff": 0}})",
                      "job");
  ThreadCluster exact_cluster(compile_job_as_default(job), {});
  const RunResult expected = exact_cluster.finish_run();
  for (const double cutoff : {1e-13, 1e-11}) {
    SCOPED_TRACE(::testing::Message() << "cutoff " << cutoff);
    set_cutoffs(job, cutoff, cutoff);
    const auto program = compile_job_as_default(job);
    ThreadCluster cluster(program, {});
    const RunResult result = cluster.finish_run();
    expect_tables_near(result.gradients, expected.gradients, 1000 * cutoff);
    EXPECT_LE(cluster.get_worker().get_statistics().peak_term_count,
              2 * exact_cluster.get_worker().get_statistics().peak_term_count);
    expect_identical_results(run_program(program, make_cluster_options(3, 2)), result);
  }
}

TEST(GradientSweepTest, SymmetricGatesWithOppositeAnglesLoseNoDerivative) {
  Job job =
      parse_job(R"({"model": {"type": "hubbard", "size": [2, 2], "hopping": {"parameter": "t"}, "interaction": 0.4,
      "time_step": 1, "steps": 1, "occupations": {"orbitals": {"up": [[1, [0, 1], 0, 0]], "down": [[1, 0, 0, 0]]}}},
      "observable": {"quantity": "density", "site": 0, "spin": "up"}, "truncation": {"cutoff": 1e-3},
      "parameters": [{"t": 0}], "gradient": true})",
                "job");
  for (int index = 1; index <= 400 && !HasFailure(); ++index) {
    job.parameter_points = {{index * 1e-8}};
    const auto program = compile_job_as_default(job);
    ASSERT_GT(program->symmetry.get_order(), 1);
    EXPECT_NEAR(run_program(program).gradients[0][0], -1, 0.01) << index;
  }
}

TEST(GradientSweepTest, RaisedTangentsDoNotCancelEachOther) {
  Job job = parse_job(R"({"model": {"type": "hubbard", "size": [2, 2], "time_step": 0.7853981633974483, "steps": 5,
      "interaction": {"parameter": "u"}, "vector_potential": [0.2, 0.2], "occupations": {"orbitals": {
      "up": [[[0.2, -0.9], [1.2, 0.9], [-1.9, 1.3], [0.6, 1]], [[-0.3, -2.3], [-0.3, 1.6], [-0.8, -0.1], [0.1, -0.6]]],
      "down": [[[-0.6, -0.8], [0.2, -0.6], [-0.9, 0.9], [-0.7, 2.3]]]}}}, "parameters": [{"u": 4}], "gradient": true,
      "observable": {"quantity": "density", "site": 1, "spin": "up"}, "truncation": {"cutoff": 0}})",
                      "job");
  const RunResult expected = run_program(compile_job_as_default(job));
  set_cutoffs(job, 1e-10, 1e-10);
  expect_tables_near(run_program(compile_job_as_default(job)).gradients, expected.gradients, 1e-7);
}

TEST(GradientSweepTest, ScaleOfAnotherGateLosesNoDerivativeWithAWeightLimit) {
  for (const double scale : {1e-9, 1e3, -1e6, 1e12}) {
    Job job = make_empty_job(2, {{{{0, Pauli::kY}}, 1}});
    job.circuit.layers = {{make_rotation({{0, Pauli::kX}}, 0, {{0, 1}})},
                          {make_rotation({{0, Pauli::kY}}, 0, {{0, scale}})}};
    job.gradient = true;
    job.parameter_names = {"a"};
    job.parameter_points = {{0}};
    set_cutoffs(job, 1e-3, 1e-3);
    job.truncations[0].limits.max_weight = 1;
    EXPECT_NEAR(run_program(compile_job_as_default(job)).gradients[0][0], -1, 1e-12) << scale;
    job.circuit.layers[1] = {make_rotation({{0, Pauli::kX}}, 0, {{0, scale}})};
    EXPECT_NEAR(run_program(compile_job_as_default(job)).gradients[0][0], -1 - scale, 1e-3);
  }
}

TEST(GradientSweepTest, GradientWithAWeightLimitChangesNoValue) {
  RandomJobOptions options;
  options.qubit_count = 5;
  options.max_factor_count = 2;
  options.parameter_count = 4;
  options.repeat = 3;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    options.clifford_fraction = seed % 2 == 0 ? 0 : 0.3;
    Job job = make_random_job(options, seed);
    set_cutoffs(job, 1e-2, 1e-2);
    job.truncations[0].limits.max_weight = 3;
    if (seed % 3 == 0) job.parameter_points[0][0] = 0;
    const RunResult result = run_program(compile_job_as_default(job));
    ASSERT_FALSE(result.gradients.empty());
    job.gradient = false;
    expect_tables_near(result.values, run_program(compile_job_as_default(job)).values, 1e-13);
  }
}

TEST(GradientSweepTest, GradientWithAWeightLimitIsThatOfTheValue) {
  constexpr double kStep = 1e-5;
  RandomJobOptions options;
  options.qubit_count = 5;
  options.max_factor_count = 2;
  options.parameter_count = 4;
  options.repeat = 3;
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    options.clifford_fraction = seed % 2 == 0 ? 0 : 0.3;
    Job job = make_random_job(options, seed);
    job.truncations[0].limits.max_weight = 2 + seed % 3 / 2;
    const auto program = compile_job_as_default(job);
    const RunResult result = run_program(program);
    ThreadCluster first_cluster(program, {});
    first_cluster.advance_steps(2 * program->steps.size() + 1);
    const SavedOperator saved = first_cluster.save_operator();
    expect_identical_results(ThreadCluster(program, make_cluster_options(3, 2), &saved).finish_run(), result);
    for (uint32_t parameter = 0; parameter < options.parameter_count; ++parameter) {
      const auto compute_values = [&](double offset) {
        Job shifted_job = job;
        shifted_job.gradient = false;
        shifted_job.parameter_points[0][parameter] += offset;
        return run_program(compile_job_as_default(shifted_job)).values;
      };
      const auto upper_values = compute_values(kStep);
      const auto lower_values = compute_values(-kStep);
      for (size_t state = 0; state < options.state_count; ++state) {
        EXPECT_NEAR(result.gradients[state][parameter],
                    (upper_values[state].back() - lower_values[state].back()) / (2 * kStep), 1e-6);
      }
    }
  }
}

}  // namespace
}  // namespace paulimesh
