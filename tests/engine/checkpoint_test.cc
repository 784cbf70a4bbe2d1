#include <algorithm>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// The steps of the job with a gradient include its backward passes.
class CheckpointTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  [[nodiscard]] SavedOperator save_after_steps(uint64_t step_count) const {
    ThreadCluster cluster(program_, make_cluster_options(3));
    cluster.advance_steps(step_count);
    return cluster.save_operator();
  }

  std::shared_ptr<const Program> program_ = compile_for_path(GetParam().job, GetParam().path);
  RunResult expected_ = run_program(program_);
};

TEST_P(CheckpointTest, RestoringAfterEveryStepOntoOtherWorkerCountsGivesTheSameBits) {
  auto cluster = std::make_unique<ThreadCluster>(program_, make_cluster_options(2));
  for (uint32_t step = 0;; ++step) {
    SCOPED_TRACE(::testing::Message() << "step " << step);
    SavedOperator saved = cluster->save_operator();
    std::ranges::reverse(saved.chunks);
    const std::string digest = cluster->compute_digest();
    const Progress progress = cluster->get_worker().get_progress();

    cluster = std::make_unique<ThreadCluster>(program_, make_cluster_options(1 + step * 2 % 5, 1 + step % 2), &saved);
    ASSERT_EQ(cluster->compute_digest(), digest);
    EXPECT_EQ(cluster->get_worker().get_progress().step_index, step);
    EXPECT_EQ(cluster->get_worker().get_progress().layer, progress.layer);
    EXPECT_EQ(cluster->get_worker().get_progress().term_count, progress.term_count);
    if (cluster->get_worker().is_finished()) break;
    cluster->advance_steps(1);
  }
  expect_identical_results(cluster->finish_run(), expected_);
}

TEST_P(CheckpointTest, SavingDoesNotChangeTheResult) {
  ThreadCluster cluster(program_, make_cluster_options(2, 2));
  while (!cluster.get_worker().is_finished()) {
    EXPECT_FALSE(cluster.save_operator().chunks.empty());
    EXPECT_EQ(cluster.get_worker(1).save_state(), cluster.get_worker(0).save_state());
    cluster.advance_steps(1);
  }
  expect_identical_results(cluster.finish_run(), expected_);
}

TEST_P(CheckpointTest, ResizingAfterEveryStepGivesTheSameBits) {
  ThreadCluster cluster(program_, {});
  for (uint32_t step = 0; !cluster.get_worker().is_finished(); ++step) {
    cluster.advance_steps(1);
    // The worker counts cycle through 3, 2 and 1.
    if (step % 3 == 0) {
      cluster.add_workers(2);
    } else {
      cluster.remove_worker(step % 2);
    }
  }
  expect_identical_results(cluster.finish_run(), expected_);
}

TEST_P(CheckpointTest, MissingDuplicateTruncatedAndStaleChunksAreRejected) {
  const SavedOperator saved = save_after_steps(3);
  const auto restore_chunks = [&](std::vector<std::string> chunks) {
    const SavedOperator damaged = {saved.state, std::move(chunks)};
    ThreadCluster(program_, make_cluster_options(2), &damaged).finish_run();
  };
  // One chunk holds the partition map, which the result does not depend on. It precedes the terms.
  std::vector<std::string> chunks = saved.chunks;
  chunks.push_back(saved.chunks.back());
  EXPECT_THROW(restore_chunks(chunks), std::runtime_error);
  chunks.resize(chunks.size() - 2);
  EXPECT_THROW(restore_chunks(chunks), std::runtime_error);
  chunks.push_back(saved.chunks.back().substr(0, saved.chunks.back().size() - 3));
  EXPECT_THROW(restore_chunks(chunks), std::runtime_error);
  EXPECT_THROW(restore_chunks(save_after_steps(2).chunks), std::runtime_error);
}

INSTANTIATE_TEST_SUITE_P(SampleJobs, CheckpointTest, ::testing::ValuesIn(list_sample_jobs()),
                         ::testing::PrintToStringParamName());

TEST(ExtensionTest, FinishedJobContinuesWithMoreRepetitions) {
  for (SampleJob& sample : list_sample_jobs()) {
    if (sample.job.gradient) continue;
    SCOPED_TRACE(sample.name);
    const auto program = compile_for_path(sample.job, sample.path);
    sample.job.circuit.repeat -= 2;
    ThreadCluster shorter_cluster(compile_for_path(sample.job, sample.path), make_cluster_options(2));
    shorter_cluster.finish_run();
    const SavedOperator saved = shorter_cluster.save_operator();
    expect_identical_results(ThreadCluster(program, make_cluster_options(3), &saved).finish_run(),
                             run_program(program));
  }
}

}  // namespace
}  // namespace paulimesh
