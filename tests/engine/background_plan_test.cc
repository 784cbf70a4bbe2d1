#include <gtest/gtest.h>

#include "orbit_jobs.h"
#include "reference/expectations.h"

namespace paulimesh {
namespace {

// With a cutoff of 9e-5 or more, the pilot has fewer than kMinPilotTermCount terms and no background plan is made.
std::shared_ptr<const Program> compile_quench() {
  return compile_with_orbits(make_hubbard_job({.size = 10, .time_step = 0.2, .step_count = 6}, 8e-5));
}

ThreadClusterOptions make_delayed_spread_options(uint32_t worker_count) {
  ThreadClusterOptions options = make_cluster_options(worker_count, 2);
  options.engine.min_spread_term_count = kPlannedTermCount;
  return options;
}

TEST(BackgroundPlanTest, PlanFollowsWorkersThatChangeBeforeTheSpread) {
  const auto program = compile_quench();
  ThreadCluster cluster(program, make_delayed_spread_options(2));
  cluster.advance_steps(1);
  EXPECT_EQ(cluster.get_worker().get_progress().worker_term_counts[0], 0U);
  cluster.add_workers(2);
  expect_identical_results(cluster.finish_run(), run_program(program));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_LT(statistics.max_worker_imbalance, 1.25);
  EXPECT_LT(statistics.remote_branch_count, statistics.branch_count / 3);
}

TEST(BackgroundPlanTest, RunThatEndsDuringThePlanIsRestored) {
  const auto program = compile_quench();
  SavedOperator saved;
  std::string digest;
  {
    ThreadCluster cluster(program, make_delayed_spread_options(3));
    cluster.advance_steps(2);
    saved = cluster.save_operator();
    digest = cluster.compute_digest();
  }
  EXPECT_EQ(ThreadCluster(program, make_delayed_spread_options(2), &saved).compute_digest(), digest);
}

}  // namespace
}  // namespace paulimesh
