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

// A leader whose updates, heartbeats and reads from etcd the test schedules.
class EvictionTest : public testing::Test {
 protected:
  // Runs updates for `seconds`, each after a heartbeat from the workers in `names`.
  void run_updates(double seconds, double interval_seconds, const std::vector<std::string>& names, bool has_quorum) {
    for (const double end_time = state.now + seconds; state.now < end_time; state.updated_at = state.now) {
      state.now += interval_seconds;
      if (has_quorum) state.quorum_confirmed_at = state.now;
      for (const std::string& name : names) send_heartbeat(name);
      update_membership(state);
    }
  }

  void send_heartbeat(const std::string& name) {
    const WorkerState& worker = state.workers.at(name);
    Heartbeat heartbeat;
    heartbeat.key = {name, worker.incarnation, state.cluster.leader_term};
    heartbeat.sequence_number = worker.sequence_number + 1;
    bool needs_update = false;
    apply_heartbeat(state, heartbeat, needs_update);
  }

  const std::vector<std::string> all_names{"w0", "w1", "w2", "w3", "w4"};
  SimulatedCluster cluster{5, 1, 1'000'000'000};
  ClusterState& state = cluster.state;
};

TEST_F(EvictionTest, ALeaderWhoseUpdatesAreAllLateEvictsOnlyTheDeadWorker) {
  run_updates(12, 1.2, {"w0", "w1", "w2", "w3"}, true);
  EXPECT_EQ(describe_missing_workers(state), "w4 is down");
}

TEST_F(EvictionTest, ALeaderWhoseUpdatesAreAllLateEndsItsAdoption) {
  cluster.replace_leader();
  run_updates(15, 1.2, {}, true);
  EXPECT_FALSE(state.adoption_deadline);
}

TEST_F(EvictionTest, WorkersGetTheWholeTimeoutAfterALongStallOfTheLeader) {
  run_updates(2, 0.1, {}, true);
  run_updates(60, 60, {}, true);
  run_updates(2.5, 0.1, {}, true);
  EXPECT_EQ(describe_missing_workers(state), "");
}

TEST_F(EvictionTest, ALeaderThatReachesOnlyItsOwnMachineEvictsNobody) {
  run_updates(1, 0.1, all_names, true);
  run_updates(19, 0.1, {"w0"}, false);
  run_updates(2.5, 0.1, {"w0"}, true);
  EXPECT_EQ(describe_missing_workers(state), "");
  run_updates(1, 0.1, {"w0", "w1", "w2", "w3"}, true);
  EXPECT_EQ(describe_missing_workers(state), "w4 is down");
}

TEST_F(EvictionTest, ALeaderThatHearsMostMachinesEvictsDuringAnElectionOfEtcd) {
  run_updates(1, 0.1, all_names, true);
  run_updates(3.2, 0.1, {"w0", "w1", "w2"}, false);
  EXPECT_EQ(describe_missing_workers(state), "w3 is down, w4 is down");
}

TEST_F(EvictionTest, ALeaderWithSlowEtcdReadsEvictsAMajority) {
  for (int read_count = 0; read_count < 5; ++read_count) {
    run_updates(0.1, 0.1, {"w0"}, true);
    run_updates(3, 0.1, {"w0"}, false);
  }
  EXPECT_EQ(describe_missing_workers(state), "w1 is down, w2 is down, w3 is down, w4 is down");
}

TEST_F(EvictionTest, OnlyASimultaneousLossOfTheOtherMachinesIsEvidenceAgainstTheLeader) {
  run_updates(10, 0.1, {"w0", "w1", "w2"}, true);
  EXPECT_FALSE(has_lost_remote_machines(state));
  run_updates(10, 0.1, {"w0"}, true);
  EXPECT_TRUE(has_lost_remote_machines(state));
  state.workers.at("w1").stability.loss_times.back() += 60;
  EXPECT_FALSE(has_lost_remote_machines(state));
}

}  // namespace
}  // namespace paulimesh
