#include "worker/save_schedule.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace paulimesh {
namespace {

using namespace std::chrono_literals;

constexpr SaveSchedule::Clock::time_point kStart;

// The durations are for an operator of size 1, and are proportional to the size.
struct RunModel {
  int step_count = 1000;
  double step_seconds = 1;
  double blocking_seconds = 0.5;
  double copy_seconds = 5;
  double copy_slowdown = 0.1;  // The fraction of the time during a copy that the run loses.
  bool saves_early = false;
  std::function<double(int step)> get_size = [](int) { return 1; };
  std::optional<double> failure_interval_seconds{};
  int paused_save_index = -1;  // It blocks for 10 s longer.
};

struct RunSummary {
  int save_count = 0;
  double cost_fraction = 0;
  double max_cost_fraction = 0;    // Of the elapsed time, at the end of any step.
  double max_unsaved_seconds = 0;  // The most that a failure would have repeated.
  double max_interval_seconds = 0;
};

SaveSchedule::Clock::time_point make_time(double seconds) {
  return kStart + std::chrono::duration_cast<SaveSchedule::Clock::duration>(std::chrono::duration<double>(seconds));
}

RunSummary simulate_run(const RunModel& model) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.set_saves_early(model.saves_early);
  schedule.set_failure_interval(model.failure_interval_seconds);
  RunSummary summary;
  double now = 0;
  double computing_seconds = 0;
  double save_time = 0;
  double committed_save_time = 0;
  double commit_time = 0;
  for (int step = 1; step <= model.step_count; ++step) {
    const double size = model.get_size(step);
    const double undisturbed_seconds = size * model.step_seconds;
    const bool is_pending = now < commit_time;
    const double seconds =
        undisturbed_seconds +
        model.copy_slowdown * std::clamp(commit_time - now, 0.0, undisturbed_seconds / (1 - model.copy_slowdown));
    // The copy has the default rate of the schedule.
    schedule.record_step({seconds, size, size * (model.blocking_seconds + model.copy_seconds) * 50e6 / 12}, is_pending);
    now += seconds;
    computing_seconds += undisturbed_seconds;
    summary.max_cost_fraction = std::max(summary.max_cost_fraction, 1 - computing_seconds / now);
    if (is_pending && now >= commit_time) {
      schedule.record_commit(make_time(commit_time));
      summary.max_unsaved_seconds = std::max(summary.max_unsaved_seconds, commit_time - committed_save_time);
      committed_save_time = save_time;
    }
    summary.max_unsaved_seconds = std::max(summary.max_unsaved_seconds, now - committed_save_time);
    summary.max_interval_seconds = std::max(summary.max_interval_seconds, now - save_time);
    if (now < commit_time || !schedule.is_save_due(step, size * (model.step_count - step), make_time(now))) continue;
    schedule.record_save(step, make_time(now));
    const double pause_seconds = summary.save_count == model.paused_save_index ? 10 : 0;
    schedule.record_blocking_time(size * model.blocking_seconds + pause_seconds);
    save_time = now;
    now += pause_seconds;
    now += size * model.blocking_seconds;
    commit_time = now + size * model.copy_seconds;
    ++summary.save_count;
  }
  summary.cost_fraction = 1 - computing_seconds / now;
  return summary;
}

TEST(SaveScheduleTest, AFailureRepeatsAtMostAMinuteWithTheCopyIncluded) {
  for (const double copy_seconds : {0.1, 5.0, 12.0}) {
    for (const double step_seconds : {0.3, 1.0, 9.0}) {
      const RunSummary summary = simulate_run({.step_seconds = step_seconds, .copy_seconds = copy_seconds});
      EXPECT_LE(summary.max_unsaved_seconds, 60.001) << copy_seconds << " " << step_seconds;
      EXPECT_GT(summary.max_unsaved_seconds, 59 - step_seconds) << copy_seconds << " " << step_seconds;
      EXPECT_LT(summary.max_cost_fraction, 0.05) << copy_seconds << " " << step_seconds;
    }
  }
}

TEST(SaveScheduleTest, OneSlowSaveDoesNotDelayTheNext) {
  for (const int save_index : {0, 1, 2, 3}) {
    EXPECT_LE(simulate_run({.paused_save_index = save_index}).max_interval_seconds, 60) << save_index;
  }
}

TEST(SaveScheduleTest, ACommitThatAnOutageDelayedDoesNotSuppressLaterSaves) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step({1, 1, 1e6}, false);
  schedule.record_save(40, kStart + 40s);
  schedule.record_blocking_time(0.03);
  schedule.record_step({1, 1, 1e6}, true);
  schedule.record_commit(kStart + 340s);
  EXPECT_TRUE(schedule.is_save_due(340, 250, kStart + 340s));
}

TEST(SaveScheduleTest, AGrowingOperatorKeepsBothLimits) {
  const RunSummary summary =
      simulate_run({.step_count = 400, .get_size = [](int step) { return std::pow(step / 300.0, 2); }});
  EXPECT_LE(summary.max_unsaved_seconds, 60);
  EXPECT_LT(summary.max_cost_fraction, 0.05);
}

