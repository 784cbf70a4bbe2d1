#include <gmock/gmock.h>

#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// One worker, whose disk rejects the final write of a long run that has reserved most of its memory.
class RejectedWriteTest : public testing::TestWithParam<SchedulingPolicy> {
 protected:
  static constexpr uint64_t kWorkerBytes = 25'000'000'000;

  std::string submit_large_job(bool keep_operator) {
    SimulatedJob job{.term_count = kWorkerBytes / 2 / kSimulatedBytesPerTerm, .thread_seconds = 100};
    job.settings.keep_operator = keep_operator;
    return cluster.submit_job(job);
  }

  // The simulated workers do not report this obstacle, so it lasts until the next heartbeat.
  void reject_final_writes() {
    for (auto& [attempt_id, attempt] : cluster.state.attempts) {
      AttemptReport& report = attempt.members.front().report.value();
      report.obstacle = StallCause::kFinalWrite;
      report.reserved_memory_bytes = kWorkerBytes;
      cluster.state.active_jobs.at(attempt.plan->job_id).runs.at(0).recovery.blocked_since = cluster.state.now - 60;
    }
    for (int pass = 0; pass < 3; ++pass) update_cluster(cluster.state);
  }

  [[nodiscard]] std::vector<std::string> list_started_jobs() const {
    std::vector<std::string> job_ids;
    job_ids.reserve(cluster.state.attempts.size());
    for (const auto& [attempt_id, attempt] : cluster.state.attempts) job_ids.push_back(attempt.plan->job_id);
    return job_ids;
  }

  SimulatedCluster cluster{1, 1, kWorkerBytes, {.policy = GetParam()}};
};

TEST_P(RejectedWriteTest, AJobWithoutKeepOperatorReplacesThePausedRunOnce) {
  const std::string paused_id = submit_large_job(false);
  cluster.advance_time(30);
  const std::string keeping_id = submit_large_job(true);
  const std::string later_id = submit_large_job(false);
  cluster.advance_time(10);
  ASSERT_THAT(list_started_jobs(), testing::ElementsAre(paused_id));
  reject_final_writes();
  ASSERT_THAT(list_started_jobs(), testing::ElementsAre(later_id));
  cluster.advance_time(30);
  reject_final_writes();
  EXPECT_THAT(list_started_jobs(), testing::ElementsAre(later_id));
  for (const std::string& job_id : {later_id, paused_id, keeping_id})
    EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1000));
}

TEST_P(RejectedWriteTest, AJobWithKeepOperatorDiscardsNoPausedRun) {
  const std::string paused_id = submit_large_job(true);
  cluster.advance_time(30);
  submit_large_job(true);
  cluster.advance_time(10);
  reject_final_writes();
  EXPECT_THAT(list_started_jobs(), testing::ElementsAre(paused_id));
  EXPECT_EQ(cluster.get_status(paused_id).state, JobState::kPaused);
}

INSTANTIATE_TEST_SUITE_P(Policies, RejectedWriteTest,
                         testing::Values(SchedulingPolicy::kFairShare, SchedulingPolicy::kFirstInFirstOut));

struct OverlappingLoad {
  uint32_t worker_count = 1;
  double memory_fraction = 0;  // Of a worker, for each run.
  double thread_seconds = 0;
  uint32_t run_count = 1;
  int32_t priority = 0;
};

// Three users each submit their next job when their last has ended, and another user's job needs all memory.
class BlockedRunTest : public testing::TestWithParam<OverlappingLoad> {
 protected:
  static constexpr uint64_t kWorkerBytes = 25'000'000'000;

  static uint64_t count_terms(double memory_fraction) {
    return static_cast<uint64_t>(memory_fraction * kWorkerBytes / kSimulatedBytesPerTerm);
  }

  void submit_next_jobs() {
    for (size_t index = 0; index < job_ids.size(); ++index) {
      if (!job_ids[index].empty() && is_active(cluster.get_status(job_ids[index]).state)) continue;
      SimulatedJob job{.user = "user" + std::to_string(index),
                       .term_count = count_terms(GetParam().memory_fraction),
                       .thread_seconds = GetParam().thread_seconds * std::sqrt(index + 1),
                       .priority = GetParam().priority,
                       .pilot_seconds = 0.5};
      job.settings.run_count = GetParam().run_count;
      job_ids[index] = cluster.submit_job(job);
    }
  }

  SimulatedCluster cluster{GetParam().worker_count, 4, kWorkerBytes};
  std::array<std::string, 3> job_ids;
};

