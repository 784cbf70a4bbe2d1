#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <utility>

#include "compiler/encoding.h"
#include "compiler/test_circuits.h"
#include "reference/density_matrix.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

// Basis changes, noise and weight limits.
namespace paulimesh {
namespace {

SparsePauli draw_string(std::mt19937_64& random, uint32_t qubit_count) {
  PauliString error(qubit_count);
  for (int count = 0; count < 2; ++count) error.set_pauli(random() % qubit_count, static_cast<Pauli>(1 + random() % 3));
  return error.list_factors();
}

// Inserts channels between the gates of each layer. Those with 40 errors need several mask fields.
void insert_noise(Job& job, uint64_t seed) {
  std::mt19937_64 random(seed);
  for (std::vector<Gate>& layer : job.circuit.layers) {
    for (int count = 0; count < 4; ++count) {
      Gate gate = AmplitudeDamping{static_cast<uint32_t>(random() % job.qubit_count), random() % 16 == 0 ? 1 : 0.15};
      if (random() % 3 == 0) {
        PauliChannel channel;
        channel.errors.resize(random() % 4 == 0 ? 40 : 3);
        for (auto& error : channel.errors) error = {draw_string(random, job.qubit_count), 0.002 * (1 + random() % 5)};
        gate = channel;
      }
      layer.insert(layer.begin() + static_cast<ptrdiff_t>(random() % (layer.size() + 1)), gate);
    }
  }
}

Job make_noisy_job(uint64_t seed, uint32_t parameter_count = 0) {
  RandomJobOptions options;
  options.qubit_count = 5;
  options.parameter_count = parameter_count;
  options.use_majorana_factors = seed % 2 == 1;
  options.clifford_fraction = 0.3;
  Job job = make_random_job(options, seed);
  job.observables.front().terms.push_back({{}, 0.5});
  insert_noise(job, seed);
  return seed % 3 == 0 ? flatten_job(job) : job;
}

// Returns the last value of each state from a density matrix, with `shift` added to one parameter.
std::vector<double> compute_shifted_values(Job job, size_t parameter, double shift) {
  std::vector<double>& point = job.parameter_points[0];
  point[parameter] += shift;
  for (std::vector<Gate>& layer : job.circuit.layers) {
    for (Gate& gate : layer) {
      auto* unitary = std::get_if<UnitaryGate>(&gate);
      if (unitary == nullptr) continue;
      for (Rotation& rotation : unitary->rotations) {
        for (const ParameterTerm& term : std::exchange(rotation.parameter_terms, {}))
          rotation.constant += term.scale * point[term.parameter];
      }
    }
  }
  std::vector<double> last_values;
  for (const std::vector<double>& values : compute_noisy_values(job)) last_values.push_back(values.back());
  return last_values;
}

// Returns central differences, indexed [state][parameter].
std::vector<std::vector<double>> compute_noisy_gradients(const Job& job) {
  constexpr double kShift = 1e-6;
  std::vector<std::vector<double>> gradients(job.initial_states.size());
  for (size_t parameter = 0; parameter < job.parameter_names.size(); ++parameter) {
    const std::vector<double> upper_values = compute_shifted_values(job, parameter, kShift);
    const std::vector<double> lower_values = compute_shifted_values(job, parameter, -kShift);
    for (size_t state = 0; state < gradients.size(); ++state)
      gradients[state].push_back((upper_values[state] - lower_values[state]) / (2 * kShift));
  }
  return gradients;
}

// A ring whose Clifford gates scramble, so that the basis has to follow them.
Job make_scrambling_job(uint32_t qubit_count, uint64_t repeat, double angle) {
  Layers layers(3);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    layers[0].push_back(make_named_gate("ry", {qubit}, {std::numbers::pi / 2 + angle}));
    layers[1 + qubit % 2].push_back(make_named_gate("cx", {qubit, (qubit + 1) % qubit_count}));
  }
  return make_circuit_job(qubit_count, layers, repeat);
}

bool has_basis_change(const Program& program) {
  return std::ranges::count(count_step_operations<BasisChange>(program), 1) > 0;
}

double sum_weights(const StepRecord& step) {
  return step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared;
}

void expect_same_bits_everywhere(const Job& job) {
  const auto program = compile_without_orbits(job);
  const RunResult expected = run_program(program);
  EXPECT_GT(expected.steps.back().term_count, 1000);
  expect_identical_results(run_program(program, make_cluster_options(1, 3)), expected);
  for (const auto& [worker_count, partition_count] : {std::pair{2U, 7U}, {5U, 2048U}}) {
    ThreadClusterOptions options = make_cluster_options(worker_count, 2);
    options.engine.partition_count = partition_count;
    options.engine.instruction_set =
        std::min(worker_count == 2 ? InstructionSet::kBaseline : InstructionSet::kAvx2, detect_instruction_set());
    expect_identical_results(run_program(program, options), expected);
  }
}

TEST(NoiseTest, ExactValuesMatchADensityMatrix) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    const Job job = make_noisy_job(seed);
    const RunResult result = run_program(compile_without_orbits(job), make_cluster_options(1 + seed % 4 / 2));
    expect_tables_near(result.values, compute_noisy_values(job), 1e-12);
    EXPECT_EQ(result.steps.back().truncated_l1, 0);
    EXPECT_NE(result.steps.back().damped_norm_squared, 0);
  }
}

