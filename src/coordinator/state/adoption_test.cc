#include <functional>

#include <gtest/gtest.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMemoryBytes = 1'000'000'000;
constexpr uint32_t kWorkerCount = 3;
constexpr double kTickSeconds = 0.09;  // Rounded up to one tick of the model.

// Submits a job, and returns its id.
using Scenario = std::function<std::string(SimulatedCluster& cluster)>;

// Replaces the leader after each possible number of ticks. The last orders of the old leader reach all workers, all but
// one, or none, and its last writes are durable or not.
void expect_no_interruption(const Scenario& start_scenario, JobState expected_state) {
  SimulatedCluster reference(kWorkerCount, 1, kMemoryBytes);
  const std::string job_id = start_scenario(reference);
  int tick_count = 0;
  for (; reference.get_status(job_id).state != expected_state; ++tick_count) {
    ASSERT_LT(tick_count, 1000);
    reference.advance_time(kTickSeconds);
  }
  for (int tick_index = 0; tick_index < tick_count; ++tick_index) {
    for (const uint32_t disconnected_mask : {0U, 1U, 2U, 4U, 7U}) {
      for (const bool has_quorum : {true, false}) {
        SCOPED_TRACE(testing::Message() << "tick_index " << tick_index << ", disconnected_mask " << disconnected_mask
                                        << ", has_quorum " << has_quorum);
        SimulatedCluster cluster(kWorkerCount, 1, kMemoryBytes);
        start_scenario(cluster);
        for (int index = 0; index < tick_index; ++index) cluster.advance_time(kTickSeconds);
        uint32_t mask = disconnected_mask;
        for (auto& [name, worker] : cluster.workers) worker.receives_orders = (std::exchange(mask, mask >> 1) & 1) == 0;
        cluster.has_quorum = has_quorum || tick_index == 0;  // The first tick stores the submission.
        cluster.advance_time(kTickSeconds);
        for (auto& [name, worker] : cluster.workers) worker.receives_orders = true;
        cluster.has_quorum = true;
        cluster.replace_leader();
        ASSERT_TRUE(cluster.run_until_state(job_id, expected_state, 100));
        ASSERT_EQ(cluster.get_status(job_id).recovery_count, 0);
        ASSERT_EQ(cluster.computed_step_count, reference.computed_step_count);
      }
    }
  }
}

TEST(AdoptionTest, SweepRepeatsNoRun) {
  SimulatedJob job{.thread_seconds = 0.2, .step_count = 2};
  job.settings.run_count = 12;
  expect_no_interruption([&](SimulatedCluster& cluster) { return cluster.submit_job(job); }, JobState::kSucceeded);
}

TEST(AdoptionTest, SpreadJobKeepsItsFinalOperator) {
  SimulatedJob job{.step_count = 5};
  job.settings.worker_count = kWorkerCount;
  job.settings.keep_operator = true;
  expect_no_interruption([&](SimulatedCluster& cluster) { return cluster.submit_job(job); }, JobState::kSucceeded);
}

TEST(AdoptionTest, GrowingJobCompletesItsResizes) {
  const SimulatedJob job{.term_count = 2 * kMemoryBytes / kSimulatedBytesPerTerm, .forecast_factor = 0};
  expect_no_interruption([&](SimulatedCluster& cluster) { return cluster.submit_job(job); }, JobState::kSucceeded);
}

TEST(AdoptionTest, DrainedJobCompletesItsMove) {
  SimulatedJob job;
  job.settings.worker_count = 2;
  const auto start_scenario = [&](SimulatedCluster& cluster) {
    std::string job_id = cluster.submit_job(job);
    cluster.advance_time(0.5);
    set_worker_draining(cluster.state, cluster.get_status(job_id).workers.front(), true);
    return job_id;
  };
  expect_no_interruption(start_scenario, JobState::kSucceeded);
}

