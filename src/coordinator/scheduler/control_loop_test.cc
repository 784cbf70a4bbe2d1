#include <cmath>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

constexpr uint64_t kMemoryBytes = 10'000'000'000;
constexpr uint64_t kTermsPerWorker = kMemoryBytes / kSimulatedBytesPerTerm;

SimulatedJob make_large_job(const std::string& user, double thread_seconds = 1e4) {
  return {.user = user, .term_count = 100'000'000, .thread_seconds = thread_seconds, .step_count = 50};
}

TEST(SchedulerTest, DividesThreadsBetweenUsersAndNotJobs) {
  SimulatedCluster cluster(1, 16, 10 * kMemoryBytes);
  std::vector<std::string> job_ids;
  for (const char* user : {"ada", "ada", "ada", "ada", "bob"})
    job_ids.push_back(cluster.submit_job(make_large_job(user)));
  cluster.advance_time(200);
  EXPECT_NEAR(cluster.get_status(job_ids.back()).thread_count, 8, 1);
}

TEST(SchedulerTest, KeepsEachAttemptOnWorkersOfOneSourceDigest) {
  SimulatedCluster cluster(4, 4, 10 * kMemoryBytes);
  size_t index = 0;
  for (auto& [name, worker] : cluster.workers) {
    cluster.kill_worker(name);
    worker.identity.source_digest = index++ % 2 == 0 ? "old" : "new";
    cluster.restart_worker(name);
  }
  cluster.advance_time(1);
  SimulatedJob fixed_job{.user = "bob"};
  fixed_job.settings.worker_count = 2;
  const std::vector job_ids{cluster.submit_job(fixed_job), cluster.submit_job(make_large_job("ada", 1000))};
  size_t max_member_count = 0;
  EXPECT_TRUE(cluster.run_until([&] {
    for (const auto& [attempt_id, attempt] : cluster.state.attempts) {
      std::set<std::string> digests;
      for (const MemberState& member : attempt.members) digests.insert(member.worker->get_identity().source_digest);
      EXPECT_THAT(digests, SizeIs(1));
      max_member_count = std::max(max_member_count, attempt.members.size());
    }
    return std::ranges::all_of(job_ids,
                               [&](const auto& id) { return cluster.get_status(id).state == JobState::kSucceeded; });
  }));
  EXPECT_EQ(max_member_count, 2);
}

TEST(SchedulerTest, StartsAUsersJobsByPriority) {
  SimulatedCluster cluster(1, 1, kMemoryBytes);
  const std::string low_id = cluster.submit_job({});
  const std::string high_id = cluster.submit_job({.priority = 1});
  cluster.advance_time(0.5);
  EXPECT_EQ(cluster.get_status(high_id).state, JobState::kRunning);
  EXPECT_THAT(cluster.get_status(low_id).message, HasSubstr("waiting for a free thread"));
}

TEST(SchedulerTest, LightUsersStartWithinFiveSecondsOnAFullCluster) {
  SimulatedCluster cluster(2, 2, kMemoryBytes);
  for (int index = 0; index < 30; ++index) {
    cluster.submit_job({.user = fmt::format("heavy{}", index % 10), .thread_seconds = 1000, .step_count = 1000});
  }
  cluster.advance_time(60);
  for (int index = 0; index < 10; ++index) {
    const std::string job_id = cluster.submit_job({.user = fmt::format("light{}", index), .thread_seconds = 0.5});
    EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kRunning, 5)) << index;
    cluster.advance_time(4);
  }
}

TEST(SchedulerTest, SpreadsOntoIdleAndJoiningWorkersWithoutRestart) {
  SimulatedCluster cluster(2, 4, kMemoryBytes);
  const std::string job_id = cluster.submit_job(make_large_job("ada"));
  cluster.advance_time(30);
  EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(2));
  cluster.add_worker("w2", 4, kMemoryBytes);
  cluster.advance_time(30);
  EXPECT_EQ(cluster.get_status(job_id).thread_count, 12);
  EXPECT_EQ(cluster.count_events("attempt_started"), 1);
}

