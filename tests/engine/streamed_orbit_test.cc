#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <random>

#include "compiler/passes/path_selection.h"
#include "compiler/streamed_orbits.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/sample_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

// Streamed rounds that store one term for each symmetry orbit.
namespace paulimesh {
namespace {

constexpr double kTinyCutoff = 1e-12;
constexpr double kQuarterTurn = std::numbers::pi / 2;

// A gradient at kTinyCutoff gets no orbits, so this chooses the round path at a larger cutoff.
std::shared_ptr<const Program> compile_preferring_orbits(Job job) {
  if (job.truncations.front().cutoff != kTinyCutoff) return compile_job_as_default(job);
  constexpr int kExponent = 16;
  set_cutoffs(job, std::ldexp(kTinyCutoff, kExponent), std::ldexp(kTinyCutoff, kExponent));
  return std::make_shared<const Program>(scale_cutoffs(*compile_job_as_default(job), -kExponent));
}

std::shared_ptr<const Program> compile_with_orbits(const Job& job) {
  std::shared_ptr<const Program> program = compile_preferring_orbits(job);
  EXPECT_TRUE(has_streamed_orbits(*program));
  return program;
}

// The initial states have none of the circuit's symmetries.
Job make_gradient_job(uint32_t qubit_count, double cutoff) {
  Job job = make_empty_job(qubit_count, {});
  job.gradient = true;
  job.initial_states.clear();
  for (const std::string_view pattern : {"0010111", "+1r0-l+"}) {
    std::string& state = job.initial_states.emplace_back();
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) state += pattern[qubit % pattern.size()];
  }
  set_cutoffs(job, cutoff, cutoff);
  return job;
}

// Appends a layer whose angle is `scale` times a new parameter.
void append_layer(Job& job, const std::vector<SparsePauli>& generators, double angle, double scale = 1) {
  const auto parameter = static_cast<uint32_t>(job.parameter_names.size());
  job.parameter_names.push_back("theta" + std::to_string(parameter));
  job.parameter_points.front().push_back(angle / scale);
  std::vector<Gate>& layer = job.circuit.layers.emplace_back();
  for (const SparsePauli& generator : generators) layer.push_back(make_rotation(generator, 0, {{parameter, scale}}));
}

// Returns the translations of `letters` on a ring.
std::vector<SparsePauli> list_translations(const std::vector<Pauli>& letters, uint32_t qubit_count) {
  std::vector<SparsePauli> strings;
  for (uint32_t first = 0; first < qubit_count; ++first) {
    SparsePauli& string = strings.emplace_back();
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
      if (const uint32_t index = (qubit + qubit_count - first) % qubit_count; index < letters.size())
        string.push_back({qubit, letters[index]});
    }
  }
  return strings;
}

// Translation-invariant layers with random letters. Odd seeds have mostly Clifford angles.
Job make_random_ring_job(uint32_t qubit_count, uint32_t layer_count, double cutoff, uint64_t seed) {
  std::mt19937_64 generator(seed);
  const auto draw_letter = [&] { return std::array{Pauli::kX, Pauli::kY, Pauli::kZ}[generator() % 3]; };
  Job job = make_gradient_job(qubit_count, cutoff);
  for (const SparsePauli& string : list_translations({draw_letter(), draw_letter()}, qubit_count)) {
    // With alternating signs, a translation negates the observable.
    const bool is_negative = seed % 3 == 0 && job.observables[0].terms.size() % 2 == 1;
    job.observables[0].terms.push_back({string, is_negative ? -1.0 : 1.0});
  }
  for (uint32_t layer = 0; layer < layer_count; ++layer) {
    const double generic_angle = 0.2 + 0.001 * static_cast<double>(generator() % 500);
    const std::array angles = {generic_angle, -generic_angle, 0.0, 0.0, kQuarterTurn, 2 * kQuarterTurn};
    const double angle = angles[generator() % (seed % 2 == 0 ? 2 : angles.size())];
    const double scale = std::array{1.0, -1.0, 2.0}[generator() % 3];
    append_layer(job, list_translations(std::vector(1 + layer % 2, draw_letter()), qubit_count), angle, scale);
  }
  return job;
}

// A Hamiltonian variational ansatz for the energy of a Hubbard chain.
Job make_hubbard_ansatz_job(uint32_t site_count, uint32_t level_count, double angle, double cutoff) {
  Job job = make_gradient_job(2 * site_count, cutoff);
  std::array<std::vector<SparsePauli>, 3> layers;
  for (uint32_t site = 0; site < site_count; ++site) {
    layers[2].push_back({{site, Pauli::kZ}, {site + site_count, Pauli::kZ}});
    for (const uint32_t qubit : {site, site + site_count}) {
      for (const Pauli letter : {Pauli::kX, Pauli::kY}) {
        if (site + 1 < site_count) layers[site % 2].push_back({{qubit, letter}, {qubit + 1, letter}});
      }
    }
  }
  for (const std::vector<SparsePauli>& layer : layers) {
    for (const SparsePauli& string : layer)
      job.observables[0].terms.push_back({string, &layer == &layers[2] ? 1 : -0.5});
  }
  for (uint32_t layer = 0; layer < 3 * level_count; ++layer)
    append_layer(job, layers[layer % 3], angle * (1 + 0.03 * layer));
  return job;
}