TEST(AdoptionTest, RefusedStepIsReplayedOnce) {
  SimulatedJob job{.term_count = 20'000, .step_count = 10};
  job.settings.partition_capacity = 10'000;
  job.settings.worker_count = 2;
  expect_no_interruption([&](SimulatedCluster& cluster) { return cluster.submit_job(job); }, JobState::kRefused);
}

TEST(AdoptionTest, AnAttemptThatEndedBeforeItsResizeIsNotOrderedOnItsJoiningMembers) {
  SimulatedCluster cluster(kWorkerCount, 1, kMemoryBytes);
  cluster.costs.completes_steps = true;
  SimulatedJob job{.term_count = 20'000, .thread_seconds = 20, .step_count = 4};
  job.settings.partition_capacity = 7500;
  job.settings.worker_count = 1;
  const std::string job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until(
      [&] { return !cluster.state.attempts.empty() && is_steady(cluster.state.attempts.begin()->second); }));
  ActiveAttempt& attempt = cluster.state.attempts.begin()->second;
  const uint64_t attempt_id = attempt.plan->attempt_id;
  const std::string member_name = attempt.members.front().worker->get_name();
  Placement placement;
  for (auto& [name, worker] : cluster.state.workers) {
    placement.push_back({&worker, 1, kMemoryBytes / 2});
    cluster.workers.at(name).receives_orders = name == member_name;
  }
  resize_attempt(cluster.state, attempt, placement, "test", nlohmann::json::object());
  SimulatedWorker& member = cluster.workers.at(member_name);
  ASSERT_TRUE(cluster.run_until([&] { return has_ended(member.reports.at(attempt_id).phase); }));
  ASSERT_EQ(member.orders.at(0).plan.members.size(), kWorkerCount);
  ASSERT_LT(member.reports.at(attempt_id).epoch, member.orders.at(0).plan.epoch);
  for (auto& [name, worker] : cluster.workers) worker.receives_orders = true;
  cluster.replace_leader();
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.state.adoption_deadline; }));
  EXPECT_FALSE(cluster.state.attempts.contains(attempt_id));
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kRefused));
  EXPECT_EQ(cluster.get_status(job_id).recovery_count, 0);
}

TEST(AdoptionTest, CountsARecoveryIfTheJobsWorkerRestarted) {
  SimulatedCluster cluster(kWorkerCount, 1, kMemoryBytes);
  const std::string job_id = cluster.submit_job({});
  cluster.advance_time(1);
  const std::string name = cluster.get_status(job_id).workers.front();
  cluster.kill_worker(name);
  cluster.restart_worker(name);
  cluster.replace_leader();
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.get_status(job_id).recovery_count, 1);
}

TEST(AdoptionTest, WorkersKeepFinalReportsOnlyUntilTheOutcomeIsDurable) {
  SimulatedCluster cluster(1, 1, kMemoryBytes);
  const auto count_reports = [&] {
    Heartbeat heartbeat;
    heartbeat.registration.emplace();
    cluster.workers.at("w0").ended_attempts.fill_heartbeat(heartbeat);
    return heartbeat.registration->ended_attempts.size();
  };
  SimulatedJob job;
  job.settings.run_count = 4;
  ActiveJob& active_job = cluster.state.active_jobs.at(cluster.submit_job(job));
  ASSERT_TRUE(cluster.run_until([&] { return active_job.outcomes.size() == 3; }));
  cluster.has_quorum = false;
  UnsavedRuns saved_runs = select_batch_runs(active_job);
  saved_runs.erase(2);
  add_outcome_batch(cluster.state, active_job, {}, saved_runs);
  cluster.advance_time(0.3);
  EXPECT_EQ(count_reports(), 3);
  cluster.has_quorum = true;
  cluster.advance_time(0.3);
  EXPECT_EQ(count_reports(), 1);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_reports(), 0);
}

TEST(SupersededLayerTest, ANewLeaderDeletesWhatItsPredecessorHadNoTimeFor) {
  SimulatedCluster cluster(2, 1, 1'000'000'000);
  SimulatedJob job{.thread_seconds = 1000, .step_count = 1000};
  job.settings.worker_count = 2;
  cluster.submit_job(job);
  const auto wait_for_commits = [&](size_t count) {
    return cluster.run_until([&] { return cluster.count_events("checkpoint_committed") == count; });
  };
  ASSERT_TRUE(wait_for_commits(1));
  const size_t layer_file_count = cluster.count_files();
  ASSERT_TRUE(wait_for_commits(2));
  ASSERT_EQ(cluster.count_files(), 2 * layer_file_count);
  cluster.replace_leader();
  ASSERT_TRUE(wait_for_commits(4));
  cluster.advance_time(1);
  EXPECT_EQ(cluster.count_files(), layer_file_count);
}

}  // namespace
}  // namespace paulimesh
