#include <algorithm>
#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr double kExactTolerance = 1e-10;

RandomJobOptions make_gradient_options() {
  RandomJobOptions options;
  options.qubit_count = 4;
  options.parameter_count = 9;
  options.state_count = 3;
  return options;
}

void expect_exact_gradients(const Job& job, const ThreadClusterOptions& options = {}) {
  const RunResult result = run_program(compile_without_orbits(job), options);
  expect_tables_near(result.values, compute_exact_values(job), 1e-12);
  expect_tables_near(result.gradients, compute_exact_gradients(job), kExactTolerance);
}

// The error may be `error_factor` times the cutoff. The gradient must be so large that 0 fails at every cutoff.
void expect_convergence(Job job, double error_factor) {
  const auto expected = compute_exact_gradients(job);
  double largest_derivative = 0;
  for (const auto& gradient : expected) {
    for (const double derivative : gradient) largest_derivative = std::max(largest_derivative, std::abs(derivative));
  }
  for (const double cutoff : {1e-3, 1e-4, 1e-5, 1e-8, 0.0}) {
    SCOPED_TRACE(::testing::Message() << "cutoff " << cutoff);
    const double tolerance = error_factor * cutoff + kExactTolerance;
    ASSERT_GT(largest_derivative, 5 * tolerance);
    set_cutoffs(job, cutoff, cutoff);
    expect_tables_near(run_program(compile_without_orbits(job)).gradients, expected, tolerance);
  }
}

// Returns layers of ZZ, X and Y rotations on a chain, with the parameters in turn and an Ising energy as observable.
Job make_chain_ansatz(uint32_t qubit_count, uint32_t layer_count, std::vector<double> parameter_values) {
  std::vector<std::vector<SparsePauli>> generators(3);
  std::vector<ObservableTerm> energy;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    generators[1].push_back({{qubit, Pauli::kX}});
    generators[2].push_back({{qubit, Pauli::kY}});
    energy.push_back({generators[1].back(), -0.5});
    if (qubit + 1 == qubit_count) continue;
    generators[0].push_back({{qubit, Pauli::kZ}, {qubit + 1, Pauli::kZ}});
    energy.push_back({generators[0].back(), -0.75});
  }
  Job job = make_empty_job(qubit_count, energy);
  job.initial_states = {std::string("0r+1l0-r").substr(0, qubit_count)};
  job.gradient = true;
  job.parameter_names.resize(parameter_values.size());
  uint32_t gate_count = 0;
  for (uint32_t layer_index = 0; layer_index < layer_count; ++layer_index) {
    std::vector<Gate>& layer = job.circuit.layers.emplace_back();
    for (const SparsePauli& generator : generators[layer_index % 3]) {
      layer.push_back(
          make_rotation(generator, 0, {{static_cast<uint32_t>(gate_count++ % parameter_values.size()), 1}}));
    }
  }
  job.parameter_points = {std::move(parameter_values)};
  return job;
}

std::vector<double> make_generic_values(size_t count, double amplitude) {
  std::vector<double> values;
  for (size_t index = 1; index <= count; ++index) {
    values.push_back(amplitude * std::sin(static_cast<double>(index * index)));
  }
  return values;
}

TEST(GradientTest, SharedAndScaledParametersMatchTheParameterShiftRule) {
  RandomJobOptions options = make_gradient_options();
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    options.special_angle_fraction = seed % 3 == 0 ? 0 : 0.7;
    options.clifford_fraction = seed % 2 == 0 ? 0 : 0.25;
    options.use_majorana_factors = seed % 4 == 2;
    expect_exact_gradients(make_random_job(options, seed), make_cluster_options(seed % 5 == 0 ? 3 : 1, 1 + seed % 2));
  }
}

TEST(GradientTest, SparseKeysAndAnIdentityTerm) {
  RandomJobOptions options = make_gradient_options();
  options.qubit_count = 288;
  options.active_qubits = {64, 127, 128, 256};
  options.special_angle_fraction = 0.4;
  options.clifford_fraction = 0.1;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    Job job = make_random_job(options, seed);
    job.observables.front().terms.push_back({{}, 2});
    expect_exact_gradients(job, make_cluster_options(2));
  }
}

TEST(GradientTest, ConvergesAtGenericAngles) {
  expect_convergence(make_chain_ansatz(5, 9, make_generic_values(42, 1.5)), 100);
}

TEST(GradientTest, ConvergesWithSomeOrAllParametersAtOrNearCliffordAngles) {
  for (const double angle : {0.0, std::numbers::pi / 2, std::numbers::pi}) {
    for (const double offset : {0.0, 1e-9, -1e-12}) {
      for (const size_t stride : {1, 3}) {
        SCOPED_TRACE(::testing::Message() << "angle " << angle << ", offset " << offset << ", stride " << stride);
        std::vector<double> values = make_generic_values(33, 1);
        for (size_t index = 0; index < values.size(); index += stride) values[index] = angle + offset;
        expect_convergence(make_chain_ansatz(4, 9, values), 100);
        if (HasFailure()) return;
      }
    }
  }
}

