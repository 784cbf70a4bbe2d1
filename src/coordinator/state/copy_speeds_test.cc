#include "coordinator/state/copy_speeds.h"

#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// A run on w0 to w3 saves files of 5 MB every 5 s. The other workers are too small for it, and so are idle.
class CopySpeedsTest : public testing::Test {
 protected:
  void start_job(const std::vector<double>& idle_worker_rates, uint64_t term_count = 1'000'000) {
    for (size_t index = 0; index < idle_worker_rates.size(); ++index) {
      const std::string name = "w" + std::to_string(4 + index);
      cluster.add_worker(name, 1, 1000);
      cluster.workers.at(name).received_bytes_per_second = idle_worker_rates[index];
    }
    cluster.advance_time(20);
    SimulatedJob job{.term_count = term_count, .thread_seconds = 4000, .step_count = 2000, .growth_exponent = 1e-9};
    job.settings.worker_count = 4;
    job_id = cluster.submit_job(job);
  }

  bool run_until_commit_count(size_t commit_count, double seconds) {
    return cluster.run_until([&] { return cluster.count_events("checkpoint_committed") >= commit_count; }, seconds);
  }

  SimulatedCluster cluster{4, 1, 100'000'000'000};
  std::string job_id;
};

TEST_F(CopySpeedsTest, ASlowIdleWorkerDelaysOnlyOneSave) {
  start_job({1e5});
  ASSERT_TRUE(run_until_commit_count(1, 15));
  EXPECT_TRUE(run_until_commit_count(11, 60));
  EXPECT_TRUE(cluster.state.workers.at("w4").files_to_copy.empty());
  EXPECT_EQ(cluster.count_events("slow_copy_target"), 1);
}

TEST_F(CopySpeedsTest, SeveralSlowIdleWorkersDelayOnlyTheFirstSaves) {
  start_job({1e5, 1e5, 1e5, 1e5, 1e5, 1e5});
  ASSERT_TRUE(run_until_commit_count(1, 30));
  EXPECT_TRUE(run_until_commit_count(11, 90));
}

TEST_F(CopySpeedsTest, ARateIsLowInComparisonWithTheOtherWorkers) {
  for (auto& [name, worker] : cluster.workers) worker.received_bytes_per_second = 1e9;
  start_job({1e7}, 200'000'000);
  EXPECT_TRUE(run_until_commit_count(3, 60));
}

TEST(CompetingCopyTest, ASlowLinkBetweenDomainsLeavesNoLayerInOne) {
  SimulatedCluster cluster{0, 1, 1};
  for (const char* name : {"a0", "a1", "b0", "b1"}) {
    const bool is_remote = name[0] == 'b';
    cluster.add_worker(name, 1, is_remote ? 1000 : 1'000'000'000);
    cluster.workers.at(name).identity.failure_domain = is_remote ? "b" : "a";
    if (is_remote) cluster.workers.at(name).received_bytes_per_second = 5e5;
  }
  cluster.advance_time(20);
  SimulatedJob job{.term_count = 500'000, .thread_seconds = 1000, .step_count = 1000, .growth_exponent = 1e-9};
  job.settings.worker_count = 1;
  cluster.submit_job(job);
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.state.single_domain_jobs.empty(); }, 100));
  EXPECT_GE(cluster.count_events("checkpoint_committed"), 3);
}

TEST_F(CopySpeedsTest, EquallySlowWorkersCompleteTheirCopies) {
  for (auto& [name, worker] : cluster.workers) worker.received_bytes_per_second = 1e5;
  start_job({1e5, 1e5, 1e5, 1e5});
  EXPECT_TRUE(run_until_commit_count(1, 70));
  EXPECT_EQ(cluster.count_events("slow_copy_target"), 0);
  EXPECT_EQ(cluster.get_status(job_id).state, JobState::kRunning);
}

}  // namespace
}  // namespace paulimesh
