#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

constexpr uint64_t kMemoryBytes = 10'000'000'000;

SimulatedJob make_wide_job(const std::string& user, double thread_seconds, int32_t priority = 0) {
  return {.user = user,
          .term_count = 50'000'000,
          .thread_seconds = thread_seconds,
          .step_count = 200,
          .priority = priority};
}

SimulatedJob make_serial_job(const std::string& user, double thread_seconds, int32_t priority = 0) {
  return {.user = user, .thread_seconds = thread_seconds, .step_count = 10, .priority = priority};
}

// One job, submitted last, needs a whole worker for as long as the cluster needs for everything.
double measure_batch_over_bound(double critical_thread_fraction) {
  SimulatedCluster cluster(8, 4, kMemoryBytes, {.critical_thread_fraction = critical_thread_fraction});
  for (int index = 0; index < 280; ++index) cluster.submit_job(make_serial_job(fmt::format("user{}", index % 20), 10));
  SimulatedJob job = make_wide_job("user0", 400);
  job.settings.worker_count = 1;
  cluster.submit_job(job);
  const double start_time = cluster.state.now;
  EXPECT_TRUE(cluster.run_until_idle());
  return (cluster.state.now - start_time) / 100;
}

TEST(FairShareTest, GivesACriticalRunAWholeWorkerEarly) {
  EXPECT_LT(measure_batch_over_bound(0.5), 1.2);
  EXPECT_GT(measure_batch_over_bound(0), 1.4);
}

TEST(FairShareTest, CriticalRunsLeaveHalfOfTheThreadsToFairShare) {
  SimulatedCluster cluster(8, 4, kMemoryBytes);
  for (int index = 0; index < 7; ++index) cluster.submit_job(make_wide_job("ada", 4000));
  SimulatedJob sweep = make_serial_job("bob", 10);
  sweep.settings.run_count = 500;
  const std::string sweep_id = cluster.submit_job(sweep);
  cluster.advance_time(200);
  EXPECT_NEAR(cluster.get_status(sweep_id).progress * 5000 / 200, 16, 3);
}

TEST(FairShareTest, SpreadsARunThatOneWorkerWouldFinishLateOntoBusyWorkers) {
  SimulatedCluster cluster(16, 2, kMemoryBytes);
  SimulatedJob sweep = make_serial_job("bob", 10);
  sweep.settings.run_count = 1500;
  const std::string sweep_id = cluster.submit_job(sweep);
  const std::string job_id = cluster.submit_job(make_wide_job("ada", 5000));
  cluster.advance_time(100);
  EXPECT_LT(cluster.get_status(sweep_id).progress, 0.5);
  EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(testing::Ge(3)));
}

TEST(FairShareTest, SuspendsAUsersRunsForTheirJobOfHigherPriority) {
  SimulatedCluster cluster(1, 4, kMemoryBytes);
  std::vector<std::string> job_ids;
  job_ids.reserve(4);
  for (int index = 0; index < 4; ++index) job_ids.push_back(cluster.submit_job(make_serial_job("ada", 200)));
  cluster.advance_time(10);
  const std::string urgent_id = cluster.submit_job(make_wide_job("ada", 200, 1));
  cluster.advance_time(15);
  EXPECT_EQ(cluster.get_status(urgent_id).thread_count, 4);
  for (const std::string& job_id : job_ids) EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("suspended"));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 4);
}

TEST(FairShareTest, SuspendsRunsOfAnotherUserUpToAFairShareWhateverThePriority) {
  for (const int32_t priority : {0, 1'000'000}) {
    SimulatedCluster cluster(1, 8, kMemoryBytes);
    for (int index = 0; index < 8; ++index) cluster.submit_job(make_serial_job("ada", 2000));
    cluster.advance_time(10);
    const std::string job_id = cluster.submit_job(make_wide_job("bob", 4000, priority));
    cluster.advance_time(300);
    EXPECT_NEAR(cluster.get_status(job_id).thread_count, 4, 1) << priority;
    EXPECT_LE(cluster.count_events("attempt_suspended"), 8) << priority;
  }
}

