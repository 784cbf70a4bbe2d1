#include "coordinator/scheduler/forecasts.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// The two threads take four pilots at a time.
class PilotOrderTest : public testing::Test {
 protected:
  static constexpr double kPilotSeconds = 4;

  std::string submit_long_job(const std::string& user, int32_t priority = 0) {
    return cluster.submit_job(
        {.user = user, .thread_seconds = 1000, .priority = priority, .pilot_seconds = kPilotSeconds});
  }

  bool wait_for_forecast(const std::string& job_id) {
    return cluster.run_until(
        [&] {
          const auto history = cluster.state.scheduler.jobs.find(job_id);
          return history != cluster.state.scheduler.jobs.end() && history->second.forecast.has_value();
        },
        4 * kPilotSeconds);
  }

  SimulatedCluster cluster{2, 1, 1'000'000'000};
};

TEST_F(PilotOrderTest, AHigherPriorityPrecedesABatchUnderEachLeader) {
  for (int index = 0; index < 98; ++index) submit_long_job("ada");
  cluster.advance_time(20);
  const std::string job_id = submit_long_job("ada", 1);
  EXPECT_TRUE(wait_for_forecast(job_id));
  cluster.replace_leader();
  EXPECT_TRUE(wait_for_forecast(job_id));
}

TEST_F(PilotOrderTest, AShortJobWithAHigherPriorityWaitsForNoPilot) {
  for (int index = 0; index < 98; ++index) submit_long_job("ada");
  cluster.advance_time(20);
  const std::string job_id =
      cluster.submit_job({.thread_seconds = 0.1, .step_count = 2, .priority = 1, .pilot_seconds = kPilotSeconds});
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, kPilotSeconds / 2));
}

TEST_F(PilotOrderTest, AUsersSecondJobDoesNotWaitForTheBatchesOfOtherUsers) {
  for (int index = 0; index < 97; ++index) submit_long_job(fmt::format("user{}", index % 5), 1);
  cluster.advance_time(10);
  const std::string first_id = submit_long_job("zoe");
  const std::string second_id = submit_long_job("zoe");
  EXPECT_TRUE(wait_for_forecast(first_id));
  EXPECT_TRUE(wait_for_forecast(second_id));
}

}  // namespace
}  // namespace paulimesh
