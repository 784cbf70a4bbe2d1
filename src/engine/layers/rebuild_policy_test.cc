#include "engine/layers/rebuild_policy.h"

#include <gtest/gtest.h>

#include <array>

namespace paulimesh::layers {
namespace {

void record_term_count(RebuildPolicy& policy, uint64_t term_count) {
  const WorkerLoad load{.term_count = term_count / 2, .slot_count = term_count / 2, .work = term_count};
  policy.record_period(std::array{load, load});
}

TEST(RebuildPolicyTest, LabelsAreReplacedOnlyDuringFastGrowth) {
  RebuildPolicy policy(std::array{1.0, 1.0});
  record_term_count(policy, 1000);
  record_term_count(policy, 15'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));
  record_term_count(policy, 30'000);
  EXPECT_TRUE(policy.has_outgrown_labels(50));
  EXPECT_FALSE(policy.has_outgrown_labels(5));
  record_term_count(policy, 31'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));

  policy.start_relabeling();
  record_term_count(policy, 60'000);
  record_term_count(policy, 120'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));
}

// Returns after how many periods with this excess of one of two workers a move of slices is due, or 0 for none.
int count_periods_until_move(double excess, uint64_t remaining_period_count) {
  RebuildPolicy policy(std::array{1.0, 1.0});
  std::array<WorkerLoad, 2> loads;
  loads.fill({.term_count = 10'000'000, .slot_count = 10'000'000, .has_spare_memory = 1});
  loads[0].work = static_cast<uint64_t>(1e9 * (1 + excess));
  loads[1].work = static_cast<uint64_t>(1e9 * (1 - excess));
  for (int period_count = 1; period_count <= 100; ++period_count) {
    policy.record_period(loads);
    EXPECT_FALSE(policy.is_rebuild_due(remaining_period_count, true));
    if (policy.is_slice_move_due(remaining_period_count)) return period_count;
  }
  return 0;
}

TEST(RebuildPolicyTest, FastWorkerReturnsItsSurplusWhenItsMemoryBecomesScarce) {
  RebuildPolicy policy(std::array{1.0, 1.0});
  std::array<WorkerLoad, 2> loads;
  loads.fill(
      {.term_count = 10'000'000, .work = 1'000'000'000, .busy_nanoseconds = 1'000'000'000, .has_spare_memory = 1});
  loads[1].busy_nanoseconds *= 2;
  for (int period = 0; period < 4; ++period) policy.record_period(loads);
  EXPECT_GT(policy.start_slice_move()[0], 0.6);

  loads[0].has_spare_memory = 0;
  loads[0].term_count += 1'000'000;
  policy.record_period(loads);
  ASSERT_TRUE(policy.is_rebuild_due(40, true));
  EXPECT_EQ(policy.start_rebuild()[0], 0.5);
  EXPECT_FALSE(policy.is_rebuild_due(40, true));

  loads[0].has_spare_memory = 1;
  policy.record_period(loads);
  EXPECT_FALSE(policy.is_slice_move_due(40));
}

TEST(RebuildPolicyTest, SlowMovePreventsOneShortlyBeforeTheEnd) {
  for (const bool is_move_slow : {false, true}) {
    RebuildPolicy policy(std::array{1.0, 1.0});
    std::array<WorkerLoad, 2> loads;
    loads[0] = {.work = 1'200'000'000, .busy_nanoseconds = 1'200'000'000, .has_spare_memory = 1};
    loads[1] = {.work = 800'000'000, .busy_nanoseconds = 800'000'000, .has_spare_memory = 1};
    policy.record_period(loads);
    policy.start_slice_move();
    loads[1].move_nanoseconds = is_move_slow ? 4'000'000'000 : 400'000'000;
    policy.record_move(loads);
    for (int period = 0; period < 20; ++period) policy.record_period(loads);
    EXPECT_EQ(policy.is_slice_move_due(12), !is_move_slow);
    EXPECT_TRUE(policy.is_slice_move_due(50));
  }
}

TEST(RebuildPolicyTest, SlicesMoveOnceThatPays) {
  EXPECT_EQ(count_periods_until_move(0.3, 40), 2);
  EXPECT_EQ(count_periods_until_move(0.08, 40), 5);
  EXPECT_EQ(count_periods_until_move(0.02, 40), 0);
  EXPECT_EQ(count_periods_until_move(0.3, 3), 0);
}

}  // namespace
}  // namespace paulimesh::layers
