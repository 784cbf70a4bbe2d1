#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

// Restores and moves of streamed operators on workers that lack the memory for the table.
namespace paulimesh {
namespace {

// Returns a chain whose operator has most of the 4^10 strings before its last repetition. The chain's qubits
// are spread over `qubit_count`.
Job make_saturated_job(uint32_t qubit_count) {
  constexpr uint32_t kChainLength = 10;
  const auto get_qubit = [&](uint32_t site) { return site * (qubit_count - 1) / (kChainLength - 1); };
  Job job = make_empty_job(qubit_count, {{{{get_qubit(4), Pauli::kZ}, {get_qubit(5), Pauli::kX}}, 1}});
  job.circuit.layers.resize(3);
  for (uint32_t site = 0; site < kChainLength; ++site) {
    job.circuit.layers[2].push_back(make_rotation({{get_qubit(site), site % 2 == 0 ? Pauli::kX : Pauli::kZ}}, 0.4));
    if (site + 1 == kChainLength) continue;
    for (const Pauli pauli : {Pauli::kX, Pauli::kY, Pauli::kZ}) {
      job.circuit.layers[site % 2].push_back(make_rotation({{get_qubit(site), pauli}, {get_qubit(site + 1), pauli}},
                                                           0.3 + 0.01 * site + 0.05 * static_cast<int>(pauli)));
    }
  }
  job.circuit.repeat = 4;
  set_cutoffs(job, 0, 0);
  return job;
}

TEST(BucketMoveTest, RestoreAndMovesFitTheMemoryOfTheUninterruptedRun) {
  for (const uint32_t qubit_count : {10, 100}) {
    SCOPED_TRACE(::testing::Message() << "qubit_count " << qubit_count);
    const auto program = compile_without_orbits(make_saturated_job(qubit_count));
    ThreadClusterOptions options = make_cluster_options(1);
    options.engine.streams_rounds = true;
    options.worker_memory_bytes = 23 << 20;
    ThreadCluster original(program, options);
    original.advance_steps(original.get_worker().get_progress().step_count - 1);
    constexpr uint64_t kTableBytesPerTerm = 25;
    ASSERT_GT(original.get_worker().get_progress().stored_term_count * kTableBytesPerTerm, options.worker_memory_bytes);
    const SavedOperator saved = original.save_operator();
    const std::string saved_digest = original.compute_digest();
    const RunResult expected = original.finish_run();

    ThreadCluster restored(program, options, &saved);
    EXPECT_EQ(restored.compute_digest(), saved_digest);
    restored.add_workers(1);
    restored.remove_worker(0);
    EXPECT_EQ(restored.compute_digest(), saved_digest);
    expect_identical_results(restored.finish_run(), expected);
  }
}

// The limit leaves less than the margin that the table needs for each thread, so terms never return to it for a move.
TEST(BucketMoveTest, KeepsTheBitsWithOrbitsAndGradients) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    RandomJobOptions job_options;
    job_options.qubit_count = seed == 1 ? 150 : 12;
    for (uint32_t index = 0; index < 12; ++index)
      job_options.active_qubits.push_back((job_options.qubit_count - 1) * index / 11);
    job_options.layer_count = 4;
    job_options.layer_gate_count = 12;
    job_options.state_count = 1;
    job_options.cutoff = 5e-3;
    job_options.parameter_count = seed == 1 || seed == 2 ? 5 : 0;
    Job job = seed == 3 ? make_hubbard_job({.size = 4, .time_step = 0.5, .step_count = 3}, 3e-3)
                        : make_random_job(job_options, seed);
    if (seed != 3) job.circuit.repeat = 3;
    const auto program = seed == 3 ? compile_job_as_default(job) : compile_without_orbits(job);
    ASSERT_EQ(program->round_path, RoundPath::kSingleRounds);
    ThreadClusterOptions options = make_cluster_options(2, 16);
    options.engine.streams_rounds = true;
    options.worker_memory_bytes = 60 << 20;
    ThreadCluster original(program, options);
    original.advance_steps(1);
    original.add_workers(1);
    original.advance_steps(1);
    const SavedOperator saved = original.save_operator();
    ASSERT_NE(saved.state.find("streamed_modes"), std::string::npos);
    ThreadCluster restored(program, options, &saved);
    restored.remove_worker(1);
    const RunResult expected = run_program(program);
    expect_identical_results(original.finish_run(), expected);
    expect_identical_results(restored.finish_run(), expected);
  }
}

}  // namespace
}  // namespace paulimesh
