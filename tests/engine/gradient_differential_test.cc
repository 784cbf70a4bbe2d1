#include <algorithm>
#include <array>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

// Gradients at a tiny cutoff against the parameter-shift rule on a state vector. Cutoff 0 would keep every string, and
// so would hide a tangent that cancels.
namespace paulimesh {
namespace {

constexpr double kCutoff = 1e-12;
constexpr double kTolerance = 1e-8;
constexpr double kQuarterTurn = std::numbers::pi / 2;
constexpr uint64_t kSeedCount = 300;

// Returns a job on two or three qubits with few gates, most of whose parameters are at Clifford angles.
Job make_small_job(uint64_t seed, uint64_t repeat, double clifford_fraction) {
  RandomJobOptions options;
  options.qubit_count = 2 + seed % 2;
  options.layer_count = 1 + seed % 3;
  options.layer_gate_count = 2 + seed / 2 % 3;
  options.max_factor_count = 2;
  options.repeat = repeat;
  options.clifford_fraction = clifford_fraction;
  options.observable_term_count = 1;
  options.state_count = 3;
  options.parameter_count = 1 + seed / 3 % 3;
  options.cutoff = kCutoff;
  Job job = make_random_job(options, seed);
  constexpr std::array kValues = {0.0, 2 * kQuarterTurn, 0.0, kQuarterTurn, 0.2};
  std::vector<double>& values = job.parameter_points.front();
  for (size_t index = 0; index < values.size(); ++index) values[index] = kValues[(seed + 2 * index) % kValues.size()];
  return job;
}

// Appends the inverse of the circuit, with the same or with independent parameters.
void append_inverse_circuit(Job& job, bool shares_parameters) {
  const std::vector<double> values = job.parameter_points.front();
  if (!shares_parameters) {
    job.parameter_points.front().insert(job.parameter_points.front().end(), values.begin(), values.end());
    job.parameter_names.resize(2 * values.size());
  }
  for (size_t layer_index = job.circuit.layers.size(); layer_index-- > 0;) {
    std::vector<Gate> layer = job.circuit.layers[layer_index];
    std::ranges::reverse(layer);
    for (Gate& gate : layer) {
      std::vector<Rotation>& rotations = std::get<UnitaryGate>(gate).rotations;
      std::ranges::reverse(rotations);
      for (Rotation& rotation : rotations) {
        rotation.constant = -rotation.constant;
        for (ParameterTerm& term : rotation.parameter_terms) {
          term = {term.parameter + (shares_parameters ? 0 : static_cast<uint32_t>(values.size())), -term.scale};
        }
      }
    }
    job.circuit.layers.push_back(layer);
  }
}

void expect_exact_gradients(const Job& job) {
  expect_tables_near(run_program(compile_without_orbits(job)).gradients, compute_exact_gradients(job), kTolerance);
}

template <typename JobFactory>
void expect_exact_gradients_for_all_seeds(const JobFactory& make_job) {
  for (uint64_t seed = 0; seed < kSeedCount && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    expect_exact_gradients(make_job(seed));
  }
}

TEST(GradientDifferentialTest, RepeatedStepWithCliffordGatesAndAZeroAngle) {
  const SparsePauli x_string = {{0, Pauli::kX}};
  const SparsePauli z_string = {{0, Pauli::kZ}};
  Job job = make_empty_job(2, {{z_string, 1}});
  const Gate hadamard =
      UnitaryGate{{{z_string, kQuarterTurn, {}}, {x_string, kQuarterTurn, {}}, {z_string, kQuarterTurn, {}}}};
  job.circuit = {{{make_rotation({{0, Pauli::kY}}, 0, {{0, 1}}), make_rotation({{0, Pauli::kY}, {1, Pauli::kY}}, 0.2),
                   make_rotation(z_string, kQuarterTurn), hadamard}},
                 4,
                 false};
  job.initial_states = {"rr"};
  job.parameter_names = {"a"};
  job.parameter_points = {{0.0}};
  job.gradient = true;
  set_cutoffs(job, kCutoff, kCutoff);
  expect_tables_near(run_program(compile_without_orbits(job)).gradients, {{0.3894183423086506}}, kTolerance);
}

TEST(GradientDifferentialTest, RepeatedCircuits) {
  expect_exact_gradients_for_all_seeds([](uint64_t seed) { return make_small_job(seed, 2 + seed % 7, 0.3); });
}

TEST(GradientDifferentialTest, CliffordHeavyCircuits) {
  expect_exact_gradients_for_all_seeds(
      [](uint64_t seed) { return make_small_job(seed + kSeedCount, 4 + seed % 5, 0.7); });
}

TEST(GradientDifferentialTest, MirroredCircuits) {
  expect_exact_gradients_for_all_seeds([](uint64_t seed) {
    Job job = make_small_job(seed + 2 * kSeedCount, 1 + seed % 4, 0.3);
    append_inverse_circuit(job, seed % 7 == 0);
    return job;
  });
}

TEST(GradientDifferentialTest, UnrolledRepetitions) {
  expect_exact_gradients_for_all_seeds([](uint64_t seed) {
    Job job = make_small_job(seed + 3 * kSeedCount, 1, 0.4);
    const std::vector<std::vector<Gate>> layers = job.circuit.layers;
    for (uint64_t copy = 0; copy < 3 + seed % 8; ++copy) {
      job.circuit.layers.insert(job.circuit.layers.end(), layers.begin(), layers.end());
    }
    return job;
  });
}

}  // namespace
}  // namespace paulimesh