TEST(NoiseTest, TruncatedWeightBoundsTheError) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    Job job = make_noisy_job(seed);
    const auto expected = compute_noisy_values(job);
    for (const double cutoff : {1e-9, 1e-3}) {
      set_cutoffs(job, cutoff, seed % 4 == 0 ? 0 : cutoff);
      const RunResult result = run_program(compile_without_orbits(job));
      expect_tables_near(result.values, expected, result.steps.back().truncated_l1 + 1e-12);
    }
  }
}

TEST(NoiseTest, DampingFeedsTheIdentityTermBelowTheCutoff) {
  Job job = make_circuit_job(1, {{AmplitudeDamping{0, 0.001}}});
  job.initial_states = {"1"};
  set_cutoffs(job, 0.1, 0.1);
  const RunResult result = run_program(compile_without_orbits(job));
  EXPECT_NEAR(result.values[0][0], -0.998, 1e-15);
  EXPECT_EQ(result.steps[0].truncated_norm_squared, 0);
  EXPECT_NEAR(result.steps[0].damped_norm_squared, 1 - 0.999 * 0.999, 1e-15);
}

TEST(NoiseTest, DampingOfAWideRegisterMatchesTheProductFormula) {
  constexpr uint32_t kQubitCount = 1500;  // More dampings than one pass holds.
  constexpr double kGamma = 0.1;
  Layers layers(1);
  for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit) layers[0].emplace_back(AmplitudeDamping{qubit, kGamma});
  Job job = make_circuit_job(kQubitCount, layers, 2);
  SparsePauli& measured = job.observables.front().terms.front().pauli;
  for (uint32_t qubit = 290; qubit < kQubitCount; qubit += 300) measured.push_back({qubit, Pauli::kZ});
  job.initial_states = {std::string(kQubitCount, '1')};
  set_cutoffs(job, 1e-15, 1e-10);
  const double expected = std::pow(1 - 2 * (1 - kGamma) * (1 - kGamma), measured.size());
  EXPECT_NEAR(run_program(compile_without_orbits(job), make_cluster_options(3)).values[0][1], expected, 1e-13);
}

TEST(NoiseTest, BitsDoNotDependOnThreadsWorkersOrPartitions) {
  Job job = make_hubbard_job({.time_step = 0.1, .step_count = 3}, 5e-5);
  std::vector<Gate>& noise = job.circuit.layers.emplace_back();
  for (uint32_t qubit = 0; qubit < job.qubit_count; ++qubit) {
    noise.emplace_back(AmplitudeDamping{qubit, 0.05});
    noise.emplace_back(PauliChannel{{{{{qubit, Pauli::kX}}, 0.01}}});
  }
  expect_same_bits_everywhere(job);
  EXPECT_NEAR(sum_weights(run_program(compile_without_orbits(job)).steps.back()), 1, 1e-12);
}

TEST(NoisyGradientTest, MatchesFiniteDifferencesOfADensityMatrix) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    const Job job = make_noisy_job(seed, 2);
    ThreadClusterOptions options = make_cluster_options(1 + seed / 2);
    options.engine.streams_rounds = true;
    expect_tables_near(run_program(compile_job_as_default(job), options).gradients, compute_noisy_gradients(job), 1e-8);
  }
}

// The inverse of these channels would multiply truncation errors by up to 1e20, and that of a reset does not exist.
TEST(NoisyGradientTest, TruncationErrorStaysSmallUnderStrongDamping) {
  for (const double gamma : {0.5, 0.9, 1.0}) {
    SCOPED_TRACE(::testing::Message() << "gamma " << gamma);
    Job job = make_empty_job(3, {{{{1, Pauli::kZ}}, 1}, {{{0, Pauli::kX}, {2, Pauli::kZ}}, 0.5}});
    job.circuit = {Layers(3), 10};
    for (uint32_t qubit = 0; qubit < 3; ++qubit) {
      if (qubit < 2) job.circuit.layers[0].emplace_back(AmplitudeDamping{qubit, gamma});
      job.circuit.layers[1].push_back(make_rotation({{qubit, Pauli::kY}}, 0, {{0, 1}}));
      if (qubit < 2)
        job.circuit.layers[2].push_back(make_rotation({{qubit, Pauli::kX}, {qubit + 1, Pauli::kX}}, 0, {{1, 1}}));
    }
    job.gradient = true;
    job.parameter_names = {"a", "b"};
    job.parameter_points = {{0.4, 0.7}};
    set_cutoffs(job, 1e-5, 1e-5);
    const RunResult result = run_program(compile_job_as_default(job));
    EXPECT_GT(std::abs(result.gradients[0][0]), 0.1);
    expect_tables_near(result.gradients, compute_noisy_gradients(job), 1e-3);
  }
}

