#include "coordinator/state/isolation.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace paulimesh
