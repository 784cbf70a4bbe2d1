#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "worker/share_balancer.h"

namespace paulimesh {
namespace {

// A run whose last step of each cycle has most of the work.
struct CyclicRun {
  static constexpr size_t kMemberCount = 32;
  static constexpr uint64_t kStepCount = 8;

  // Returns the number of moves.
  int run_cycles(int cycle_count) {
    int move_count = 0;
    for (int cycle = 1; cycle <= cycle_count; ++cycle) {
      std::vector<double> noise(kMemberCount);
      for (double& factor : noise) factor = std::uniform_real_distribution(1 - noise_width, 1 + noise_width)(random);
      for (uint64_t step = 1; step <= kStepCount; ++step) {
        total_term_count *= step_growth;
        std::vector<MemberLoad> loads;
        for (size_t rank = 0; rank < kMemberCount; ++rank) {
          const auto term_count = static_cast<uint64_t>(total_term_count * shares[rank]);
          const double seconds = (step == kStepCount ? 200 : 20) * shares[rank] / speeds[rank] * noise[rank];
          const TransitSummary transit{0, 0, rank == 1 && step % kStepCount != 0 ? transit_seconds : 0};
          loads.push_back({term_count, seconds, transit, term_count, available_bytes[rank]});
        }
        const StepTiming timing{.step_seconds = std::ranges::max(loads, {}, &MemberLoad::busy_seconds).busy_seconds,
                                .move_seconds = 3,
                                .remaining_step_count = (cycle_count - cycle) * kStepCount,
                                .cycle = {{kStepCount, step == kStepCount, static_cast<double>(cycle_count - cycle)}}};
        if (const auto new_shares = balancer.record_step(loads, timing)) {
          shares = *new_shares;
          ++move_count;
        }
      }
    }
    return move_count;
  }

  // Returns the time of the slowest member over that of a perfect balance.
  [[nodiscard]] double compute_imbalance() const {
    double speed_sum = 0;
    double max_seconds = 0;
    for (size_t rank = 0; rank < kMemberCount; ++rank) {
      speed_sum += speeds[rank];
      max_seconds = std::max(max_seconds, shares[rank] / speeds[rank]);
    }
    return max_seconds * speed_sum;
  }

  std::vector<double> shares = std::vector(kMemberCount, 1.0 / kMemberCount);
  std::vector<double> speeds = std::vector(kMemberCount, 1.0);
  std::vector<uint64_t> available_bytes = std::vector<uint64_t>(kMemberCount, UINT32_MAX);
  double noise_width = 0.04;
  double total_term_count = 1e8;
  double step_growth = 1;
  double transit_seconds = 0;  // Of one member, in the short steps.
  ShareBalancer balancer{shares};
  std::mt19937 random{1};
};

TEST(SpeedMeterTest, NoiseCausesNoMoves) {
  CyclicRun run;
  run.noise_width = 0.06;
  EXPECT_EQ(run.run_cycles(100), 0);
}

TEST(SpeedMeterTest, UnevenTrafficInTheShortStepsEvictsNoMember) {
  CyclicRun run;
  run.transit_seconds = 0.7;
  EXPECT_EQ(run.run_cycles(10), 0);
  EXPECT_FALSE(run.balancer.find_straggler());
}

TEST(SpeedMeterTest, CyclesOfAGrowingOperatorCauseNoMoves) {
  CyclicRun run;
  run.total_term_count = 1e5;
  run.step_growth = 1.2;
  run.speeds[3] = 0.5;
  EXPECT_EQ(run.run_cycles(3), 0);
}

TEST(SpeedMeterTest, BalancesMachinesThatDifferTwofold) {
  CyclicRun run;
  for (double& speed : run.speeds) speed = std::uniform_real_distribution(0.7, 1.4)(run.random);
  EXPECT_LE(run.run_cycles(10), 2);
  EXPECT_LT(run.compute_imbalance(), 1.08);
  EXPECT_EQ(run.balancer.find_straggler(), std::nullopt);
}

TEST(SpeedMeterTest, ASmallExcessMovesTermsOnlyInALongRun) {
  for (const int cycle_count : {4, 20}) {
    CyclicRun run;
    run.speeds[5] = 0.85;
    EXPECT_EQ(run.run_cycles(cycle_count), cycle_count == 20 ? 1 : 0);
    EXPECT_EQ(run.compute_imbalance() < 1.08, cycle_count == 20);
  }
}

TEST(SpeedMeterTest, AFastMemberGetsNoMoreThanItsMemoryHolds) {
  CyclicRun run;
  std::fill_n(run.speeds.begin(), CyclicRun::kMemberCount / 2, 1.5);
  run.speeds.back() = 0.9;
  run.available_bytes[0] = 3'600'000;
  EXPECT_GE(run.run_cycles(10), 1);
  EXPECT_LT(1e8 * run.shares[0], 3'600'000);
  EXPECT_GT(1e8 * run.shares[1], 3'600'000);
}

}  // namespace
}  // namespace paulimesh