// Amplitude damping gives the identity a tangent, which a checkpoint must hold.
TEST(NoisyGradientTest, RestoringAfterEveryStepGivesTheSameBits) {
  Job job = make_noisy_job(1, 2);
  set_cutoffs(job, 1e-4, 1e-4);
  const auto program = compile_job_as_default(job);
  auto cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(2));
  bool has_identity_tangent = false;
  for (uint32_t step = 0; !cluster->get_worker().is_finished(); ++step) {
    cluster->advance_steps(1);
    const SavedOperator saved = cluster->save_operator();
    has_identity_tangent |= saved.state.find("identity_tangent") != std::string::npos;
    cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(1 + step % 3, 1 + step % 2), &saved);
  }
  EXPECT_TRUE(has_identity_tangent);
  expect_identical_results(cluster->finish_run(), run_program(program));
}

// Ends each step with changes to two random bases and, except in the last step, back to its own.
std::shared_ptr<const Program> insert_basis_changes(Program program, uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint32_t qubit_count = program.initial_basis->get_qubit_count();
  for (GrowthStep& step : program.steps) {
    std::vector<Operation> operations = *step.operations;
    std::shared_ptr<const Basis> basis = step.basis;
    for (const uint32_t rotation_count : {qubit_count, 3 * qubit_count}) {
      Encoding encoding{basis->algebra, Tableau(qubit_count)};
      for (uint32_t index = 0; index < rotation_count; ++index) {
        encoding.tableau.prepend_rotation(draw_string(random, qubit_count), 1 + random() % 3);
      }
      const BasisChange change{basis, std::make_shared<const Basis>(encoding.build_basis())};
      operations.emplace_back(change);
      basis = change.to;
    }
    if (&step == &program.steps.back()) step.basis = basis;
    operations.emplace_back(BasisChange{basis, step.basis});
    step.operations = std::make_shared<const std::vector<Operation>>(std::move(operations));
  }
  return std::make_shared<const Program>(std::move(program));
}

TEST(BasisChangeTest, ValuesAndGradientsMatchAStateVector) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    RandomJobOptions options;
    options.qubit_count = seed % 4 < 2 ? 70 : 150;
    options.active_qubits = {0, 1, 2, 3, 4};
    options.use_majorana_factors = seed % 2 == 1;
    options.clifford_fraction = 0.3;
    options.parameter_count = 4;
    const Job job = make_random_job(options, seed);
    const RunResult result =
        run_program(insert_basis_changes(*compile_without_orbits(job), seed), make_cluster_options(1 + seed % 3));
    expect_tables_near(result.values, compute_exact_values(job), 1e-12);
    expect_tables_near(result.gradients, compute_exact_gradients(job), 1e-10);
  }
}

TEST(BasisChangeTest, MajoranaKeysKeepTheirStrings) {
  const auto program = compile_without_orbits(make_hubbard_job({.time_step = 0.1, .step_count = 2}, 1e-4));
  ASSERT_EQ(program->initial_basis->algebra, Algebra::kMajorana);
  ThreadCluster cluster(insert_basis_changes(*program, 1), make_cluster_options(2));
  cluster.finish_run();
  expect_terms_near(cluster.collect_terms(), propagate_sequentially(*program).terms, 1e-13);
}

TEST(BasisChangeTest, ScramblingCircuitKeepsItsTermsAndBits) {
  Job job = make_scrambling_job(140, 34, 0.02);
  set_cutoffs(job, 3.85e-4, 3.85e-4);
  const auto program = compile_without_orbits(job);
  ASSERT_TRUE(has_basis_change(*program));
  ThreadCluster cluster(program, make_cluster_options(1));
  cluster.finish_run();
  expect_terms_near(cluster.collect_terms(), propagate_sequentially(*program).terms, 1e-13);
  expect_same_bits_everywhere(job);
}