TEST(FairShareTest, AHigherPriorityTakesMemoryOnlyFromAUserWithMoreUsage) {
  for (const bool has_more_usage : {false, true}) {
    SimulatedCluster cluster(1, 4, kMemoryBytes);
    cluster.state.cluster.recent_thread_counts["bob"] = has_more_usage ? 100 : 0;
    SimulatedJob job = make_wide_job("ada", 400);
    job.term_count = 180'000'000;
    const std::string first_id = cluster.submit_job(job);
    cluster.advance_time(10);
    job.user = "bob";
    job.priority = 1;
    const std::string second_id = cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_EQ(cluster.get_status(first_id).finished_at < cluster.get_status(second_id).finished_at, has_more_usage);
  }
}

TEST(FairShareTest, AHigherPrioritySuspendsAYoungRunInsteadOfDiscardingIt) {
  SimulatedCluster cluster(1, 4, kMemoryBytes);
  SimulatedJob job = make_wide_job("ada", 400);
  job.term_count = 180'000'000;
  ASSERT_TRUE(cluster.run_until_state(cluster.submit_job(job), JobState::kRunning, 10));
  cluster.advance_time(1);
  job.priority = 1;
  cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_events("attempt_discarded"), 0);
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 1);
}

TEST(FairShareTest, StartsATinyJobAtOnceWhileOtherNewUsersQueue) {
  SimulatedCluster cluster(1, 4, kMemoryBytes);
  cluster.submit_job(make_serial_job("heavy", 100));
  cluster.advance_time(30);
  for (int index = 0; index < 40; ++index) cluster.submit_job(make_serial_job(fmt::format("user{}", index), 2));
  cluster.advance_time(1);
  const std::string job_id = cluster.submit_job({.user = "light", .thread_seconds = 0.05, .step_count = 1});
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 3));
}

TEST(FairShareTest, ATinyJobNeedsNoPilotWhileMoreUsersThanThreadsWait) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  cluster.costs.completes_steps = true;
  for (int index = 0; index < 80; ++index) {
    SimulatedJob job = make_serial_job(fmt::format("user{}", index % 40), 100);
    job.pilot_seconds = 4;
    cluster.submit_job(job);
  }
  cluster.advance_time(3);
  for (int index = 0; index < 30; ++index) {
    const std::string job_id =
        cluster.submit_job({.user = "light", .thread_seconds = 0.01, .step_count = 1, .pilot_seconds = 4});
    ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1)) << index;
    cluster.advance_time(0.5);
    EXPECT_LE(cluster.state.attempts.size(), 16);
  }
}

TEST(FairShareTest, ATinyJobThatHasWaitedForANewLeaderNeedsNoPilot) {
  SimulatedCluster cluster(2, 1, kMemoryBytes);
  cluster.kill_worker("w1");  // The adoption waits for it.
  cluster.replace_leader();
  const std::string job_id = cluster.submit_job({.thread_seconds = 0.01, .step_count = 1, .pilot_seconds = 4});
  const double start_time = cluster.state.now;
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.state.adoption_deadline; }));
  ASSERT_GT(cluster.state.now, start_time + 1);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 0.45));
}

TEST(FairShareTest, KeepsUsageAcrossAChangeOfLeader) {
  SimulatedCluster cluster(1, 1, kMemoryBytes);
  cluster.submit_job(make_serial_job("ada", 60));
  ASSERT_TRUE(cluster.run_until_idle());
  cluster.replace_leader();
  cluster.submit_job(make_serial_job("ada", 10));
  const std::string job_id = cluster.submit_job(make_serial_job("bob", 10));
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.state.attempts.empty(); }));
  EXPECT_EQ(cluster.state.attempts.begin()->second.plan->job_id, job_id);
}

TEST(FairShareTest, EstimatesTheEndsOfQueuedJobs) {
  SimulatedCluster cluster(2, 2, kMemoryBytes);
  std::vector<std::string> job_ids;
  job_ids.reserve(60);
  for (int index = 0; index < 60; ++index)
    job_ids.push_back(cluster.submit_job(make_serial_job(index < 40 ? "ada" : "bob", 20)));
  cluster.advance_time(5);
  std::map<std::string, double> estimated_ends;
  for (const std::string& job_id : job_ids)
    estimated_ends[job_id] = cluster.get_status(job_id).estimated_end_at.value();
  EXPECT_EQ(cluster.get_status(job_ids[30]).state, JobState::kQueued);
  ASSERT_TRUE(cluster.run_until_idle());
  for (const auto& [job_id, estimated_end] : estimated_ends) {
    EXPECT_NEAR(estimated_end, cluster.get_status(job_id).finished_at.value(), 30) << job_id;
  }
}

}  // namespace
}  // namespace paulimesh
