#include "engine/distributed/balance_policy.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr uint64_t kTermCount = 1'000'000;

BalancePolicy make_policy(const PlanSummary& plan, double earlier_lost_seconds = 0) {
  return {plan, std::vector<double>{1, 1, 0}, kTermCount / 3, earlier_lost_seconds};
}

Progress make_progress(double imbalance, uint64_t term_count = kTermCount, double excess_seconds = 0) {
  Progress progress;
  progress.step_index = 10;
  progress.stored_term_count = term_count;
  const auto largest_count = static_cast<uint64_t>(imbalance * static_cast<double>(term_count) / 2);
  progress.worker_term_counts = {largest_count, term_count - largest_count, 0};
  progress.worker_busy_seconds = {1 + excess_seconds, 1, 0};
  return progress;
}

TEST(BalancePolicyTest, PlansBeforeAWorkerExceedsItsLimit) {
  BalancePolicy policy = make_policy({.term_count = kTermCount});
  for (const double imbalance : {1.17, 1.17, 1.05, 1.1}) EXPECT_FALSE(policy.record_step(make_progress(imbalance)));
  EXPECT_TRUE(policy.record_step(make_progress(1.15)));
}

TEST(BalancePolicyTest, LargeStreamedOperatorMovesOnlyBeyondTheLimit) {
  BalancePolicy policy = make_policy({.term_count = kTermCount, .covers_later_sizes = 1, .has_streamed_rounds = 1});
  for (const double imbalance : {1.1, 1.24}) EXPECT_FALSE(policy.record_step(make_progress(imbalance)));
  EXPECT_TRUE(policy.record_step(make_progress(1.26)));
}

TEST(BalancePolicyTest, ImbalanceFarFromThePeakIsIgnored) {
  EXPECT_FALSE(make_policy({.term_count = kTermCount, .first_large_step = 11}).record_step(make_progress(1.5)));
  EXPECT_TRUE(make_policy({.term_count = kTermCount, .first_large_step = 10}).record_step(make_progress(1.5)));
  EXPECT_FALSE(make_policy({.term_count = 2 * kTermCount}).record_step(make_progress(1.5)));
}

TEST(BalancePolicyTest, ImbalanceThatThePlanCouldNotRemoveCausesNoFurtherPlan) {
  BalancePolicy policy = make_policy({.term_count = kTermCount, .peak_imbalance = 1.6});
  EXPECT_FALSE(policy.record_step(make_progress(1.6)));
  EXPECT_TRUE(policy.record_step(make_progress(1.7)));
}

TEST(BalancePolicyTest, GrowthOutdatesOnlyAPlanWithoutAPilot) {
  EXPECT_FALSE(make_policy({.term_count = kTermCount / 3}).record_step(make_progress(1)));
  EXPECT_TRUE(make_policy({.term_count = kTermCount / 4}).record_step(make_progress(1)));
  EXPECT_FALSE(make_policy({.term_count = kTermCount / 100, .covers_later_sizes = 1}).record_step(make_progress(1)));
}

TEST(BalancePolicyTest, OnlyAnUnevenFirstStepWithoutAPilotIsUnpredictable) {
  const auto is_unpredictable = [](uint64_t has_pilot, const std::vector<double>& imbalances) {
    BalancePolicy policy = make_policy({.term_count = kTermCount, .covers_later_sizes = has_pilot});
    for (const double imbalance : imbalances) policy.record_step(make_progress(imbalance));
    return policy.is_unpredictable();
  };
  EXPECT_TRUE(is_unpredictable(0, {1.3}));
  EXPECT_FALSE(is_unpredictable(1, {1.3}));
  EXPECT_FALSE(is_unpredictable(0, {1.1, 1.3}));
}

TEST(BalancePolicyTest, PlansOnceWaitingHasCostMoreThanPlanning) {
  const auto count_steps = [](uint64_t term_count, double earlier_lost_seconds) {
    BalancePolicy policy = make_policy({.term_count = term_count, .seconds = 0.9}, earlier_lost_seconds);
    int step_count = 1;
    while (step_count < 100 && !policy.record_step(make_progress(1, term_count, 0.5))) ++step_count;
    return step_count;
  };
  // Each step but the first loses 0.125 s beyond the unavoidable tenth.
  EXPECT_EQ(count_steps(kTermCount, 0), 9);
  EXPECT_EQ(count_steps(kTermCount, 1.1), 19);
  EXPECT_EQ(count_steps(kTermCount / 2, 0), 100);
}

TEST(BalancePolicyTest, TransientSlowdownCausesNoPlan) {
  BalancePolicy policy = make_policy({.term_count = kTermCount, .seconds = 0.1});
  for (int step = 0; step < 60; ++step)
    EXPECT_FALSE(policy.record_step(make_progress(1, kTermCount, step % 15 < 11 ? 0 : 3)));
}

}  // namespace
}  // namespace paulimesh