// Removes the terms that exceed a limit after every rotation of a job without Clifford gates, in the program's order.
PauliSum propagate_with_limits(const Program& program) {
  PauliSum terms;
  PauliString pauli;
  for (const CompiledTerm& term : program.observable) {
    program.initial_basis->multiply_modes(term.modes, pauli);
    terms[pauli.list_factors()] = pauli.phase == 0 ? term.coefficient : -term.coefficient;
  }
  PauliString generator;
  const auto apply_gate = [&](const CompiledGate& gate) {
    program.initial_basis->multiply_modes(gate.generator, generator);
    PauliSum rotated;
    for (const auto& [factors, coefficient] : terms) {
      const PauliString source(program.initial_basis->get_qubit_count(), factors);
      const bool branches = source.anticommutes_with(generator);
      rotated[factors] += branches ? std::cos(gate.angle) * coefficient : coefficient;
      if (!branches) continue;
      pauli = generator;
      pauli *= source;
      if (exceeds_weight_limit(BlockString(pauli), program.truncation.limits)) continue;
      rotated[pauli.list_factors()] += (pauli.phase == 3 ? 1 : -1) * std::sin(gate.angle) * coefficient;
    }
    terms = std::move(rotated);
  };
  for (const GrowthStep& step : program.steps) {
    for (const Round* round : list_operations<Round>(step)) std::ranges::for_each(round->gates, apply_gate);
  }
  return terms;
}

TEST(WeightLimitTest, MatchesRemovalAfterEveryRotation) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    RandomJobOptions options;
    options.qubit_count = seed < 6 ? 7 : 260;
    if (seed >= 6) options.active_qubits = {1, 62, 63, 64, 65, 256, 259};
    options.use_majorana_factors = seed % 2 == 1;
    options.max_angle = 0.7;
    Job job = make_random_job(options, seed);
    job.observables.front().terms = {{{{1, Pauli::kZ}}, 1}};
    job.truncations.front().limits = std::array<WeightLimits, 3>{{{3, {}, {}}, {{}, 2, {}}, {5, {}, 6}}}[seed % 3];
    const auto program = compile_without_orbits(job);
    ThreadCluster cluster(program, make_cluster_options(1 + seed % 2));
    const StepRecord last_step = cluster.finish_run().steps.back();
    expect_terms_near(cluster.collect_terms(), propagate_with_limits(*program), 1e-13);
    EXPECT_GT(last_step.truncated_norm_squared, 0);
    EXPECT_NEAR(sum_weights(last_step), 1, 1e-12);
  }
}

TEST(WeightLimitTest, IsMeasuredAfterCliffordGates) {
  Job job = make_circuit_job(2, {{make_named_gate("cx", {1, 0})}});
  job.truncations.front().limits.max_weight = 1;
  EXPECT_EQ(run_program(compile_without_orbits(job)).steps[0].truncated_norm_squared, 1);
  job.circuit.layers[0].push_back(make_named_gate("cx", {1, 0}));
  EXPECT_EQ(run_program(compile_without_orbits(job)).values[0][0], 1);
}

TEST(WeightLimitTest, IsNotMeasuredInsideAGate) {
  // The gate moves Z from qubit 0 to qubit 1 through strings of weight 2.
  UnitaryGate exchange;
  for (const Pauli letter : {Pauli::kX, Pauli::kY}) exchange.rotations.push_back({{{0, letter}, {1, letter}}, 0.3, {}});
  Job job = make_circuit_job(2, {{exchange}});
  job.initial_states = {"01"};
  job.truncations.front().limits.max_weight = 1;
  EXPECT_NEAR(run_program(compile_without_orbits(job)).values[0][0], std::cos(0.6), 1e-15);
}

TEST(WeightLimitTest, BoundsGrowthAtCutoffZero) {
  // Without the limit, either layer turns X on qubit 0 into 2^39 or more terms.
  constexpr uint32_t kQubitCount = 40;
  for (const auto* name : {"rzz", "cp"}) {
    Layers layers(1);
    for (uint32_t qubit = 1; qubit < kQubitCount; ++qubit)
      layers[0].push_back(make_named_gate(name, {0, qubit}, {0.4}));
    Job job = make_circuit_job(kQubitCount, layers);
    job.observables.front().terms = {{{{0, Pauli::kX}}, 1}};
    job.truncations.front().limits.max_weight = 3;
    ThreadCluster cluster(compile_without_orbits(job), {});
    cluster.finish_run();
    EXPECT_LT(cluster.get_worker().get_statistics().peak_term_count, 4000) << name;
  }
}

TEST(WeightLimitTest, BitsDoNotDependOnThreadsWorkersOrPartitions) {
  Job job = make_scrambling_job(140, 10, 0.3);
  job.truncations.front().limits.max_weight = 8;
  set_cutoffs(job, 2e-3, 2e-3);
  expect_same_bits_everywhere(job);
}

}  // namespace
}  // namespace paulimesh
