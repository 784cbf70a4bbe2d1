// Orbit rounds under noise and weight limits.

#include <gtest/gtest.h>

#include "compiler/encoding.h"
#include "operator_scale.h"
#include "orbit_jobs.h"
#include "reference/density_matrix.h"
#include "reference/expectations.h"

namespace paulimesh {
namespace {

constexpr double kNearlyExactCutoff = 2e-13;
constexpr double kDampedCutoff = 2e-10;  // Near the least for which damping uses orbits.

Gate make_pauli_channel(uint32_t qubit, Pauli pauli, double probability) {
  return PauliChannel{{{{{qubit, pauli}}, probability}}};
}

// An Ising ring whose steps have one layer with the `make_channels` of each qubit before the layer `layer_index`.
Job make_noisy_ring(uint32_t qubit_count, size_t layer_index, double cutoff,
                    const std::function<std::vector<Gate>(uint32_t qubit)>& make_channels) {
  Job job = make_ring_job(qubit_count, {Pauli::kZ}, Pauli::kX, 5, cutoff);
  std::vector<Gate> layer;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit)
    std::ranges::move(make_channels(qubit), std::back_inserter(layer));
  job.circuit.layers.insert(job.circuit.layers.begin() + static_cast<ptrdiff_t>(layer_index), layer);
  std::string& state = job.initial_states.emplace_back();
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) state += "+1r0-l0"[qubit % 7];
  return job;
}

std::vector<Gate> make_relaxation(uint32_t qubit) {
  return {AmplitudeDamping{qubit, 0.1}, make_pauli_channel(qubit, Pauli::kX, 0.03)};
}

void expect_exact_noisy_values(const Job& job, uint32_t expected_order) {
  const auto program = compile_job_as_default(job);
  EXPECT_EQ(program->symmetry.get_order(), expected_order);
  ThreadCluster cluster(program, make_cluster_options(2));
  const RunResult result = cluster.finish_run();
  expect_tables_near(result.values, compute_noisy_values(job), 1e-7);
  const RunResult full_result = run_program(compile_without_orbits(job));
  EXPECT_NEAR(result.steps.back().retained_norm_squared, full_result.steps.back().retained_norm_squared, 1e-7);
  EXPECT_NEAR(result.steps.back().damped_norm_squared, full_result.steps.back().damped_norm_squared, 1e-7);
  EXPECT_EQ(result.steps.back().term_count, cluster.collect_terms().size());
}

TEST(OrbitNoiseTest, UniformNoiseKeepsTheWholeGroup) {
  for (const size_t layer_index : {0, 2, 4}) {
    SCOPED_TRACE(::testing::Message() << "layer " << layer_index);
    expect_exact_noisy_values(make_noisy_ring(5, layer_index, kDampedCutoff, make_relaxation), 10);
  }
}

TEST(OrbitNoiseTest, ChannelThatRemovesTermsKeepsTheirCount) {
  const auto make_dephasing = [](uint32_t qubit) { return std::vector{make_pauli_channel(qubit, Pauli::kZ, 0.5)}; };
  expect_exact_noisy_values(make_noisy_ring(5, 2, kDampedCutoff, make_dephasing), 10);
}

TEST(OrbitNoiseTest, DifferentRateOrOrderOnOneQubitLeavesOnlyItsMirror) {
  const auto change_rate = [](uint32_t qubit) {
    return std::vector{make_pauli_channel(qubit, Pauli::kY, qubit == 0 ? 0.02 : 0.03)};
  };
  const auto change_order = [](uint32_t qubit) {
    std::vector<Gate> channels = make_relaxation(qubit);
    if (qubit == 0) std::ranges::reverse(channels);
    return channels;
  };

  for (Job slow_job :
       {make_noisy_ring(5, 4, kDampedCutoff, change_rate), make_noisy_ring(5, 4, kDampedCutoff, change_order)}) {
    // At small angles, a group of order 2 suffices for orbit rounds.
    for (size_t layer = 0; layer < 4; ++layer) {
      for (Gate& gate : slow_job.circuit.layers[layer]) std::get<UnitaryGate>(gate).rotations[0].constant /= 4;
    }
    expect_exact_noisy_values(slow_job, 2);
  }
}

