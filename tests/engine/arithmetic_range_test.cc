#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

// Operators whose sums or deferred cosines approach the limits of their number formats.
namespace paulimesh {
namespace {

// A central spin that dephases. At this cutoff, the truncated value exceeds the exact bound of 1 many times.
Job make_central_spin_job(uint32_t bath_count) {
  Job job = make_empty_job(bath_count + 1, {{{{0, Pauli::kX}}, 1}});
  job.initial_states[0][0] = '+';
  std::vector<Gate>& layer = job.circuit.layers.emplace_back();
  for (uint32_t qubit = 1; qubit <= bath_count; ++qubit)
    layer.push_back(make_rotation({{0, Pauli::kZ}, {qubit, Pauli::kZ}}, 0.06));
  set_cutoffs(job, 1e-3, 1e-3);
  return job;
}

Job make_damped_central_spin_job(uint32_t bath_count, uint64_t repeat) {
  Job job = make_central_spin_job(bath_count);
  std::vector<Gate> resets;
  for (uint32_t qubit = 1; qubit <= bath_count; ++qubit) resets.emplace_back(AmplitudeDamping{qubit, 1});
  job.circuit.layers.insert(job.circuit.layers.begin(), resets);
  job.circuit.repeat = repeat;
  return job;
}

// Returns the result, after a restart from a checkpoint, and compares its last value and norm with the terms.
RunResult run_and_check_central_spin(const Job& job, uint32_t worker_count) {
  const auto program = compile_job_as_default(job);
  ThreadCluster first_cluster(program, {});
  first_cluster.advance_steps(program->steps.size() - 1);
  const SavedOperator saved = first_cluster.save_operator();
  ThreadCluster cluster(program, make_cluster_options(worker_count, 2), &saved);
  RunResult result = cluster.finish_run();
  double value = 0;
  double norm = 0;
  for (const auto& [pauli, coefficient] : cluster.collect_terms()) {
    if (pauli.front().pauli == Pauli::kX) value += coefficient;
    norm += coefficient * coefficient;
  }
  const StepRecord& step = result.steps.back();
  EXPECT_GT(std::abs(value), 8);
  EXPECT_NEAR(result.values[0].back(), value, 1e-11 * std::abs(value));
  EXPECT_NEAR(step.retained_norm_squared, norm, 1e-11 * norm);
  EXPECT_GE(step.truncated_norm_squared, 0);
  EXPECT_NEAR(step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared, 1, 1e-11 * norm);
  return result;
}

TEST(ArithmeticRangeTest, ValueOfATruncatedOperatorMayExceedTheObservablesNorm) {
  const Job job = make_central_spin_job(104);
  expect_identical_results(run_and_check_central_spin(job, 3), run_and_check_central_spin(job, 1));
}

TEST(ArithmeticRangeTest, DerivativeOfATruncatedOperatorMayExceedTheObservablesNorm) {
  constexpr double kStep = 1e-5;
  Job job = make_central_spin_job(104);
  job.circuit.layers.insert(job.circuit.layers.begin(),
                            {{make_rotation({{0, Pauli::kZ}}, 0, {{0, 1}})}, {make_rotation({{104, Pauli::kX}}, 0.1)}});
  job.initial_states[0][0] = 'r';
  job.gradient = true;
  job.parameter_names = {"a"};
  const auto run_at = [&](double angle) {
    job.parameter_points = {{angle}};
    return run_program(compile_job_as_default(job), make_cluster_options(2));
  };
  const double expected = (run_at(0.45 + kStep).values[0][0] - run_at(0.45 - kStep).values[0][0]) / (2 * kStep);
  ASSERT_GT(expected, 8);
  EXPECT_NEAR(run_at(0.45).gradients[0][0], expected, 0.1);
}

TEST(ArithmeticRangeTest, DampingMayRaiseTheNormOfATruncatedOperator) {
  const Job job = make_damped_central_spin_job(70, 2);
  expect_identical_results(run_and_check_central_spin(job, 3), run_and_check_central_spin(job, 1));
}

TEST(ArithmeticRangeTest, CoefficientThatUnderflowsIsNoTerm) {
  Job job = make_empty_job(3, {{{{0, Pauli::kZ}}, 1e100}, {{{2, Pauli::kZ}}, 1e-250}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kX}, {1, Pauli::kX}}, 0.01)}};
  set_cutoffs(job, 1e90, 1e90);
  for (const RoundPath path : {RoundPath::kSingleRounds, RoundPath::kOrbitRounds}) {
    auto program = std::make_shared<Program>(*compile_without_orbits(job));
    program->round_path = path;
    EXPECT_EQ(run_program(program).steps.back().term_count, 2);
  }
}

// Returns weak hopping, for which the compiler prefers orbit rounds.
Job make_weak_hopping_job(uint32_t qubit_count, uint32_t hopping_qubit_count, uint32_t layer_count) {
  Job job = make_empty_job(qubit_count, {{{{qubit_count - 1, Pauli::kZ}}, 1}});
  for (uint32_t index = 0; index < layer_count; ++index) {
    std::vector<Gate>& layer = job.circuit.layers.emplace_back();
    for (uint32_t qubit = index % 2; qubit + 1 < hopping_qubit_count; qubit += 2) {
      for (const Pauli letter : {Pauli::kX, Pauli::kY})
        layer.push_back(make_rotation({{qubit, letter}, {qubit + 1, letter}}, 0.001));
    }
  }
  return job;
}

SparsePauli make_x_string(uint32_t qubit_count) {
  SparsePauli string;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) string.push_back({qubit, Pauli::kX});
  return string;
}

void append_field_layer(Job& job, double angle) {
  std::vector<Gate>& layer = job.circuit.layers.emplace_back();
  for (uint32_t qubit = 0; qubit < job.qubit_count; ++qubit)
    layer.push_back(make_rotation({{qubit, Pauli::kZ}}, angle));
}

TEST(ArithmeticRangeTest, LongGeneratorKeepsItsAmplitudeInOrbitRounds) {
  for (const uint32_t qubit_count : {700, 1300}) {
    Job job = make_weak_hopping_job(qubit_count, 600, 4);
    job.circuit.layers.push_back({make_rotation(make_x_string(qubit_count), 0.3)});
    append_field_layer(job, 0.238);
    job.initial_states = {std::string(qubit_count - 1, '+') + "r"};
    set_cutoffs(job, 1e-8, 1e-8);
    const auto program = compile_job_as_default(job);
    ASSERT_EQ(program->round_path, RoundPath::kOrbitRounds);
    EXPECT_NEAR(run_program(program).values[0][0], std::sin(0.3), 1e-12);
  }
}

TEST(ArithmeticRangeTest, ProductOfALayersCosinesMayUnderflow) {
  constexpr uint32_t kQubitCount = 2048;
  Job job = make_weak_hopping_job(kQubitCount, kQubitCount, 14);
  append_field_layer(job, std::numbers::pi / 4);
  job.observables[0].terms.push_back({make_x_string(kQubitCount), 1});
  set_cutoffs(job, 0.05, 0.05);
  const RunResult result = run_program(compile_job_as_default(job));
  EXPECT_NEAR(result.values[0][0], 1, 1e-3);
  EXPECT_NEAR(result.steps.back().truncated_norm_squared, 1, 1e-3);
}

}  // namespace
}  // namespace paulimesh
