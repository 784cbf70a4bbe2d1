#include "worker/share_balancer.h"

#include <gtest/gtest.h>

#include <random>

namespace paulimesh {
namespace {

constexpr size_t kMemberCount = 16;
constexpr double kTermCount = 1e7;

// Members whose cost and memory are proportional to their shares.
struct Simulation {
  // Returns the number of times that the shares changed.
  int run_steps(int step_count) {
    int change_count = 0;
    for (int step = 0; step < step_count; ++step) {
      std::vector<MemberLoad> loads;
      for (size_t rank = 0; rank < kMemberCount; ++rank) {
        const auto term_count = static_cast<uint64_t>(kTermCount * shares[rank]);
        const double noise = std::uniform_real_distribution(0.8, 1.25)(random) * (random() % 100 == 0 ? 5 : 1);
        loads.push_back(
            {term_count, 16 * shares[rank] / speeds[rank] * noise, transits[rank], term_count, available_bytes[rank]});
      }
      if (const auto new_shares = balancer.record_step(loads, {step_seconds, move_seconds, remaining_step_count})) {
        shares = *new_shares;
        ++change_count;
      }
    }
    return change_count;
  }

  std::vector<double> shares = std::vector(kMemberCount, 1.0 / kMemberCount);
  std::vector<double> speeds = std::vector(kMemberCount, 1.0);
  std::vector<uint64_t> available_bytes = std::vector<uint64_t>(kMemberCount, UINT32_MAX);
  std::vector<TransitSummary> transits = std::vector<TransitSummary>(kMemberCount);
  double step_seconds = 2;
  double move_seconds = 1;
  uint64_t remaining_step_count = 100;
  ShareBalancer balancer{shares};
  std::mt19937 random{1};
};

TEST(ShareBalancerTest, NoiseCausesNoMoves) {
  Simulation simulation;
  EXPECT_EQ(simulation.run_steps(1000), 0);
  EXPECT_EQ(simulation.balancer.find_straggler(), std::nullopt);
}

TEST(ShareBalancerTest, AMemberWithMoreThanItsShareOfTheTermsIsNotSlow) {
  Simulation simulation;
  simulation.shares[3] *= 4;
  EXPECT_EQ(simulation.run_steps(100), 0);
}

TEST(ShareBalancerTest, LoadLeavesASlowMemberAndReturnsWhenItRecovers) {
  Simulation simulation;
  simulation.speeds[3] = 0.2;
  EXPECT_EQ(simulation.run_steps(100), 1);
  EXPECT_NEAR(simulation.shares[3] / simulation.shares[0], 0.2, 0.07);
  EXPECT_EQ(simulation.balancer.find_straggler(), 3);
  simulation.speeds[3] = 1;
  simulation.run_steps(100);
  EXPECT_GT(simulation.shares[3] / simulation.shares[0], 0.7);
  EXPECT_EQ(simulation.balancer.find_straggler(), std::nullopt);
}

TEST(ShareBalancerTest, RepeatedPausesMakeAStragglerButOneDoesNot) {
  for (const int pause_count : {1, 8}) {
    ShareBalancer balancer({1, 1, 1, 1});
    bool has_straggler = false;
    for (int step = 0; step < 400 && !has_straggler; ++step) {
      std::vector<MemberLoad> loads(4, {100'000, 0.05, {}, 0, UINT32_MAX});
      if (step % 10 == 0 && step / 10 < pause_count) loads[2].busy_seconds += pause_count == 1 ? 20 : 2;
      EXPECT_EQ(balancer.record_step(loads, {loads[2].busy_seconds, 0.1, 10'000}), std::nullopt);
      has_straggler = balancer.find_straggler() == 2;
    }
    EXPECT_EQ(has_straggler, pause_count > 1);
  }
}

TEST(ShareBalancerTest, ASlowLinkCountsAgainstTheMemberThatAllOthersWaitFor) {
  Simulation simulation;
  simulation.transits.assign(kMemberCount, {.slowest_peer = 7, .slowest_seconds = 4});
  simulation.transits[7] = {};
  EXPECT_EQ(simulation.run_steps(5), 1);
  EXPECT_EQ(simulation.balancer.find_straggler(), 7);
}

TEST(ShareBalancerTest, ASlowMemberStaysUntilItHasCostMoreThanAMove) {
  Simulation simulation;
  simulation.speeds[3] = 0.2;
  simulation.step_seconds = 200;
  EXPECT_EQ(simulation.run_steps(100), 0);
  simulation.step_seconds = 5;
  simulation.move_seconds = 100;
  EXPECT_EQ(simulation.run_steps(10), 0);
  EXPECT_EQ(simulation.run_steps(50), 1);
}

TEST(ShareBalancerTest, ASlowMemberStaysIfTheRunEndsBeforeAMovePays) {
  Simulation simulation;
  simulation.speeds[3] = 0.2;
  simulation.move_seconds = 10;
  simulation.remaining_step_count = 1;
  EXPECT_EQ(simulation.run_steps(20), 0);
  simulation.remaining_step_count = 10;
  EXPECT_EQ(simulation.run_steps(1), 1);
}

TEST(ShareBalancerTest, AMemberThatKeepsPaceWithASmallerShareIsNotEvicted) {
  Simulation simulation;
  simulation.speeds[3] = 0.5;
  EXPECT_EQ(simulation.run_steps(100), 1);
  EXPECT_LT(simulation.shares[3], 0.035);
  EXPECT_EQ(simulation.balancer.find_straggler(), std::nullopt);
}

TEST(ShareBalancerTest, AMemberThatStillLagsWithASmallerShareIsEvicted) {
  Simulation simulation;
  simulation.speeds[3] = 0.5;
  ASSERT_EQ(simulation.run_steps(20), 1);
  ASSERT_EQ(simulation.balancer.find_straggler(), std::nullopt);
  // Its cost is now 1.5 times the upper quartile, which would not count for another member.
  simulation.speeds[3] = simulation.shares[3] / simulation.shares[0] / (1.5 * 1.14);
  simulation.speeds[4] = 1 / (1.3 * 1.14);
  EXPECT_EQ(simulation.run_steps(40), 1);
  EXPECT_EQ(simulation.balancer.find_straggler(), 3);
  EXPECT_EQ(simulation.shares[4], simulation.shares[0]);
}

TEST(ShareBalancerTest, AnExpensiveEvictionRequiresThatTheSmallerShareStillLags) {
  Simulation simulation;
  simulation.speeds[3] = 0.3;
  simulation.move_seconds = 20;
  ASSERT_EQ(simulation.run_steps(100), 1);
  ASSERT_LT(simulation.shares[3] / simulation.shares[0], 0.45);
  EXPECT_EQ(simulation.balancer.find_straggler(), std::nullopt);
  simulation.speeds[3] = 0.1;
  ASSERT_EQ(simulation.run_steps(100), 1);
  EXPECT_EQ(simulation.balancer.find_straggler(), 3);
}

TEST(ShareBalancerTest, SharesRespectMemory) {
  Simulation simulation;
  simulation.available_bytes[5] = 300'000;
  EXPECT_EQ(simulation.run_steps(100), 1);
  EXPECT_NEAR(simulation.shares[5] * kTermCount, 270'000, 1000);

  simulation.available_bytes.assign(kMemberCount, 720'000);
  simulation.speeds[3] = 0.05;
  simulation.speeds[4] = 0.05;
  simulation.run_steps(100);
  for (const double share : simulation.shares) EXPECT_LE(share * kTermCount, 720'000);
  EXPECT_LT(simulation.shares[3], simulation.shares[0]);
}

// Bug 1140.
TEST(ShareBalancerTest, ASlowMemberKeepsTheTermsThatOthersCannotIndexAndIsNamed) {
  ShareBalancer balancer({1, 1, 1, 1});
  std::vector<MemberLoad> loads(4, {100'000, 1, {}, 0, UINT32_MAX, 120'000});
  loads[1].busy_seconds = 10;
  for (int step = 0; step < 6; ++step) EXPECT_EQ(balancer.record_step(loads, {10, 0.1, 10'000}), std::nullopt);
  EXPECT_EQ(balancer.find_straggler(), 1);
}

TEST(ShareBalancerTest, TermsLeaveAMemberBeforeItReachesTheIndexCeiling) {
  ShareBalancer balancer({6, 1, 1});
  std::vector<MemberLoad> loads(3, {10'000, 1, {}, 0, UINT32_MAX, 100'000});
  loads[0].term_count = 60'000;
  EXPECT_EQ(balancer.record_step(loads, {.step_seconds = 1}), std::nullopt);
  const auto shares = balancer.record_step(loads, {.step_seconds = 1, .term_growth = 2});
  EXPECT_LT(shares.value()[0] * 2 * 80'000, 80'000);
}

}  // namespace
}  // namespace paulimesh
