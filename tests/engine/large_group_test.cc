// Components and worker groups that are large enough to take the engine's split rounds and relayed messages.
#include <gtest/gtest.h>

#include <cmath>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr uint32_t kQubitCount = 15;
constexpr double kAngle = 0.1;
constexpr uint64_t kRepeat = 3;

// Z on all qubits under X rotations: all 2^kQubitCount strings of Y and Z are one component.
Job make_single_component_job() {
  SparsePauli observable;
  std::vector<Gate> layer;
  for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit) {
    observable.push_back({qubit, Pauli::kZ});
    layer.push_back(make_rotation({{qubit, Pauli::kX}}, kAngle));
  }
  Job job = make_empty_job(kQubitCount, {{observable, 1}});
  job.circuit.layers = {layer};
  job.circuit.repeat = kRepeat;
  return job;
}

TEST(LargeComponentTest, SplitRoundsGiveTheSameBitsInLessMemory) {
  const auto program = compile_without_orbits(make_single_component_job());
  ThreadCluster unsplit(program, make_cluster_options(1));
  unsplit.advance_steps(1);
  const SavedOperator saved = unsplit.save_operator();
  const RunResult expected = run_program(program);
  EXPECT_NEAR(expected.values[0].back(), std::pow(std::cos(kAngle * kRepeat), kQubitCount), 1e-12);

  // The limit is below what the first round took for the whole component.
  for (const uint32_t worker_count : {1, 2}) {
    ThreadClusterOptions options = make_cluster_options(worker_count);
    options.worker_memory_bytes = unsplit.get_budget(0).get_peak_bytes() * 3 / 4 / worker_count;
    options.engine.use_random_hash = true;
    ThreadCluster cluster(program, options, &saved);
    expect_identical_results(cluster.finish_run(), expected);
  }
}

TEST(LargeGroupTest, RelayedMessagesGiveTheSameBits) {
  const auto program = compile_without_orbits(make_random_job(
      {.qubit_count = 8, .active_qubits = {}, .layer_count = 3, .layer_gate_count = 6, .cutoff = 1e-4}, 1));
  const RunResult expected = run_program(program);
  EXPECT_GT(expected.steps.back().term_count, 100U);
  // 67 workers leave the last row of the grid short.
  expect_identical_results(run_program(program, make_cluster_options(67)), expected);
}

}  // namespace
}  // namespace paulimesh
