#include <gtest/gtest.h>

#include "engine/distributed/pilot_run.h"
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

constexpr double kRingCutoff = 1e-9;

// With a field along Z, the parity is conserved, and the operator has at most half of all strings.
PilotResult run_ring_pilot(uint32_t qubit_count, Pauli field, const std::stop_token& stop_token = {}) {
  Job job = make_ring_job(qubit_count, {Pauli::kX, Pauli::kZ}, field, 20, kRingCutoff);
  job.observables[0].terms.resize(1);
  MemoryBudget budget(uint64_t{1} << 30);
  return run_pilot(*compile_without_orbits(job), {}, budget, 10000, stop_token);
}

// Any step of a pilot would throw Interrupted.
TEST(BackgroundPlanTest, PilotOfARegisterWithTooFewStringsRunsNoStep) {
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_TRUE(run_ring_pilot(7, Pauli::kX, stop_source.get_token()).term_counts.empty());
  EXPECT_THROW(run_ring_pilot(8, Pauli::kX, stop_source.get_token()), Interrupted);
}

// Eight levels would end at cutoffs of 5e-5 and 1e-5.
TEST(BackgroundPlanTest, PilotLevelsEndWhenTheOperatorHasSaturated) {
  for (const Pauli field : {Pauli::kX, Pauli::kZ}) {
    const PilotResult pilot = run_ring_pilot(8, field);
    EXPECT_FALSE(pilot.samples.empty());
    EXPECT_GT(pilot.cutoff_ratio * kRingCutoff, 1e-4) << "field " << static_cast<int>(field);
  }
}

}  // namespace
}  // namespace paulimesh
