#include "coordinator/state/isolation.h"

#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

TEST(SplitTest, AProbeFromEitherSideIsolatesExactlyTheSmallerOne) {
  const std::map<std::string, LinkProbe> probes{{"w1", {{"w0", "w2"}, {"w3", "w4"}}},
                                                {"w3", {{"w4"}, {"w0", "w1", "w2"}}}};
  for (const auto& [name, probe] : probes) {
    SimulatedCluster cluster(5, 1, 1'000'000'000);
    WorkerState& reporter = cluster.state.workers.at(name);
    reporter.report.unreachable_peers = {probe.unreachable_peers.front()};
    ActiveAttempt attempt;
    MemberState& member = attempt.members.emplace_back();
    member.worker = &reporter;
    member.report.emplace().link_probe = probe;
    isolate_unreachable_worker(cluster.state, attempt);
    EXPECT_EQ(describe_missing_workers(cluster.state),
              "w3 is unreachable for its peers, w4 is unreachable for its peers");
  }
}

// Interrupts an attempt on both sides, whose members all report that they cannot reach the other side.
void report_split(ClusterState& state, const std::vector<std::string>& first_side,
                  const std::vector<std::string>& second_side) {
  ActiveAttempt attempt;
  for (const auto& [own_side, other_side] : {std::pair(first_side, second_side), std::pair(second_side, first_side)}) {
    for (const std::string& name : own_side) {
      MemberState& member = attempt.members.emplace_back();
      member.worker = &state.workers.at(name);
      member.worker->report.unreachable_peers = {other_side.front()};
      LinkProbe probe{own_side, other_side};
      std::erase(probe.reachable_peers, name);
      member.report.emplace().link_probe = probe;
    }
  }
  isolate_unreachable_worker(state, attempt);
}

TEST(SplitTest, AWorkerThatTheFirstFailedLinkIsolatedCountsTowardItsSideAndReturns) {
  SimulatedCluster cluster(5, 1, 1'000'000'000);
  report_split(cluster.state, {"w3"}, {"w0"});
  ASSERT_EQ(describe_missing_workers(cluster.state), "w0 is unreachable for its peers");
  cluster.advance_time(8);
  report_split(cluster.state, {"w1", "w2"}, {"w3", "w4"});
  EXPECT_EQ(describe_missing_workers(cluster.state),
            "w3 is unreachable for its peers, w4 is unreachable for its peers");
}

TEST(SplitTest, OneOfTwoEqualSidesIsIsolatedAtOnce) {
  SimulatedCluster cluster(4, 1, 1'000'000'000);
  report_split(cluster.state, {"w0", "w1"}, {"w2", "w3"});
  EXPECT_THAT(describe_missing_workers(cluster.state),
              testing::MatchesRegex("w0 [a-z ]+, w1 [a-z ]+|w2 [a-z ]+, w3 [a-z ]+"));
}

TEST(IsolationTest, TheEndOfOneCauseDoesNotShortenTheIsolationForAnother) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  WorkerState& worker = cluster.state.workers.at("w0");
  for (int count = 0; count < 5; ++count) isolate_worker(cluster.state, worker, IsolationCause::kPeerLinks, "cut off");
  cluster.workers.at("w0").base_report.is_disk_hung = true;
  cluster.advance_time(1);
  cluster.workers.at("w0").base_report.is_disk_hung = false;
  worker.report.disk_free_bytes = 0;
  isolate_full_worker(cluster.state, worker);
  cluster.advance_time(150);
  EXPECT_EQ(describe_missing_workers(cluster.state), "w0 is cut off");
  cluster.advance_time(10);
  EXPECT_EQ(describe_missing_workers(cluster.state), "");
}

}  // namespace
}  // namespace paulimesh
