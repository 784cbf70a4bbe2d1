#include "engine/distributed/balance_policy.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr BalanceEstimate kUneven{
    .imbalance = 1.17, .previous_imbalance = 1.16, .remaining_step_count = 20, .busy_seconds = 2, .plan_seconds = 20};

TEST(BalancePolicyTest, AMoveMustGainMoreInTheRemainingStepsThanItCosts) {
  BalanceEstimate estimate = kUneven;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kKeep);
  estimate.remaining_step_count = 200;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kPlan);
}

TEST(BalancePolicyTest, ALargeTrimIsFollowedByAPlan) {
  BalanceEstimate estimate = kUneven;
  estimate.imbalance = 1.05;
  estimate.trimmed_fraction = 0.01;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kKeep);
  estimate.trimmed_fraction = 0.07;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kPlan);
}

TEST(BalancePolicyTest, TheImbalanceLimitHoldsAtAnyCost) {
  BalanceEstimate estimate = kUneven;
  estimate.remaining_step_count = 1;
  estimate.previous_imbalance = 1.20;
  estimate.imbalance = 1.22;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kTrim);
  estimate.previous_imbalance = 1.10;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kPlan);
}

TEST(BalancePolicyTest, AnOutdatedMapIsReplacedUnlessTheRunEndsSoon) {
  BalanceEstimate estimate = kUneven;
  estimate.imbalance = 1.1;
  estimate.remaining_step_count = 100;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kKeep);
  estimate.is_plan_outdated = true;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kPlan);
  estimate.remaining_step_count = 10;
  EXPECT_EQ(choose_balance_action(estimate), BalanceAction::kKeep);
}

TEST(BalancePolicyTest, ATrimMovesOnlyTheExcessToTheEmptiestWorkers) {
  const std::vector<uint64_t> counts = {1200, 2060, 900, 840};
  const std::vector<double> expected = {1070, 2060, 935, 935};
  const auto trimmed = compute_trimmed_counts(counts, std::vector{1.0, 2.0, 1.0, 1.0}).value_or(std::vector<double>());
  ASSERT_EQ(trimmed.size(), expected.size());
  for (size_t rank = 0; rank < expected.size(); ++rank) EXPECT_NEAR(trimmed[rank], expected[rank], 1e-6);
}

TEST(BalancePolicyTest, ALeavingWorkerIsTrimmedOnlyFromALargeGroup) {
  std::vector<double> shares(51, 1);
  shares[0] = 0;
  const auto trimmed = compute_trimmed_counts(std::vector<uint64_t>(51, 100), shares).value_or(std::vector<double>());
  ASSERT_EQ(trimmed.size(), 51);
  EXPECT_EQ(trimmed[0], 0);
  EXPECT_NEAR(trimmed[50], 102, 1e-6);
  EXPECT_FALSE(compute_trimmed_counts(std::vector<uint64_t>(4, 100), std::span(shares).first(4)));
}

TEST(BalancePolicyTest, AJoiningWorkerRequiresAPlan) {
  std::vector<uint64_t> counts(64, 100);
  counts[63] = 0;
  EXPECT_FALSE(compute_trimmed_counts(counts, std::vector(64, 1.0)));
}

}  // namespace
}  // namespace paulimesh