TEST(OrbitNoiseTest, AntisymmetricObservableGetsNoIdentityFromDamping) {
  Job job = make_noisy_ring(6, 4, kDampedCutoff, make_relaxation);
  for (ObservableTerm& term : job.observables[0].terms) term.coefficient = term.pauli[0].qubit % 2 == 0 ? 1 : -1;
  expect_exact_noisy_values(job, 12);
}

Job limit_weights(Job job, const WeightLimits& limits) {
  job.truncations[0].limits = limits;
  return job;
}

TEST(OrbitLimitTest, WithoutSymmetryBlockedBranchesEqualThoseOfSingleRounds) {
  const Job hubbard = make_hubbard_job({.size = 2, .time_step = 0.1, .step_count = 6}, kNearlyExactCutoff);
  const Job ring = make_ring_job(7, {Pauli::kZ}, Pauli::kX, 6, kNearlyExactCutoff);
  for (const Job& job : {limit_weights(hubbard, {{}, {}, 4}), limit_weights(hubbard, {5, {}, {}}),
                         limit_weights(ring, {3, {}, {}}), limit_weights(ring, {{}, 2, {}})}) {
    ThreadCluster orbit_rounds(compile_without_symmetry(job), make_cluster_options(2));
    ThreadCluster single_rounds(compile_without_orbits(job), make_cluster_options(1));
    const StepRecord step = orbit_rounds.finish_run().steps.back();
    const StepRecord expected_step = single_rounds.finish_run().steps.back();
    expect_terms_near(orbit_rounds.collect_terms(), single_rounds.collect_terms(), 1e-10);
    EXPECT_GT(expected_step.truncated_norm_squared, 1e-6);
    EXPECT_NEAR(step.truncated_norm_squared, expected_step.truncated_norm_squared, 1e-10);
  }
}

TEST(OrbitLimitTest, GroupLeavesTheLimitInvariant) {
  const Job hubbard = make_hubbard_job({.size = 3, .time_step = 0.1, .step_count = 6}, 1e-5);
  const Job ring = make_ring_job(8, {Pauli::kZ}, Pauli::kX, 8, 1e-6);
  const uint32_t hubbard_order = compile_job_as_default(hubbard)->symmetry.get_order();
  // A mirror changes the length of Jordan-Wigner strings, so only the particle numbers remain.
  for (const auto& [job, expected_order] : {std::pair(limit_weights(hubbard, {{}, {}, 6}), hubbard_order),
                                            {limit_weights(hubbard, {7, {}, {}}), 4},
                                            {limit_weights(ring, {4, 3, {}}), 16}}) {
    const auto program = compile_job_as_default(job);
    EXPECT_EQ(program->symmetry.get_order(), expected_order);
    ThreadCluster cluster(program, make_cluster_options(1));
    const RunResult result = cluster.finish_run();
    for (const auto& [pauli, coefficient] : cluster.collect_terms())
      ASSERT_FALSE(exceeds_weight_limit(BlockString(pauli), job.truncations[0].limits)) << format_pauli(pauli);
    const uint64_t full_term_count = run_program(compile_without_orbits(job)).steps.back().term_count;
    EXPECT_GT(result.steps.back().term_count, 0.9 * full_term_count);
  }
}

TEST(OrbitNoiseTest, BitsDoNotDependOnWorkersThreadsOrCache) {
  Job noisy_ring = make_noisy_ring(16, 2, scale_cutoff(2e-5), make_relaxation);
  noisy_ring.circuit.repeat = 10;
  const Job hubbard = make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 10}, scale_cutoff(3e-4));
  for (const Job& job : {noisy_ring, limit_weights(hubbard, {{}, {}, 6})}) {
    const auto program = compile_job_as_default(job);
    ASSERT_EQ(program->round_path, RoundPath::kOrbitRounds);
    const RunResult expected = run_program(program);
    ThreadClusterOptions options = make_cluster_options(3, 2);
    expect_identical_results(run_program(program, options), expected);
    options.engine.caches_pairs = false;
    options.engine.instruction_set = InstructionSet::kBaseline;
    ThreadCluster first_part(program, options);
    first_part.advance_steps(4);
    const SavedOperator saved = first_part.save_operator();
    expect_identical_results(ThreadCluster(program, make_cluster_options(2), &saved).finish_run(), expected);
  }
}

}  // namespace
}  // namespace paulimesh
