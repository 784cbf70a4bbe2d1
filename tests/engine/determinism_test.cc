#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

class DeterminismTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  void expect_same_bits(const ThreadClusterOptions& options) const {
    expect_identical_results(run_program(program_, options), expected_);
  }

  void expect_same_bits_with(InstructionSet instruction_set) const {
    if (instruction_set > detect_instruction_set()) GTEST_SKIP() << "this processor lacks the instruction set";
    for (const uint32_t worker_count : {1, 2}) {
      SCOPED_TRACE(::testing::Message() << "worker_count " << worker_count);
      ThreadClusterOptions options = make_cluster_options(worker_count);
      options.engine.instruction_set = instruction_set;
      expect_same_bits(options);
    }
  }

  std::shared_ptr<const Program> program_ = compile_for_path(GetParam().job, GetParam().path);
  RunResult expected_ = run_program(program_);
};

TEST_P(DeterminismTest, SampleJobIsLargeAndTruncated) {
  EXPECT_GT(expected_.steps.back().term_count, 1000U);
  EXPECT_GT(expected_.steps.back().truncated_norm_squared, 0);
}

TEST_P(DeterminismTest, ThreadCount) {
  for (const uint32_t thread_count : {3, 32}) {
    SCOPED_TRACE(::testing::Message() << "thread_count " << thread_count);
    expect_same_bits(make_cluster_options(1, thread_count));
  }
}

TEST_P(DeterminismTest, WorkerCountAndHash) {
  for (const uint32_t worker_count : {2, 5}) {
    for (const bool use_random_hash : {false, true}) {
      SCOPED_TRACE(::testing::Message() << "worker_count " << worker_count << ", use_random_hash " << use_random_hash);
      ThreadClusterOptions options = make_cluster_options(worker_count, use_random_hash ? 1 : 2);
      options.engine.use_random_hash = use_random_hash;
      expect_same_bits(options);
    }
  }
}

TEST_P(DeterminismTest, PartitionCount) {
  for (const uint32_t partition_count : {1, 7, 2048}) {
    SCOPED_TRACE(::testing::Message() << "partition_count " << partition_count);
    ThreadClusterOptions options = make_cluster_options(3);
    options.engine.partition_count = partition_count;
    expect_same_bits(options);
  }
}

TEST_P(DeterminismTest, UnequalShares) {
  ThreadClusterOptions options = make_cluster_options(3);
  options.shares = {0, 1, 4};
  expect_same_bits(options);
}

TEST_P(DeterminismTest, BaselineInstructions) { expect_same_bits_with(InstructionSet::kBaseline); }
TEST_P(DeterminismTest, Avx2Instructions) { expect_same_bits_with(InstructionSet::kAvx2); }
TEST_P(DeterminismTest, Avx512Instructions) { expect_same_bits_with(InstructionSet::kAvx512); }

TEST_P(DeterminismTest, ThreadCountThatChangesBetweenSteps) {
  ThreadCluster cluster(program_, make_cluster_options(2));
  for (uint32_t step = 0; !cluster.get_worker().is_finished(); ++step) {
    cluster.get_worker(step % 2).set_thread_count(1 + step * 3 % 5);
    cluster.advance_steps(1);
  }
  expect_identical_results(cluster.finish_run(), expected_);
}

TEST_P(DeterminismTest, DigestDependsOnTheCoefficients) {
  Job job = GetParam().job;
  job.observables.front().terms.front().coefficient *= 1 + 1e-14;
  EXPECT_NE(run_program(compile_for_path(job, GetParam().path)).operator_digest, expected_.operator_digest);
}

INSTANTIATE_TEST_SUITE_P(SampleJobs, DeterminismTest, ::testing::ValuesIn(list_sample_jobs()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