TEST_P(BlockedRunTest, WaitsOnlyForTheRunsThatPrecededItsClaim) {
  cluster.submit_job({.user = "bob", .term_count = count_terms(0.3), .thread_seconds = 30});
  for (int tick_index = 0; tick_index < 100; ++tick_index) {
    submit_next_jobs();
    cluster.advance_time(kSimulatedTickSeconds);
  }
  const std::string large_id =
      cluster.submit_job({.term_count = count_terms(0.75 * GetParam().worker_count), .thread_seconds = 5});
  const auto has_succeeded = [&] {
    submit_next_jobs();
    return cluster.get_status(large_id).state == JobState::kSucceeded;
  };
  EXPECT_TRUE(cluster.run_until(has_succeeded, 2 * GetParam().thread_seconds + 40));
  ASSERT_TRUE(cluster.run_until_idle(10'000));
  for (const std::string& job_id : job_ids) EXPECT_EQ(cluster.get_status(job_id).state, JobState::kSucceeded);
}

INSTANTIATE_TEST_SUITE_P(
    Loads, BlockedRunTest,
    testing::Values(OverlappingLoad{.memory_fraction = 0.15, .thread_seconds = 15},
                    OverlappingLoad{.memory_fraction = 0.15, .thread_seconds = 100},
                    OverlappingLoad{.memory_fraction = 0.15, .thread_seconds = 15, .priority = 1},
                    OverlappingLoad{.memory_fraction = 0.15, .thread_seconds = 3, .priority = -1},
                    OverlappingLoad{.memory_fraction = 1e-5, .thread_seconds = 3},
                    OverlappingLoad{.memory_fraction = 1e-5, .thread_seconds = 100},
                    OverlappingLoad{.memory_fraction = 1e-5, .thread_seconds = 15, .run_count = 30},
                    OverlappingLoad{.worker_count = 3, .memory_fraction = 0.4, .thread_seconds = 100}));

// One worker, whose memory holds one large run at a time.
class LargeBatchTest : public testing::Test {
 protected:
  static constexpr uint64_t kWorkerBytes = 25'000'000'000;

  static SimulatedJob make_job(const std::string& user, double memory_fraction, double forecast_factor = 1) {
    return {.user = user,
            .term_count = static_cast<uint64_t>(memory_fraction * kWorkerBytes / kSimulatedBytesPerTerm),
            .thread_seconds = 100,
            .forecast_factor = forecast_factor,
            .pilot_seconds = 0.5};
  }

  void submit_batch(size_t job_count, const SimulatedJob& job) {
    for (size_t index = 0; index < job_count; ++index) batch_ids.push_back(cluster.submit_job(job));
  }

  std::string submit_small_job() {
    SimulatedJob job = make_job("bob", 1e-5);
    job.thread_seconds = 5000;
    job.step_count = 2000;
    return cluster.submit_job(job);
  }

  [[nodiscard]] size_t count_batch_successes() const {
    return std::ranges::count_if(
        batch_ids, [&](const std::string& job_id) { return cluster.get_status(job_id).state == JobState::kSucceeded; });
  }

  bool run_until_batch_succeeds() {
    return cluster.run_until([&] { return count_batch_successes() == batch_ids.size(); }, 100.0 * batch_ids.size());
  }

  SimulatedCluster cluster{1, 4, kWorkerBytes};
  std::vector<std::string> batch_ids;
};

// The parameters are the fraction of the worker's memory that a large run needs, and its forecast_factor.
class OutgrownForecastTest : public LargeBatchTest, public testing::WithParamInterface<std::tuple<double, double>> {
 protected:
  static SimulatedJob make_large_job() { return make_job("ada", std::get<0>(GetParam()), std::get<1>(GetParam())); }
};

TEST_P(OutgrownForecastTest, ALaterSmallJobStopsNoLargeRun) {
  cluster.advance_time(10);
  submit_batch(4, make_large_job());
  cluster.advance_time(3);
  const std::string small_id = submit_small_job();
  EXPECT_TRUE(run_until_batch_succeeds());
  EXPECT_TRUE(cluster.run_until_state(small_id, JobState::kSucceeded, 10'000));
}

TEST_P(OutgrownForecastTest, ALaterMediumJobDoesNotDelayTheFirstRun) {
  cluster.advance_time(10);
  submit_batch(1, make_large_job());
  cluster.advance_time(1);
  // With over four times the work of the large job, it would go first as a critical run.
  SimulatedJob medium_job = make_job("bob", 0.2);
  medium_job.thread_seconds = 180;
  const std::string medium_id = cluster.submit_job(medium_job);
  EXPECT_TRUE(run_until_batch_succeeds());
  EXPECT_TRUE(is_active(cluster.get_status(medium_id).state));
  EXPECT_TRUE(cluster.run_until_state(medium_id, JobState::kSucceeded, 10'000));
}

TEST_P(OutgrownForecastTest, ANewLeaderEvictsALaterSmallJob) {
  submit_batch(4, make_large_job());
  cluster.advance_time(3);
  const std::string small_id = submit_small_job();
  cluster.advance_time(10);
  cluster.replace_leader();
  EXPECT_TRUE(run_until_batch_succeeds());
  EXPECT_TRUE(cluster.run_until_state(small_id, JobState::kSucceeded, 10'000));
}

INSTANTIATE_TEST_SUITE_P(Sizes, OutgrownForecastTest,
                         testing::Combine(testing::Values(0.8, 0.95, 0.9995), testing::Values(0.5, 1.0, 1.5)));

TEST_F(LargeBatchTest, UsersWithBlockedRunsTakeTurns) {
  submit_batch(12, make_job("ada", 0.75));
  cluster.advance_time(10);
  ASSERT_EQ(count_batch_successes(), 0);
  const std::array job_ids{cluster.submit_job(make_job("bob", 0.3)), cluster.submit_job(make_job("bob", 0.7))};
  ASSERT_TRUE(cluster.run_until_state(job_ids[0], JobState::kSucceeded));
  EXPECT_LE(count_batch_successes(), 2);
  ASSERT_TRUE(cluster.run_until_state(job_ids[1], JobState::kSucceeded));
  EXPECT_EQ(count_batch_successes(), 3);
  EXPECT_TRUE(run_until_batch_succeeds());
}

}  // namespace
}  // namespace paulimesh
