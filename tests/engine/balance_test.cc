
#include <gtest/gtest.h>

#include <algorithm>

#include "partition/planner.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// The operators here are large enough for the engine to plan its partition map.
class BalanceTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kPlannedStepCount = 7;

  static double compute_load(ThreadCluster& cluster, uint32_t rank) {
    const Progress& progress = cluster.get_worker().get_progress();
    return static_cast<double>(progress.worker_term_counts.at(rank)) / static_cast<double>(progress.term_count);
  }

  std::shared_ptr<const Program> program_ =
      compile_without_orbits(make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 10}, 7e-4));
  RunResult expected_ = run_program(program_);
};

TEST_F(BalanceTest, PlannedMapFollowsTheSharesAndFewBranchesCross) {
  ThreadClusterOptions options = make_cluster_options(4);
  options.shares = {0.4, 0.1, 0.25, 0.25};
  ThreadCluster cluster(program_, options);
  cluster.advance_steps(kPlannedStepCount);
  const RunStatistics early = cluster.get_worker().get_statistics();
  expect_identical_results(cluster.finish_run(), expected_);
  const RunStatistics& late = cluster.get_worker().get_statistics();
  // With the random hash, 70% cross.
  EXPECT_LT(late.remote_branch_count - early.remote_branch_count, (late.branch_count - early.branch_count) / 4);
  for (uint32_t rank = 0; rank < 4; ++rank) EXPECT_LE(compute_load(cluster, rank), 1.25 * options.shares[rank]);
}

TEST_F(BalanceTest, SkewedMapIsBalancedAtALayerBoundary) {
  for (const bool use_random_hash : {false, true}) {
    SCOPED_TRACE(::testing::Message() << "use_random_hash " << use_random_hash);
    ThreadClusterOptions options = make_cluster_options(3);
    options.engine.use_random_hash = use_random_hash;
    options.fixed_map =
        make_random_map(program_->initial_basis->modes.size(), kDefaultPartitionCount, std::vector<double>{1, 10, 1});
    ThreadCluster cluster(program_, options);
    cluster.advance_steps(kPlannedStepCount);
    ASSERT_GT(compute_load(cluster, 1), 0.8);
    cluster.release_map();
    for (uint32_t rank = 0; rank < 3; ++rank) EXPECT_LE(compute_load(cluster, rank), 1.15 / 3);
    expect_identical_results(cluster.finish_run(), expected_);
  }
}

TEST_F(BalanceTest, PlannedMapSurvivesResizingAndRestoring) {
  ThreadCluster cluster(program_, make_cluster_options(2));
  cluster.advance_steps(kPlannedStepCount);
  cluster.add_workers(2);
  cluster.advance_steps(1);
  cluster.remove_worker(1);
  for (uint32_t rank = 0; rank < 3; ++rank) EXPECT_LE(compute_load(cluster, rank), 1.15 / 3);
  cluster.advance_steps(1);
  const SavedOperator saved = cluster.save_operator();
  expect_identical_results(ThreadCluster(program_, make_cluster_options(5), &saved).finish_run(), expected_);
}

// Bug 1139.
TEST_F(BalanceTest, TheRandomHashReplacesThePlannedMapOfACheckpoint) {
  // All terms have one label, so no assignment of the partitions can spread them.
  ThreadClusterOptions uneven_options = make_cluster_options(2);
  uneven_options.fixed_map =
      make_random_map(program_->initial_basis->modes.size(), kDefaultPartitionCount, std::vector<double>{1, 1});
  std::ranges::fill(uneven_options.fixed_map->mode_labels, 0);
  ThreadCluster cluster(program_, uneven_options);
  cluster.advance_steps(kPlannedStepCount);
  const SavedOperator saved = cluster.save_operator();
  ThreadClusterOptions options = make_cluster_options(5);
  options.engine.use_random_hash = true;
  ThreadCluster restored(program_, options, &saved);
  expect_identical_results(restored.finish_run(), expected_);
  for (uint32_t rank = 0; rank < 5; ++rank) EXPECT_NEAR(compute_load(restored, rank), 0.2, 0.03);
}

TEST_F(BalanceTest, ALargeOperatorMovesLittleMoreThanTheTermsOfALeavingWorker) {
  ThreadClusterOptions options = make_cluster_options(48);
  options.engine.large_worker_term_count = 1;
  ThreadCluster cluster(program_, options);
  cluster.advance_steps(kPlannedStepCount + 1);
  cluster.release_map();
  const uint64_t leaving_count = cluster.get_worker().get_progress().worker_term_counts.at(3);
  const uint64_t moved_count = cluster.get_worker().get_statistics().rebalanced_term_count;
  cluster.remove_worker(3);
  EXPECT_LE(cluster.get_worker().get_statistics().rebalanced_term_count - moved_count, leaving_count * 11 / 10);
  for (uint32_t rank = 0; rank < 47; ++rank) EXPECT_LE(compute_load(cluster, rank), 1.15 / 47);
  cluster.add_workers(1);
  EXPECT_GE(compute_load(cluster, 47), 0.5 / 48);
  expect_identical_results(cluster.finish_run(), expected_);
}

// Each worker decides from its own Progress whether terms move, so a difference would break the lock-step.
TEST_F(BalanceTest, AJoiningWorkerHasTheProgressOfTheOthers) {
  ThreadCluster cluster(program_, make_cluster_options(2));
  cluster.advance_steps(kPlannedStepCount);
  cluster.add_workers(1);
  const Progress& progress = cluster.get_worker(0).get_progress();
  const Progress& joined_progress = cluster.get_worker(2).get_progress();
  EXPECT_EQ(joined_progress.worker_term_counts, progress.worker_term_counts);
  EXPECT_EQ(joined_progress.worker_busy_seconds, progress.worker_busy_seconds);
}

TEST(PlannedGradientTest, LargeAnglesCliffordGatesAndBackwardPassGiveTheSameBits) {
  RandomJobOptions options;
  options.qubit_count = 10;
  options.layer_count = 7;
  options.repeat = 4;
  options.clifford_fraction = 0.15;
  options.parameter_count = 7;
  options.state_count = 1;
  options.cutoff = 1.5e-3;
  Job job = make_random_job(options, 3);
  job.arithmetic_version = 1;  // Keeps rotations with equal generators apart.
  const auto program = compile_without_orbits(job);
  ThreadCluster cluster(program, make_cluster_options(3));
  expect_identical_results(cluster.finish_run(), run_program(program));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_GT(statistics.peak_term_count, 40000U);
  EXPECT_LE(statistics.max_worker_imbalance, 1.25);
}

}  // namespace
}  // namespace paulimesh
