#include "coordinator/state/unstable_workers.h"

#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class UnstableWorkerTest : public testing::Test {
 protected:
  static constexpr uint64_t kWorkerBytes = 1'000'000'000;

  void submit_job(double operator_bytes, double save_interval_seconds) {
    SimulatedJob job{.term_count = static_cast<uint64_t>(operator_bytes) / kSimulatedBytesPerTerm,
                     .thread_seconds = 1000,
                     .step_count = 1000,
                     .save_interval_seconds = save_interval_seconds,
                     .growth_exponent = 1e-6};
    job.settings.worker_count = 5;
    job_id = cluster.submit_job(job);
  }

  void restart_periodically(int count) {
    for (int index = 0; index < count; ++index) {
      cluster.advance_time(12);
      cluster.kill_worker("w4");
      cluster.restart_worker("w4");
    }
    cluster.advance_time(3);
  }

  SimulatedCluster cluster{5, 1, kWorkerBytes};
  std::string job_id;
};

TEST_F(UnstableWorkerTest, ARunOmitsAWorkerUntilItStopsFailing) {
  submit_job(kWorkerBytes, 20);
  restart_periodically(10);
  const JobStatus status = cluster.get_status(job_id);
  EXPECT_EQ(status.recovery_count, 3);
  EXPECT_THAT(status.workers, testing::ElementsAre("w0", "w1", "w2", "w3"));
  EXPECT_TRUE(status.saved_layer);
  EXPECT_EQ(status.message, "");
  EXPECT_THAT(describe_missing_workers(cluster.state), testing::StartsWith("w4 is unstable: it was lost 10 times"));
  cluster.advance_time(50);
  EXPECT_EQ(describe_missing_workers(cluster.state), "");
}

TEST_F(UnstableWorkerTest, ARunThatNeedsTheWorkerKeepsItAndIsToldToSaveEarly) {
  submit_job(4.1 * kWorkerBytes, 5);
  restart_periodically(6);
  EXPECT_EQ(cluster.count_events("worker_excluded"), 0);
  EXPECT_EQ(cluster.get_status(job_id).workers.size(), 5);
  EXPECT_EQ(cluster.get_status(job_id).state, JobState::kRunning);
  EXPECT_NEAR(cluster.state.attempts.begin()->second.plan->failure_interval_seconds.value_or(0), 12, 1);
}

TEST_F(UnstableWorkerTest, NewHighestStepsWithoutASaveAreNoProgress) {
  submit_job(4.1 * kWorkerBytes, 1e9);
  for (int index = 0; index < 6; ++index) {
    cluster.advance_time(index);
    restart_periodically(1);
    cluster.workers.at("w0").has_disk_error = true;
  }
  const JobStatus status = cluster.get_status(job_id);
  EXPECT_EQ(status.state, JobState::kPaused);
  EXPECT_THAT(status.message, testing::HasSubstr("interrupted 6 times without saving a layer"));
  EXPECT_THAT(status.message, testing::HasSubstr("worker w4 was lost"));
}

TEST_F(UnstableWorkerTest, AJobWithoutOtherWorkersEndsTheExclusion) {
  submit_job(kWorkerBytes, 20);
  restart_periodically(4);
  ASSERT_NE(describe_missing_workers(cluster.state), "");
  for (const char* name : {"w0", "w1", "w2", "w3"}) cluster.kill_worker(name);
  cluster.advance_time(5);
  EXPECT_TRUE(is_usable(cluster.state, cluster.state.workers.at("w4")));
}

}  // namespace
}  // namespace paulimesh
