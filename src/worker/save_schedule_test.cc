#include "worker/save_schedule.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

using namespace std::chrono_literals;

constexpr SaveSchedule::Clock::time_point kStart;

TEST(SaveScheduleTest, DefaultIsEveryMinuteUnlessSavingIsSlow) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step(5, 1000, false);
  EXPECT_FALSE(schedule.is_save_due(5, 100, kStart + 50s));
  EXPECT_TRUE(schedule.is_save_due(5, 100, kStart + 56s));
  schedule.record_save(5, 1000, kStart + 56s);
  schedule.record_standstill(10);
  EXPECT_FALSE(schedule.is_save_due(10, 100, kStart + 240s));
  EXPECT_TRUE(schedule.is_save_due(10, 100, kStart + 260s));
  EXPECT_FALSE(schedule.is_save_due(5, 100, kStart + 260s));
}

TEST(SaveScheduleTest, AnEarlySmallSaveDoesNotPreventThoseOfAMuchLargerOperator) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step(1, 1000, false);
  schedule.record_save(5, 1000, kStart + 20s);
  schedule.record_standstill(0.8);
  schedule.record_step(5, 50000, false);
  EXPECT_TRUE(schedule.is_save_due(50, 100, kStart + 80s));
}

TEST(SaveScheduleTest, SlowerStepsDuringTheCopyCountAsCost) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step(10, 1000, false);
  schedule.record_save(5, 1000, kStart);
  schedule.record_standstill(3);
  schedule.record_step(21, 1100, true);
  EXPECT_DOUBLE_EQ(schedule.get_cost_seconds(), 3 + 10);
  schedule.record_step(6, 1000, false);
  EXPECT_DOUBLE_EQ(schedule.get_cost_seconds(), 3 + 12.2);
}

TEST(SaveScheduleTest, SavesOfAGrowingOperatorStayUnderATenthAtEveryStep) {
  SaveSchedule schedule({}, 0, kStart);
  std::chrono::milliseconds elapsed{0};
  std::chrono::milliseconds cost{0};
  int save_count = 0;
  for (int step = 1, pending_step_count = 0; step <= 200; ++step) {
    const std::chrono::milliseconds slowdown = pending_step_count > 0 ? step * 30ms : 0ms;
    const std::chrono::milliseconds duration = step * 100ms + slowdown;
    schedule.record_step(std::chrono::duration<double>(duration).count(), 1000ULL * step, pending_step_count-- > 0);
    elapsed += duration;
    cost += slowdown;
    ASSERT_LE(10 * cost, elapsed) << "step " << step;
    if (pending_step_count > 0 || !schedule.is_save_due(step, 200 - step, kStart + elapsed)) continue;
    schedule.record_save(step, 1000ULL * step, kStart + elapsed);
    schedule.record_standstill(step * 0.05);
    elapsed += step * 50ms;
    cost += step * 50ms;
    pending_step_count = 3;
    ++save_count;
  }
  EXPECT_GE(save_count, 9);
}

TEST(SaveScheduleTest, ASaveWaitsForAnUndisturbedStepAndIsSkippedIfTheRunEndsBeforeItsCommit) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step(10, 1000, false);
  schedule.record_save(5, 1000, kStart);
  for (int step = 0; step < 4; ++step) schedule.record_step(10, 1000, true);
  EXPECT_FALSE(schedule.is_save_due(25, 100, kStart + 60s));
  schedule.record_step(10, 1000, false);
  EXPECT_TRUE(schedule.is_save_due(25, 3, kStart + 60s));
  EXPECT_FALSE(schedule.is_save_due(25, 2, kStart + 60s));
}

TEST(SaveScheduleTest, ExplicitIntervalsReplaceTheDefault) {
  CheckpointSettings settings;
  settings.interval_layers = 20;
  EXPECT_FALSE(SaveSchedule(settings, 10, kStart).is_save_due(25, 1, kStart + 1h));
  EXPECT_TRUE(SaveSchedule(settings, 10, kStart).is_save_due(30, 1, kStart));
  settings.interval_seconds = 2;
  EXPECT_FALSE(SaveSchedule(settings, 10, kStart).is_save_due(15, 1, kStart + 1s));
  EXPECT_TRUE(SaveSchedule(settings, 10, kStart).is_save_due(15, 1, kStart + 2s));
}

}  // namespace
}  // namespace paulimesh
