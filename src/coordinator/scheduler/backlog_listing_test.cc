#include "coordinator/scheduler/backlog_listing.h"

#include <gmock/gmock.h>

#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// Two workers of four threads, and more waiting jobs than a pass lists.
class BacklogTest : public testing::Test {
 protected:
  static constexpr size_t kUserCount = 40;
  static constexpr size_t kRunCount = 12;
  static constexpr size_t kJobCount = kMaxFullyListedJobCount + 2 * kUserCount;

  // All of the sweeps together take `seconds`.
  void submit_sweeps(size_t job_count, double seconds, size_t user_count = kUserCount) {
    for (size_t index = 0; index < job_count; ++index) {
      SimulatedJob job{.user = "user" + std::to_string(index % user_count),
                       .thread_seconds = 8 * seconds / static_cast<double>(job_count * kRunCount),
                       .step_count = 2};
      job.settings.run_count = kRunCount;
      job_ids.push_back(cluster.submit_job(job));
    }
  }

  [[nodiscard]] bool is_listed(const std::string& job_id) const { return cluster.state.listed_jobs.contains(job_id); }

  SimulatedCluster cluster{2, 4, 10'000'000'000};
  std::vector<std::string> job_ids;
};

TEST_F(BacklogTest, APassVisitsOnlyTheFrontAndASmallJobStartsAtOnce) {
  submit_sweeps(4000, 1e6);
  for (const bool has_new_leader : {false, true}) {
    if (has_new_leader) cluster.replace_leader();
    cluster.advance_time(2);
    EXPECT_LE(cluster.state.listed_jobs.size(), 7 * kUserCount);
    EXPECT_EQ(cluster.state.active_job_counts.at("user0"), 100);
    const std::string job_id = cluster.submit_job({.user = "light", .thread_seconds = 0.02, .step_count = 1});
    EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1));
    EXPECT_EQ(cluster.state.active_job_counts.at("light"), 0);
  }
}

TEST_F(BacklogTest, UnlistedJobsGetEstimatesAndPauseReasons) {
  constexpr double kSeconds = 1e5;
  submit_sweeps(kJobCount, kSeconds);
  cluster.advance_time(15);
  ASSERT_FALSE(is_listed(job_ids.back()));
  EXPECT_NEAR(cluster.get_status(job_ids.back()).estimated_end_at.value(), kSeconds + cluster.state.now,
              0.1 * kSeconds);
  EXPECT_NEAR(cluster.get_status(job_ids[kJobCount / 2 - 1]).estimated_end_at.value(), kSeconds / 2 + cluster.state.now,
              0.1 * kSeconds);
  for (const char* name : {"w0", "w1"}) cluster.kill_worker(name);
  cluster.advance_time(6);
  EXPECT_THAT(cluster.get_status(job_ids.back()).message, testing::HasSubstr("no worker is available"));
}

TEST_F(BacklogTest, AnUnlistedJobCanBeCancelledOrGetAPriority) {
  submit_sweeps(kJobCount, 1e4);
  cluster.advance_time(15);
  const std::string& cancelled_id = job_ids[kJobCount - 2];
  ASSERT_FALSE(is_listed(cancelled_id) || is_listed(job_ids.back()));
  finish_job(cluster.state, cluster.state.active_jobs.at(cancelled_id), JobState::kCancelled, nullptr);
  change_job_priority(cluster.state, cluster.state.jobs.at(job_ids.back()).record, 1);
  EXPECT_TRUE(cluster.run_until_state(job_ids.back(), JobState::kRunning, 100));
  EXPECT_FALSE(cluster.state.scheduler.jobs.contains(cancelled_id));
}

TEST_F(BacklogTest, ALongRunAtTheEndOfABacklogStartsEarly) {
  submit_sweeps(kJobCount, 2000, 1);
  const std::string job_id = cluster.submit_job({.user = "user0", .thread_seconds = 2000});
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kRunning, 30));
}

TEST(BacklogOrderTest, EveryJobEndsAndStartsInTheOrderOfItsPolicy) {
  for (const SchedulingPolicy policy : {SchedulingPolicy::kFairShare, SchedulingPolicy::kFirstInFirstOut}) {
    SimulatedCluster cluster(1, 1, 10'000'000'000, {.policy = policy});
    std::multimap<int32_t, std::string> expected_order;
    // Only sweeps exceed the front of one user's backlog at this count.
    for (size_t index = 0; index < kMaxFullyListedJobCount + 10; ++index) {
      SimulatedJob job{.thread_seconds = 0.01, .step_count = 1, .priority = index % 50 == 49 ? 1 : 0};
      job.settings.run_count = 2;
      expected_order.emplace(policy == SchedulingPolicy::kFairShare ? -job.priority : 0, cluster.submit_job(job));
    }
    cluster.advance_time(kSimulatedTickSeconds);
    EXPECT_FALSE(cluster.state.scheduler.jobs.contains(expected_order.rbegin()->second));
    ASSERT_TRUE(cluster.run_until_idle());
    std::vector<double> start_times;
    for (const auto& [order, job_id] : expected_order)
      start_times.push_back(cluster.get_status(job_id).started_at.value());
    EXPECT_TRUE(std::ranges::is_sorted(start_times));
    EXPECT_THAT(cluster.state.scheduler.backlogs, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace paulimesh
