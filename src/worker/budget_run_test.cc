#include <gmock/gmock.h>

#include "worker/test_cluster.h"
#include "worker/test_reference_run.h"

namespace paulimesh {
namespace {

// It selects its terms every 4 steps.
constexpr const char* kBudgetJobText = R"({
  "model": {"type": "hubbard", "size": [3, 3], "interaction": 4, "time_step": 0.05, "steps": 10},
  "observable": {"quantity": "spin", "site": [1, 1]},
  "truncation": {"max_terms": 1500}})";
constexpr uint64_t kStepWithinWindow = 6;

void expect_local_budget_result(const AttemptReport& report) {
  static const RunResult kExpected = ReferenceRun(kBudgetJobText).propagation->get_result();
  ASSERT_EQ(report.phase, AttemptPhase::kFinished) << report.message;
  EXPECT_EQ(nlohmann::json(report.result.value()), nlohmann::json(kExpected));
}

AttemptOrder make_refused_order(TestCluster& cluster, const std::vector<size_t>& indices) {
  AttemptOrder order = cluster.make_order(indices);
  order.plan.stop_step_index = order.plan.refusal.emplace().step_index = kStepWithinWindow;
  return order;
}

TEST(BudgetRunTest, RestoresAndResizesWithinAWindow) {
  TestCluster cluster(3, kBudgetJobText);
  cluster.send_order(make_refused_order(cluster, {0, 1, 2}));
  const CheckpointSource checkpoint = cluster.collect_checkpoint({0, 1, 2});
  AttemptOrder order = cluster.make_order({2, 1});
  order.plan.checkpoint = checkpoint;
  order.memory_bytes = 0;
  cluster.send_order(order);
  for (const size_t index : {2, 1})
    cluster.wait_for_report(index, [](const auto& report) { return report.phase == AttemptPhase::kWaitingForMemory; });

  order.plan.epoch = ++cluster.last_epoch;
  order.plan.members = {
      {cluster.nodes[2].address, 0, false}, {cluster.nodes[1].address, 1, false}, {cluster.nodes[0].address, 3, true}};
  order.ignore_memory_estimate = true;
  cluster.send_order(order);
  expect_local_budget_result(cluster.wait_for_end(1));
  EXPECT_EQ(cluster.wait_for_end(2).phase, AttemptPhase::kLeft);
  EXPECT_EQ(cluster.wait_for_end(0).memory_bytes, 0);
}

TEST(BudgetRunTest, ARefusedOperatorHasTheSameDigestInMemoryAndInItsCheckpoint) {
  const std::string expected_digest = ReferenceRun(kBudgetJobText, kStepWithinWindow).propagation->compute_digest();
  TestCluster cluster(3, kBudgetJobText);
  cluster.send_order(make_refused_order(cluster, {0, 1}));
  const CheckpointSource checkpoint = cluster.collect_checkpoint({0, 1});
  EXPECT_EQ(cluster.wait_for_end(0).result.value().operator_digest, expected_digest);

  AttemptOrder order = make_refused_order(cluster, {2, 1, 0});
  order.plan.checkpoint = checkpoint;
  cluster.send_order(order);
  EXPECT_EQ(cluster.wait_for_end(2).result.value().operator_digest, expected_digest);
}

TEST(BudgetRunTest, AsksForTheMemoryOfTheWholeBudgetBeforeTheFirstStep) {
  const auto peak_bytes = static_cast<double>(ReferenceRun(kBudgetJobText).budget.get_peak_bytes());
  TestCluster cluster(1, kBudgetJobText);
  Worker& worker = *cluster.nodes[0].worker;
  DesiredState state;
  state.pilots = {{"job", 0}};
  worker.apply_desired_state(state);
  TestCluster::wait_until([&] { return !worker.get_report().pilots.empty(); });

  AttemptOrder order = cluster.make_order({0});
  order.forecast = worker.get_report().pilots[0].forecast.truncations.at(0).largest_run;
  order.memory_bytes = 0;
  cluster.send_order(order);
  const AttemptReport report =
      cluster.wait_for_report(0, [](const auto& latest) { return latest.phase == AttemptPhase::kWaitingForMemory; });
  EXPECT_EQ(report.step_index, 0);
  EXPECT_EQ(report.budget.value().term_count, 1500);
  EXPECT_THAT(static_cast<double>(report.required_memory_bytes) / peak_bytes, testing::Gt(0.8));
}

}  // namespace
}  // namespace paulimesh