TEST(SchedulerTest, KeepsASmallOperatorOnOneWorker) {
  SimulatedCluster cluster(4, 4, kMemoryBytes);
  cluster.submit_job({.term_count = 100'000, .thread_seconds = 100});
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_events("attempt_resized"), 0);
}

TEST(SchedulerTest, EvictsAReportedStraggler) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  SimulatedJob job = make_large_job("ada");
  job.settings.worker_count = 4;
  const std::string job_id = cluster.submit_job(job);
  cluster.advance_time(5);
  cluster.workers.at("w0").reports.begin()->second.straggler = "w2";
  cluster.advance_time(30);
  EXPECT_THAT(cluster.get_status(job_id).workers, ElementsAre("w0", "w1", "w3"));
}

TEST(SchedulerTest, GrowingJobsNeitherDeadlockNorRunOutOfMemory) {
  for (const double forecast_factor : {0.0, 1.0}) {
    SimulatedCluster cluster(4, 4, kMemoryBytes);
    for (int index = 0; index < 6; ++index) {
      cluster.submit_job({.user = fmt::format("user{}", index),
                          .term_count = 3 * kTermsPerWorker,
                          .thread_seconds = 500,
                          .forecast_factor = forecast_factor});
    }
    ASSERT_TRUE(cluster.run_until_idle(1.5 * 6 * 500 / 16));
    for (const auto& [job_id, job] : cluster.state.jobs) EXPECT_EQ(job.record.state, JobState::kSucceeded);
    EXPECT_EQ(cluster.count_events("attempt_suspended") > 0, forecast_factor == 0);
    EXPECT_EQ(cluster.count_events("capacity_exceeded"), 0);
  }
}

TEST(SchedulerTest, AStreamOfSmallJobsDoesNotStarveALargeOne) {
  SimulatedCluster cluster(2, 2, kMemoryBytes);
  const std::string job_id = cluster.submit_job({.term_count = kTermsPerWorker * 19 / 10, .thread_seconds = 100});
  EXPECT_TRUE(cluster.run_until(
      [&] {
        if (cluster.state.active_jobs.size() < 10)
          cluster.submit_job({.user = "bob", .term_count = kTermsPerWorker / 4});
        return cluster.get_status(job_id).state == JobState::kSucceeded;
      },
      100));
}

TEST(SchedulerTest, CancellationFreesTheWorkers) {
  SimulatedCluster cluster(2, 2, kMemoryBytes);
  const std::string job_id = cluster.submit_job(make_large_job("ada"));
  cluster.advance_time(60);
  finish_job(cluster.state, cluster.state.active_jobs.at(job_id), JobState::kCancelled, nullptr);
  cluster.advance_time(0.5);
  for (const auto& [name, worker] : cluster.workers) EXPECT_THAT(worker.orders, SizeIs(0));
  EXPECT_EQ(cluster.count_files(), 0);
}

TEST(SchedulerTest, SkipsWorkersOfAnotherArithmeticVersion) {
  SimulatedCluster cluster(0, 1, kMemoryBytes);
  cluster.add_worker("w0", 1, kMemoryBytes);
  cluster.workers.at("w0").identity.arithmetic_version = kArithmeticVersion - 1;
  const std::string job_id = cluster.submit_job({.thread_seconds = 10});
  cluster.advance_time(5);
  EXPECT_THAT(cluster.get_status(job_id).message,
              HasSubstr("arithmetic version " + std::to_string(kArithmeticVersion)));
  cluster.add_worker("w1", 1, kMemoryBytes);
  cluster.advance_time(1);
  EXPECT_THAT(cluster.get_status(job_id).workers, ElementsAre("w1"));
}

TEST(SchedulerTest, FirstInFirstOutRunsOneJobOnTheWholeCluster) {
  SimulatedCluster cluster(3, 2, kMemoryBytes, {.policy = SchedulingPolicy::kFirstInFirstOut});
  const std::string first_id = cluster.submit_job({.thread_seconds = 60});
  const std::string second_id = cluster.submit_job({.user = "bob", .priority = 1});
  cluster.advance_time(3);
  EXPECT_EQ(cluster.get_status(first_id).thread_count, 6);
  EXPECT_THAT(cluster.get_status(second_id).message, HasSubstr("earlier jobs"));
  EXPECT_TRUE(cluster.run_until_idle());
}

