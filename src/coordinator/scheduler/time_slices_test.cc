#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// The parameters are the worker count and the threads of each worker.
class HugeJobTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {
 protected:
  static constexpr uint64_t kWorkerBytes = 500'000'000;

  // The operator has about its final size from the first step on, and the job takes `seconds` on all threads.
  static SimulatedJob make_job(const std::string& user, double memory_fraction, double seconds) {
    const auto [worker_count, thread_count] = GetParam();
    return {.user = user,
            .term_count = static_cast<uint64_t>(memory_fraction * worker_count * kWorkerBytes / kSimulatedBytesPerTerm),
            .thread_seconds = seconds * worker_count * thread_count,
            .step_count = static_cast<uint64_t>(seconds),
            .growth_exponent = 1e-4};
  }

  std::string start_huge_job(double memory_fraction, double seconds) {
    std::string job_id = cluster.submit_job(make_job("ada", memory_fraction, seconds));
    cluster.advance_time(20);
    EXPECT_EQ(cluster.get_status(job_id).state, JobState::kRunning);
    cluster.events.clear();
    return job_id;
  }

  std::string submit_small_job() {
    return cluster.submit_job({.user = "light", .thread_seconds = 0.02, .step_count = 1});
  }

  [[nodiscard]] size_t count_starts(const std::string& job_id) const {
    return std::ranges::count_if(cluster.events, [&](const ControlEvent& event) {
      return event.name == "attempt_started" && event.fields.at("job") == job_id;
    });
  }

  SimulatedCluster cluster{std::get<0>(GetParam()), std::get<1>(GetParam()), kWorkerBytes};
};

TEST_P(HugeJobTest, SmallJobsRunInTheReserve) {
  for (const double memory_fraction : {0.8, 0.87, 0.94}) {
    const std::string huge_id = start_huge_job(memory_fraction, 200);
    for (int index = 0; index < 20; ++index)
      ASSERT_TRUE(cluster.run_until_state(submit_small_job(), JobState::kSucceeded, 1.5)) << memory_fraction;
    ASSERT_TRUE(cluster.run_until_state(huge_id, JobState::kSucceeded, 300));
    EXPECT_EQ(count_starts(huge_id), 0) << memory_fraction;
  }
}

TEST_P(HugeJobTest, AJobThatNeedsTheReserveSucceedsAmidSmallJobs) {
  std::string small_id = submit_small_job();
  const std::string huge_id = cluster.submit_job(make_job("ada", 0.995, 200));
  const auto has_ended = [&] {
    if (!is_active(cluster.get_status(small_id).state)) small_id = submit_small_job();
    return !is_active(cluster.get_status(huge_id).state);
  };
  ASSERT_TRUE(cluster.run_until(has_ended, 300));
  EXPECT_EQ(cluster.get_status(huge_id).state, JobState::kSucceeded);
  EXPECT_LE(cluster.count_events("capacity_exceeded"), 2);
}

TEST_P(HugeJobTest, AJobThatExceedsTheReserveWaitsForOneTimeSlice) {
  const std::string huge_id = start_huge_job(0.9, 2000);
  const std::string medium_id = cluster.submit_job(make_job("bob", 0.2, 10));
  cluster.advance_time(50);
  EXPECT_EQ(cluster.get_status(medium_id).state, JobState::kQueued);
  EXPECT_TRUE(cluster.run_until_state(medium_id, JobState::kSucceeded, 70));
  EXPECT_TRUE(cluster.run_until_state(huge_id, JobState::kSucceeded, 2200));
  EXPECT_EQ(count_starts(huge_id), 1);
}

TEST_P(HugeJobTest, NoJobIsSuspendedForItsOwnUserOrNearItsEnd) {
  for (const bool is_same_user : {false, true}) {
    const std::string huge_id = start_huge_job(0.9, is_same_user ? 1000 : 250);
    cluster.submit_job(make_job(is_same_user ? "ada" : "bob", 0.2, 10));
    ASSERT_TRUE(cluster.run_until_idle(2000));
    EXPECT_EQ(count_starts(huge_id), 0) << is_same_user;
  }
}

TEST_P(HugeJobTest, TwoHugeJobsGetEqualTime) {
  const std::string first_id = start_huge_job(0.9, 3000);
  SimulatedJob second_job = make_job("bob", 0.7, 3000);
  second_job.priority = 5;
  const std::string second_id = cluster.submit_job(second_job);
  cluster.advance_time(1200);
  EXPECT_NEAR(cluster.get_status(first_id).progress, 0.2, 0.04);
  EXPECT_NEAR(cluster.get_status(second_id).progress, 0.2, 0.04);
  EXPECT_LE(cluster.count_events("attempt_suspended"), 21);
}

TEST_P(HugeJobTest, AHugeJobAdvancesAmidAStreamOfMediumJobs) {
  const std::string huge_id = start_huge_job(0.9, 3000);
  std::array<std::string, 3> job_ids;
  size_t submitted_count = 0;
  const auto submit_next_jobs = [&] {
    for (size_t index = 0; index < job_ids.size(); ++index) {
      if (!job_ids[index].empty() && is_active(cluster.get_status(job_ids[index]).state)) continue;
      job_ids[index] = cluster.submit_job(make_job("user" + std::to_string(index), 0.2, 10));
      ++submitted_count;
    }
    return false;
  };
  cluster.run_until(submit_next_jobs, 1000);
  EXPECT_GT(cluster.get_status(huge_id).progress, 0.45 * 1000 / 3000);
  EXPECT_GT(submitted_count, 20);
}

INSTANTIATE_TEST_SUITE_P(Clusters, HugeJobTest, testing::Combine(testing::Values(1, 3), testing::Values(1, 4)));

}  // namespace
}  // namespace paulimesh