void expect_exact_result(const Job& job, const RunResult& result) {
  expect_tables_near(result.values, compute_exact_values(job), 1e-9);
  expect_tables_near(result.gradients, compute_exact_gradients(job), 1e-7);
}

TEST(StreamedOrbitTest, RandomRingsAgreeWithStateVectors) {
  constexpr uint64_t kSeedCount = 300;
  uint64_t symmetric_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    Job job = make_random_ring_job(seed % 8 < 4 ? 4 : 6, 2 + seed % 7, kTinyCutoff, seed);
    job.circuit.repeat = 1 + seed % 5 / 2;
    const auto program = compile_preferring_orbits(job);
    if (!has_streamed_orbits(*program)) continue;
    ++symmetric_count;
    expect_exact_result(job, run_program(program, make_cluster_options(seed % 11 == 0 ? 2 : 1)));
  }
  EXPECT_GT(symmetric_count, kSeedCount / 2);
}

TEST(StreamedOrbitTest, HubbardAnsatzAgreesWithStateVectorsAndWithTheFullOperator) {
  for (const double angle : {0.0, 0.004, 0.4}) {
    SCOPED_TRACE(::testing::Message() << "angle " << angle);
    const Job job = make_hubbard_ansatz_job(4, 3, angle, kTinyCutoff);
    const auto program = compile_with_orbits(job);
    ThreadCluster cluster(program, make_cluster_options(1));
    cluster.advance_steps(program->steps.size());
    const PauliSum terms = cluster.collect_terms();
    expect_terms_near(terms, propagate_sequentially(*compile_without_orbits(job)).terms, 1e-9);
    const RunResult result = cluster.finish_run();
    EXPECT_EQ(result.steps.back().term_count, terms.size());
    expect_exact_result(job, result);
  }
}

// The ring's Z fields and ZZ couplings form one round. The observable is the sum of Z on every `stride`-th qubit.
Job make_ising_ring_job(uint32_t qubit_count, uint32_t stride, uint32_t level_count, double cutoff) {
  Job job = make_gradient_job(qubit_count, cutoff);
  std::vector<SparsePauli> diagonal_generators = list_translations({Pauli::kZ, Pauli::kZ}, qubit_count);
  for (const SparsePauli& string : list_translations({Pauli::kZ}, qubit_count)) {
    diagonal_generators.push_back(string);
    if (string.front().qubit % stride == 0) job.observables[0].terms.push_back({string, 1});
  }
  for (uint32_t level = 0; level < level_count; ++level) {
    append_layer(job, diagonal_generators, 0.3 + 0.05 * level);
    append_layer(job, list_translations({Pauli::kX}, qubit_count), 0.4 + 0.05 * level);
  }
  return job;
}

using StreamedOrbitWidthTest = ::testing::TestWithParam<size_t>;

TEST_P(StreamedOrbitWidthTest, WideRegistersAndLongRoundsAgreeWithTheFullOperator) {
  const std::vector<Job> jobs = {
      make_ising_ring_job(72, 1, 3, kTinyCutoff), make_ising_ring_job(150, 1, 3, kTinyCutoff),
      make_ising_ring_job(240, 40, 4, kTinyCutoff), make_hubbard_ansatz_job(144, 1, 0.3, kTinyCutoff)};
  // The thread count determines the bucket count. With one thread, the larger jobs take over half an hour under
  // ThreadSanitizer.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  const ThreadClusterOptions options = make_cluster_options(1, 12);
#else
  const ThreadClusterOptions options = make_cluster_options(1, 1);
#endif
  const RunResult expected = run_program(compile_without_orbits(jobs.at(GetParam())), options);
  const RunResult result = run_program(compile_with_orbits(jobs.at(GetParam())), options);
  expect_tables_near(result.values, expected.values, 1e-9);
  expect_tables_near(result.gradients, expected.gradients, 1e-7);
}

INSTANTIATE_TEST_SUITE_P(Jobs, StreamedOrbitWidthTest, ::testing::Range<size_t>(0, 4));

// The operator reaches the Majorana modes in another order than that of their indices.
Job make_local_hubbard_job(uint32_t level_count, double cutoff) {
  Job job = make_hubbard_ansatz_job(80, level_count, 0.3, cutoff);
  job.observables[0].terms.clear();
  for (const uint32_t site : {39, 40})
    job.observables[0].terms.push_back({{{site, Pauli::kZ}, {site + 80, Pauli::kZ}}, 1});
  return job;
}

TEST(StreamedOrbitTest, LocalObservableAgreesWithTheFullOperator) {
  Job job = make_local_hubbard_job(2, kTinyCutoff);
  job.circuit.layers.erase(job.circuit.layers.begin());
  const RunResult expected = run_program(compile_without_orbits(job));
  const RunResult result = run_program(compile_with_orbits(job));
  expect_tables_near(result.values, expected.values, 1e-9);
  expect_tables_near(result.gradients, expected.gradients, 1e-7);
}