TEST(SchedulerTest, FirstInFirstOutResumesAJobWithSeveralCheckpointsFirst) {
  SimulatedCluster cluster(2, 1, kMemoryBytes, {.policy = SchedulingPolicy::kFirstInFirstOut});
  SimulatedJob job{.thread_seconds = 60};
  job.settings.run_count = 2;
  job.settings.keep_operator = true;
  const std::string first_id = cluster.submit_job(job);
  const std::string second_id = cluster.submit_job({.thread_seconds = 10});
  ASSERT_TRUE(cluster.run_until([&] {
    const JobStatus status = cluster.get_status(first_id);
    return status.finished_run_count == 1 && status.saved_layer > 0U;
  }));
  cluster.advance_time(1);
  for (const char* name : {"w0", "w1"}) cluster.kill_worker(name);
  cluster.replace_leader();
  for (const char* name : {"w0", "w1"}) cluster.restart_worker(name);
  ASSERT_TRUE(cluster.run_until_state(second_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.get_status(first_id).state, JobState::kSucceeded);
}

TEST(SchedulerTest, EstimatesTheEndOfASweep) {
  SimulatedCluster cluster(1, 2, kMemoryBytes);
  SimulatedJob job{.thread_seconds = 10};
  job.settings.run_count = 20;
  const std::string job_id = cluster.submit_job(job);
  cluster.advance_time(50);
  const double estimated_end = cluster.get_status(job_id).estimated_end_at.value();
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_NEAR(estimated_end, cluster.state.now, 8);
}

TEST(SchedulerTest, NoPilotRunsBesideARunThatHasAllMemory) {
  SimulatedCluster cluster(1, 1, kMemoryBytes);
  const std::string large_id = cluster.submit_job(
      {.term_count = kMemoryBytes / kSimulatedBytesPerTerm * 99 / 100, .thread_seconds = 100, .step_count = 40});
  ASSERT_TRUE(cluster.run_until([&] {
    return !cluster.state.attempts.empty() && cluster.state.attempts.begin()->second.ignore_memory_estimate;
  }));
  const std::string queued_id = cluster.submit_job({});
  cluster.advance_time(1);
  EXPECT_EQ(cluster.get_status(large_id).state, JobState::kRunning);
  EXPECT_FALSE(cluster.state.scheduler.jobs.at(queued_id).forecast.has_value());
  EXPECT_TRUE(cluster.run_until_state(queued_id, JobState::kSucceeded));
}

TEST(SchedulerTest, HeavyTailedBatchEndsNearTheLowerBound) {
  SimulatedCluster cluster(8, 4, kMemoryBytes);
  std::mt19937_64 generator(7);
  double total_thread_seconds = 0;
  for (int index = 0; index < 300; ++index) {
    const double thread_seconds = index % 30 == 7 ? 500 + generator() % 2000 : 2 + generator() % 20;
    total_thread_seconds += thread_seconds;
    cluster.submit_job({.user = fmt::format("user{}", generator() % (index % 2 == 0 ? 3 : 40)),
                        .term_count = static_cast<uint64_t>(thread_seconds * 1e5),
                        .thread_seconds = thread_seconds});
  }
  const double start_time = cluster.state.now;
  ASSERT_TRUE(cluster.run_until_idle(2000));
  EXPECT_LT((cluster.state.now - start_time) / (total_thread_seconds / 32), 1.2);
}

TEST(SchedulerTest, FinishesEveryJobUnderRandomFaults) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster(4, 2, kMemoryBytes);
    std::mt19937_64 generator(seed);
    for (int index = 0; index < 8; ++index) {
      cluster.submit_job({.user = fmt::format("user{}", index % 3),
                          .term_count = generator() % (3 * kTermsPerWorker),
                          .thread_seconds = 10.0 + generator() % 100});
    }
    for (int index = 0; index < 30; ++index) {
      cluster.advance_time(0.1 * (generator() % 60));
      const std::string name = fmt::format("w{}", generator() % 4);
      if (generator() % 3 == 0) cluster.replace_leader();
      cluster.workers.at(name).is_alive ? cluster.kill_worker(name) : cluster.restart_worker(name);
    }
    for (const auto& [name, worker] : cluster.workers) {
      if (!worker.is_alive) cluster.restart_worker(name);
    }
    ASSERT_TRUE(cluster.run_until_idle()) << "seed " << seed;
    for (const auto& [job_id, job] : cluster.state.jobs)
      EXPECT_EQ(job.record.state, JobState::kSucceeded) << "seed " << seed;
    cluster.advance_time(2);
    EXPECT_EQ(cluster.count_files(), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace paulimesh