// A probe depends on the bits of its angle, so each offset draws other probes.
TEST(GradientTest, NoDerivativeIsLostWhenItsTangentCancelsByChance) {
  for (int draw = 1; draw <= 300 && !HasFailure(); ++draw) {
    SCOPED_TRACE(::testing::Message() << "draw " << draw);
    Job job = make_chain_ansatz(4, 9, std::vector(33, draw % 3 * std::numbers::pi / 2 + draw * 1e-12));
    set_cutoffs(job, 1e-3, 1e-3);
    expect_tables_near(run_program(compile_without_orbits(job)).gradients, compute_exact_gradients(job), 1e-6);
  }
}

TEST(GradientTest, ConvergesAtSmallAngles) {
  for (const double amplitude : {1e-2, 1e-3, 1e-4, 1e-6}) {
    SCOPED_TRACE(::testing::Message() << "amplitude " << amplitude);
    expect_convergence(make_chain_ansatz(4, 9, make_generic_values(33, amplitude)), 100);
  }
}

// The second half undoes the first, so the operator grows and then cancels back to the observable.
TEST(GradientTest, ConvergesOnMirroredCircuits) {
  Job job = make_chain_ansatz(4, 9, make_generic_values(33, 1));
  std::vector<double>& values = job.parameter_points.front();
  for (size_t layer_index = job.circuit.layers.size(); layer_index-- > 0;) {
    std::vector<Gate> mirrored_layer;
    for (const Gate& gate : job.circuit.layers[layer_index]) {
      const Rotation& rotation = std::get<UnitaryGate>(gate).rotations.front();
      const auto parameter = static_cast<uint32_t>(values.size());
      values.push_back(-values[rotation.parameter_terms.front().parameter]);
      mirrored_layer.push_back(make_rotation(rotation.generator, 0, {{parameter, 1}}));
    }
    job.circuit.layers.push_back(mirrored_layer);
  }
  job.parameter_names.resize(values.size());
  // Only its tangent keeps a term whose coefficient cancels. Probes at generic angles go down to 1/64, so one removed
  // term can hold a derivative of 64 times the cutoff; the factor allows for two.
  expect_convergence(job, 128);
}

TEST(GradientTest, ConvergesOnFourHundredLayers) {
  std::vector<double> values = make_generic_values(200, 1.5);
  for (size_t index = 0; index < values.size(); index += 7) values[index] = 0;
  expect_convergence(make_chain_ansatz(3, 400, values), 500);
}

TEST(GradientTest, StaysBoundedWhenMostOfTheOperatorIsTruncated) {
  Job job = make_chain_ansatz(8, 400, make_generic_values(3100, 0.3));
  set_cutoffs(job, 0.01, 0.01);
  const RunResult result = run_program(compile_without_orbits(job));
  EXPECT_GT(result.steps.back().truncated_norm_squared, result.steps.back().retained_norm_squared);
  // Each parameter occurs in one gate, so the observable's l1 norm bounds its exact derivative.
  for (const double derivative : result.gradients.front()) ASSERT_LE(std::abs(derivative), 8 * 0.5 + 7 * 0.75);
}

// At a single point, the change is as often above the cutoff as below it, depending on the probes.
TEST(GradientTest, TermsKeptForTheGradientChangeTheValueByAboutTheCutoff) {
  constexpr double kCutoff = 2e-3;
  constexpr int kPointCount = 100;
  int small_change_count = 0;
  double squared_changes = 0;
  double squared_errors_with_gradient = 0;
  double squared_errors_without_gradient = 0;
  for (int point = 0; point < kPointCount; ++point) {
    Job job = make_chain_ansatz(7, 12, make_generic_values(80, 1 + 2e-3 * point));
    set_cutoffs(job, kCutoff, kCutoff);
    const RunResult with_gradient = run_program(compile_without_orbits(job));
    job.gradient = false;
    const RunResult without_gradient = run_program(compile_without_orbits(job));
    EXPECT_GT(with_gradient.steps.back().term_count, without_gradient.steps.back().term_count);
    const double exact_value = compute_exact_values(job)[0][0];
    ASSERT_EQ(with_gradient.values.size(), 1U);
    small_change_count += std::abs(with_gradient.values[0][0] - without_gradient.values[0][0]) <= kCutoff ? 1 : 0;
    squared_changes += std::pow(with_gradient.values[0][0] - without_gradient.values[0][0], 2);
    squared_errors_with_gradient += std::pow(with_gradient.values[0][0] - exact_value, 2);
    squared_errors_without_gradient += std::pow(without_gradient.values[0][0] - exact_value, 2);
  }
  EXPECT_GE(small_change_count, 54);  // Arithmetic 4 is within the cutoff at 53.5% of such points.
  EXPECT_LT(std::sqrt(squared_changes / kPointCount), 1.5 * kCutoff);
  EXPECT_LT(squared_errors_with_gradient, squared_errors_without_gradient);
}

}  // namespace
}  // namespace paulimesh
