#include "coordinator/state/membership.h"

#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class WorkerProbeTest : public testing::Test {
 protected:
  WorkerProbeTest() {
    SimulatedJob job{.thread_seconds = 1000};
    job.settings.worker_count = 4;
    cluster.submit_job(job);
    cluster.advance_time(5);
  }

  SimulatedCluster cluster{4, 1, 1'000'000'000};
};

TEST_F(WorkerProbeTest, OnlyASilentMemberWithAClosedPortIsEvictedBeforeItsTimeout) {
  record_failed_probe(cluster.state, "w1", true);
  cluster.kill_worker("w1");
  cluster.advance_time(1);
  EXPECT_THAT(list_silent_workers(cluster.state), testing::IsEmpty());
  cluster.advance_time(0.7);
  EXPECT_THAT(list_silent_workers(cluster.state), testing::ElementsAre(WorkerAddress{"w1", "w1:1"}));
  record_failed_probe(cluster.state, "w1", false);
  EXPECT_TRUE(cluster.state.workers.at("w1").is_up);
  record_failed_probe(cluster.state, "w1", true);
  EXPECT_FALSE(cluster.state.workers.at("w1").is_up);
}

TEST_F(WorkerProbeTest, ANewLeaderWaitsOnlyForWorkersThatMayBeRunning) {
  cluster.kill_worker("w1");
  cluster.replace_leader();
  cluster.advance_time(1);
  EXPECT_TRUE(cluster.state.adoption_deadline);
  record_failed_probe(cluster.state, "w1", false);
  cluster.advance_time(0.2);
  EXPECT_FALSE(cluster.state.adoption_deadline);
  EXPECT_EQ(cluster.count_events("recovery_started"), 1);
}

TEST_F(WorkerProbeTest, ANewLeaderWaitsForAWorkerThatStartsAfterTheOthers) {
  for (const char* name : {"w0", "w1", "w2", "w3"}) cluster.kill_worker(name);
  for (const char* name : {"w0", "w2", "w3"}) cluster.restart_worker(name);
  cluster.replace_leader();
  record_failed_probe(cluster.state, "w1", true);
  cluster.advance_time(4);
  EXPECT_TRUE(cluster.state.adoption_deadline);
}

}  // namespace
}  // namespace paulimesh