TEST(SaveScheduleTest, SavesOfAGrowingOperatorStayUnderATenthAtEveryStep) {
  // A save blocks for half a step, and the three steps during its copy take 1.3 times as long.
  const RunSummary summary = simulate_run({.step_count = 200,
                                           .step_seconds = 0.1,
                                           .blocking_seconds = 0.05,
                                           .copy_seconds = 3 * 0.13,
                                           .copy_slowdown = 0.3 / 1.3,
                                           .get_size = [](int step) { return step; }});
  EXPECT_LE(summary.max_cost_fraction, 0.1);
  EXPECT_GE(summary.save_count, 9);
}

TEST(SaveScheduleTest, CheapEarlySavesLeaveRoomForACostlyOne) {
  const RunSummary summary = simulate_run({.step_count = 80,
                                           .step_seconds = 3.5,
                                           .blocking_seconds = 4.5,
                                           .copy_seconds = 10,
                                           .copy_slowdown = 0,
                                           .saves_early = true,
                                           .get_size = [](int step) { return std::pow(step / 80.0, 2); }});
  EXPECT_LE(summary.max_unsaved_seconds, 60);
  EXPECT_LT(summary.cost_fraction, 0.05);
  EXPECT_LE(summary.max_cost_fraction, 0.1);
}

TEST(SaveScheduleTest, ALargeOperatorIsSavedBetweenTwoLongSteps) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step({46, 1, 1.5e8}, false);
  EXPECT_TRUE(schedule.is_save_due(12, 2, kStart + 50s));
}

TEST(SaveScheduleTest, EachLongStepIsSaved) {
  EXPECT_EQ(simulate_run({.step_count = 10, .step_seconds = 70}).save_count, 9);
}

TEST(SaveScheduleTest, ASaveIsSkippedIfTheRunEndsWithinTheLimitOrBeforeTheCommit) {
  EXPECT_EQ(simulate_run({.step_count = 59}).save_count, 0);
  EXPECT_EQ(simulate_run({.step_count = 70}).save_count, 1);
  EXPECT_EQ(simulate_run({.step_count = 200, .copy_seconds = 100}).save_count, 0);
}

TEST(SaveScheduleTest, ACostlySaveIsPostponedOnlyToYoungsInterval) {
  // Both cost 10 s, for which 5% would take an interval of 200 s.
  EXPECT_NEAR(simulate_run({.blocking_seconds = 10, .copy_slowdown = 0}).max_interval_seconds, 110, 2);
  EXPECT_NEAR(simulate_run({.blocking_seconds = 0, .copy_seconds = 20, .copy_slowdown = 0.5}).max_interval_seconds, 110,
              2);
}

TEST(SaveScheduleTest, EarlySavesStayWithinTheCostLimit) {
  EXPECT_LE(simulate_run({.blocking_seconds = 0.2, .copy_seconds = 2, .saves_early = true}).max_unsaved_seconds, 20);
  const RunSummary costly = simulate_run({.blocking_seconds = 1, .saves_early = true});
  EXPECT_LT(costly.cost_fraction, 0.05);
  EXPECT_LE(costly.max_cost_fraction, 0.1);
  EXPECT_LT(costly.max_unsaved_seconds, 40);
}

TEST(SaveScheduleTest, TheFixedCostOfASmallSaveDoesNotPreventThoseOfAMuchLargerOperator) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step({1, 1, 1000}, false);
  schedule.record_save(5, kStart + 20s);
  schedule.record_blocking_time(0.7);
  schedule.record_step({5, 5, 50000}, false);
  EXPECT_TRUE(schedule.is_save_due(50, 500, kStart + 80s));
  EXPECT_FALSE(schedule.is_save_due(5, 500, kStart + 80s));
}

TEST(SaveScheduleTest, OnlyTheSlowdownByTheCopyCountsAsCost) {
  SaveSchedule schedule({}, 0, kStart);
  schedule.record_step({.seconds = 10, .work = 10}, false);
  schedule.record_save(5, kStart);
  schedule.record_blocking_time(3);
  schedule.record_step({.seconds = 21, .work = 11}, true);
  schedule.record_step({.seconds = 50, .work = 11, .follows_move = true}, true);
  EXPECT_DOUBLE_EQ(schedule.get_cost_seconds(), 3 + 10);
  schedule.record_step({.seconds = 15, .work = 10}, false);
  EXPECT_DOUBLE_EQ(schedule.get_cost_seconds(), 3 + 4.5);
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

TEST(SaveScheduleTest, SavesAfterAFailurePrecedeTheNextOneAndThenBecomeRare) {
  for (const double blocking_seconds : {0.01, 0.5, 3.0}) {
    RunModel model{.step_count = 12, .blocking_seconds = blocking_seconds, .copy_seconds = 1};
    EXPECT_EQ(simulate_run(model).save_count, 0);
    model.failure_interval_seconds = 12;
    EXPECT_GT(simulate_run(model).save_count, 0);
    EXPECT_LT(simulate_run(model).max_unsaved_seconds, 12) << blocking_seconds;
    model.step_count = 10'000;
    const int save_count = simulate_run(model).save_count;
    model.failure_interval_seconds.reset();
    EXPECT_LT(save_count, simulate_run(model).save_count + 15);
  }
}

}  // namespace
}  // namespace paulimesh
