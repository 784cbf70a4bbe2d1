#include "worker/save_schedule.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

using namespace std::chrono_literals;

constexpr SaveSchedule::Clock::time_point kStart;

TEST(SaveScheduleTest, DefaultIsEveryMinuteUnlessSavingIsSlow) {
  SaveSchedule schedule({}, 0, kStart);
  EXPECT_FALSE(schedule.is_save_due(5, 5, kStart + 50s));
  EXPECT_TRUE(schedule.is_save_due(5, 15, kStart + 50s));
  schedule.record_save(5, kStart, kStart + 10s);
  EXPECT_FALSE(schedule.is_save_due(10, 1, kStart + 135s));
  EXPECT_TRUE(schedule.is_save_due(10, 1, kStart + 150s));
  EXPECT_FALSE(schedule.is_save_due(5, 1, kStart + 150s));
}

TEST(SaveScheduleTest, SlowerStepsDuringTheCopyCountAsCost) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step(9, 1000, false);
  schedule.record_save(5, kStart, kStart + 3s);
  schedule.record_step(21, 1111, true);  // 11 s more than its terms explain.
  EXPECT_FALSE(schedule.is_save_due(10, 1, kStart + 190s));
  EXPECT_TRUE(schedule.is_save_due(10, 1, kStart + 210s));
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
