#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

TEST(MemoryLimitTest, RunFinishesWithinTheLimitWhenHalfOfAllTermsBranchAndOneReceiverIsSlow) {
  // Without a cutoff, the operator soon holds nearly all strings on 9 qubits, and half of them branch at each gate.
  RandomJobOptions job_options;
  job_options.qubit_count = 9;
  job_options.layer_count = 10;
  job_options.layer_gate_count = 2;
  job_options.max_factor_count = 12;
  job_options.max_angle = 0.78;
  const auto program = compile_without_orbits(make_random_job(job_options, 1));

  ThreadClusterOptions options = make_cluster_options(2);
  options.engine.use_random_hash = true;
  ThreadCluster unlimited_cluster(program, options);
  const RunResult expected = unlimited_cluster.finish_run();
  ASSERT_GT(expected.steps.back().term_count, 250000U);

  // Each worker has about 8 MB of terms and fixed tables. With free memory, its buffers would be larger than that.
  options.worker_memory_bytes = 16'000'000;
  options.receive_delay = std::chrono::milliseconds(1);
  ThreadCluster cluster(program, options);
  expect_identical_results(cluster.finish_run(), expected);
  EXPECT_GT(cluster.get_worker().get_statistics().remote_branch_count, 2 * expected.steps.back().term_count);
  // The run finished because its buffers shrank, and not because the limit was generous.
  for (const uint32_t rank : {0, 1}) {
    EXPECT_GT(unlimited_cluster.get_budget(rank).get_peak_bytes(), options.worker_memory_bytes);
  }
}

}  // namespace
}  // namespace paulimesh
