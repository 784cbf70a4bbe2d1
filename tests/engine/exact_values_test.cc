#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr double kTolerance = 1e-12;

void expect_exact_values(const Job& job, uint32_t worker_count = 1) {
  const auto program = compile_without_orbits(job);
  const auto expected = compute_exact_values(job);
  {
    SCOPED_TRACE("sequential propagation");
    expect_tables_near(propagate_sequentially(*program).values, expected, kTolerance);
  }
  const RunResult result = run_program(program, make_cluster_options(worker_count));
  expect_tables_near(result.values, expected, kTolerance);
  EXPECT_LE(result.steps.back().truncated_norm_squared, kTolerance);
}

void expect_exact_random_jobs(const RandomJobOptions& options, uint64_t seed_count) {
  for (uint64_t seed = 0; seed < seed_count && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    expect_exact_values(make_random_job(options, seed), seed % 4 == 3 ? 3 : 1);
  }
}

RandomJobOptions make_small_options() {
  RandomJobOptions options;
  options.qubit_count = 4;
  options.state_count = 6;
  return options;
}

TEST(ExactValuesTest, RotationAboutXTurnsZTowardsNegativeY) {
  Job job = make_empty_job(1, {{{{0, Pauli::kY}}, 1}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kX}}, 0.3)}};
  job.initial_states = {"0", "1", "r", "l", "+"};
  const std::vector<std::vector<double>> expected = {
      {-std::sin(0.3)}, {std::sin(0.3)}, {std::cos(0.3)}, {-std::cos(0.3)}, {0}};
  expect_tables_near(compute_exact_values(job), expected, kTolerance);
  expect_exact_values(job);
}

TEST(ExactValuesTest, GenericAngles) { expect_exact_random_jobs(make_small_options(), 24); }

TEST(ExactValuesTest, AnglesAtAndNearMultiplesOfQuarterPi) {
  RandomJobOptions options = make_small_options();
  options.special_angle_fraction = 0.8;
  expect_exact_random_jobs(options, 40);
}

TEST(ExactValuesTest, CliffordGates) {
  RandomJobOptions options = make_small_options();
  options.repeat = 3;
  for (const double fraction : {0.4, 1.0}) {
    options.clifford_fraction = fraction;
    expect_exact_random_jobs(options, 12);
  }
}

TEST(ExactValuesTest, OddAndEvenMajoranaProducts) {
  RandomJobOptions options = make_small_options();
  options.qubit_count = 5;
  options.use_majorana_factors = true;
  options.max_angle = 0.78;
  options.layer_count = 3;
  expect_exact_random_jobs(options, 12);
}

TEST(ExactValuesTest, SupportsThatStraddleWordBoundaries) {
  RandomJobOptions options = make_small_options();
  options.special_angle_fraction = 0.2;
  options.clifford_fraction = 0.1;
  options.layer_count = 3;
  const std::vector<std::pair<uint32_t, std::vector<uint32_t>>> registers = {
      {65, {0, 62, 63, 64}},       {128, {63, 64, 126, 127}}, {129, {63, 64, 127, 128}},
      {288, {127, 128, 255, 256}}, {300, {63, 64, 255, 256}}, {1024, {255, 256, 512, 1023}}};
  for (const auto& [qubit_count, active_qubits] : registers) {
    SCOPED_TRACE(::testing::Message() << "qubit_count " << qubit_count);
    options.qubit_count = qubit_count;
    options.active_qubits = active_qubits;
    expect_exact_random_jobs(options, qubit_count < 1000 ? 4 : 1);
  }
}

TEST(ExactValuesTest, IdentityTermAndEmptyLayers) {
  Job job = make_random_job(make_small_options(), 1);
  job.observables.front().terms.push_back({{}, -1.5});
  job.circuit.layers.emplace(job.circuit.layers.begin());
  job.circuit.layers.emplace_back();
  expect_exact_values(job, 2);
  job.circuit.layers.assign(2, {});
  expect_exact_values(job, 2);
}

TEST(ExactValuesTest, ThousandsOfCommutingGatesDoNotUnderflowTheCosineProduct) {
  Job job = make_empty_job(3, {{{{0, Pauli::kX}}, 1}, {{{0, Pauli::kY}, {1, Pauli::kZ}}, 0.5}});
  job.initial_states = {"+0+", "r1+"};
  std::vector<Gate>& layer = job.circuit.layers.emplace_back();
  for (uint32_t index = 0; index < 3000; ++index) {
    layer.push_back(make_rotation({{0, Pauli::kZ}, {1 + index % 2, Pauli::kZ}}, std::numbers::pi / 4 - 1e-5 * index));
  }
  expect_tables_near(run_program(compile_without_orbits(job)).values, compute_exact_values(job), 1e-11);
}

TEST(ExactValuesTest, InteractingHubbardPlaquette) {
  const Job job = make_hubbard_job({.size = 2, .time_step = 0.1, .step_count = 5}, 0);
  const auto expected = compute_exact_values(job);
  EXPECT_NEAR(expected[0][4], -0.4620243175995, 1e-11);
  expect_tables_near(run_program(compile_without_orbits(job), make_cluster_options(2)).values, expected, kTolerance);
}

TEST(ExactValuesTest, FreeFermionsOnTwelveByTwelveSites) {
  const HubbardQuench quench = {.size = 12, .interaction = 0, .time_step = 0.3, .step_count = 4};
  const RunResult result = run_program(compile_without_orbits(make_hubbard_job(quench, 0)), make_cluster_options(2));
  expect_tables_near(result.values, {compute_free_fermion_values(quench)}, kTolerance);
  EXPECT_GT(result.steps.back().term_count, 10000U);
}

}  // namespace
}  // namespace paulimesh