TEST(StreamedOrbitTest, TruncationMatchesThatOfTheFullOperator) {
  const Job job = make_hubbard_ansatz_job(12, 4, 0.3, 1e-3);
  const StepRecord expected = run_program(compile_without_orbits(job)).steps.back();
  const StepRecord actual = run_program(compile_with_orbits(job)).steps.back();
  EXPECT_NEAR(static_cast<double>(actual.term_count) / static_cast<double>(expected.term_count), 1, 0.05);
  EXPECT_NEAR(actual.truncated_norm_squared / expected.truncated_norm_squared, 1, 0.05);
}

TEST(StreamedOrbitTest, PartitionCapacityCountsTheFullOperatorBeforeTheSweep) {
  Job job = make_hubbard_ansatz_job(8, 3, 0.3, 1e-3);
  job.gradient = false;
  set_cutoffs(job, 1e-3, 5e-4);
  const auto program = compile_with_orbits(job);
  ThreadClusterOptions options = make_cluster_options(1);
  options.engine.partition_count = 1;
  options.engine.partition_capacity = UINT32_MAX;
  ThreadCluster cluster(program, options);
  const RunResult result = cluster.finish_run();
  expect_identical_results(result, run_program(program));
  const uint64_t peak_count = cluster.get_worker().get_statistics().peak_term_count;
  ASSERT_GT(peak_count, result.steps.back().term_count);
  for (const uint32_t worker_count : {1, 3}) {
    options.worker_count = worker_count;
    options.engine.partition_capacity = peak_count;
    expect_identical_results(run_program(program, options), result);
    options.engine.partition_capacity = peak_count - 1;
    EXPECT_THROW(run_program(program, options), CapacityExceeded);
  }
}

std::vector<SampleJob> list_truncated_jobs() {
  return {{"hubbard", make_hubbard_ansatz_job(12, 4, 0.3, 1e-3)},
          {"four_key_words", make_hubbard_ansatz_job(64, 4, 0.3, 1e-2)},
          {"wide_keys", make_hubbard_ansatz_job(144, 3, 0.3, 2e-2)},
          {"local_hubbard", make_local_hubbard_job(5, 3e-4)},
          {"local_ising", make_ising_ring_job(240, 40, 6, 1e-3)},
          {"zero_angles", make_hubbard_ansatz_job(12, 4, 0, 1e-3)},
          {"translations", make_random_ring_job(36, 14, 1e-3, 6)}};
}

class StreamedOrbitDeterminismTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  std::shared_ptr<const Program> program_ = compile_with_orbits(GetParam().job);
  RunResult expected_ = run_program(program_);
};

TEST_P(StreamedOrbitDeterminismTest, ThreadsWorkersAndInstructionSets) {
  for (const auto& [worker_count, thread_count, instruction_set] : {std::tuple(1, 1, InstructionSet::kBaseline),
                                                                    {1, 5, InstructionSet::kAvx512},
                                                                    {3, 2, InstructionSet::kAvx2},
                                                                    {4, 1, InstructionSet::kAvx512}}) {
    SCOPED_TRACE(::testing::Message() << worker_count << " workers x " << thread_count << " threads");
    ThreadClusterOptions options = make_cluster_options(worker_count, thread_count);
    options.engine.instruction_set = std::min(instruction_set, detect_instruction_set());
    expect_identical_results(run_program(program_, options), expected_);
  }
}

TEST_P(StreamedOrbitDeterminismTest, RandomHashAndPartitionCapacity) {
  ThreadClusterOptions options = make_cluster_options(3);
  options.engine.use_random_hash = true;
  expect_identical_results(run_program(program_, options), expected_);
  options.engine.partition_capacity = UINT32_MAX;
  expect_identical_results(run_program(program_, options), expected_);
}

TEST_P(StreamedOrbitDeterminismTest, MemoryLimit) {
  ThreadClusterOptions options = make_cluster_options(2, 2);
  options.worker_memory_bytes = 24 << 20;
  expect_identical_results(run_program(program_, options), expected_);
}

TEST_P(StreamedOrbitDeterminismTest, CheckpointInTheBackwardPassAndChangesOfWorkers) {
  ASSERT_GT(program_->steps.size(), 1U);
  ThreadCluster first(program_, make_cluster_options(1, 2));
  first.advance_steps(1);
  first.add_workers(2);
  first.advance_steps(program_->steps.size());
  const SavedOperator saved = first.save_operator();
  first.remove_worker(0);
  expect_identical_results(first.finish_run(), expected_);
  expect_identical_results(ThreadCluster(program_, make_cluster_options(1), &saved).finish_run(), expected_);
}

INSTANTIATE_TEST_SUITE_P(Jobs, StreamedOrbitDeterminismTest, ::testing::ValuesIn(list_truncated_jobs()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
