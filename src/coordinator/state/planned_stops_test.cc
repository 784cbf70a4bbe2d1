#include "coordinator/state/planned_stops.h"

#include <gmock/gmock.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

constexpr uint64_t kStoppedJobStepCount = 100;

// Returns the id of a job that has completed some steps and has saved none.
std::string start_unsaved_job(SimulatedCluster& cluster, uint32_t worker_count) {
  SimulatedJob job{.thread_seconds = 200, .step_count = kStoppedJobStepCount, .save_interval_seconds = 1e9};
  job.settings.worker_count = worker_count;
  job.forecast_factor = 0;  // It is never critical, and so does not save early.
  std::string job_id = cluster.submit_job(job);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).layer > 20; }));
  EXPECT_FALSE(cluster.get_status(job_id).saved_layer);
  return job_id;
}

bool stop_workers(SimulatedCluster& cluster, const std::vector<std::string>& names, double timeout_seconds) {
  for (const std::string& name : names) cluster.stop_worker(name);
  const auto is_alive = [&](const std::string& name) { return cluster.workers.at(name).is_alive; };
  return cluster.run_until([&] { return std::ranges::none_of(names, is_alive); }, timeout_seconds);
}

void expect_no_repeated_step(SimulatedCluster& cluster, const std::string& job_id) {
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.computed_step_count, kStoppedJobStepCount);
  EXPECT_EQ(cluster.outcomes.at(job_id).at(0)->result.operator_digest,
            format_simulated_digest(job_id, 0, kStoppedJobStepCount));
}

TEST(PlannedStopTest, ARollingRestartRepeatsNoStepAndExcludesNoWorker) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster(4, 1, 1'000'000'000);
    cluster.generator.seed(seed);
    cluster.message_faults = {.max_delay_seconds = 0.03 * static_cast<double>(seed)};
    const std::string job_id = start_unsaved_job(cluster, 3);
    for (int index = 0; index < 12; ++index) {
      const std::string name = "w" + std::to_string(index % 4);
      ASSERT_TRUE(stop_workers(cluster, {name}, 10)) << "seed " << seed;
      cluster.restart_worker(name);
      cluster.advance_time(2);
    }
    expect_no_repeated_step(cluster, job_id);
    EXPECT_EQ(cluster.count_events("recovery_started") + cluster.count_events("worker_excluded"), 0) << "seed " << seed;
  }
}

TEST(PlannedStopTest, AnIdleWorkerStaysForTheCopiesOfTheLastOne) {
  SimulatedCluster cluster(2, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 1);
  const std::string busy_name = cluster.get_status(job_id).workers.at(0);
  ASSERT_TRUE(stop_workers(cluster, {busy_name == "w0" ? "w1" : "w0"}, 5));
  EXPECT_GT(cluster.get_status(job_id).saved_layer, 20);
}

TEST(PlannedStopTest, AStopOfAllWorkersAndTheLeaderRepeatsNoStep) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 2);
  ASSERT_TRUE(stop_workers(cluster, {"w0", "w1", "w2"}, 5));
  cluster.replace_leader();
  for (const char* name : {"w0", "w1", "w2"}) cluster.restart_worker(name);
  expect_no_repeated_step(cluster, job_id);
}

TEST(PlannedStopTest, AWorkerWaitsForADurableManifest) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 3);
  cluster.has_quorum = false;
  EXPECT_FALSE(stop_workers(cluster, {"w1"}, 5));
  cluster.has_quorum = true;
  ASSERT_TRUE(stop_workers(cluster, {"w1"}, 5));
  EXPECT_GT(cluster.get_status(job_id).saved_layer, 20);
}

TEST(PlannedStopTest, ANewLeaderContinuesAStop) {
  for (int tick_count = 1; tick_count < 10; ++tick_count) {
    SimulatedCluster cluster(3, 1, 1'000'000'000);
    const std::string job_id = start_unsaved_job(cluster, 3);
    stop_workers(cluster, {"w1"}, tick_count * kSimulatedTickSeconds);
    cluster.replace_leader();
    ASSERT_TRUE(stop_workers(cluster, {"w1"}, 5));
    expect_no_repeated_step(cluster, job_id);
  }
}

TEST(PlannedStopTest, ASaveWithoutACopyTargetDoesNotDelayTheStop) {
  SimulatedCluster cluster(2, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 1);
  const std::string busy_name = cluster.get_status(job_id).workers.at(0);
  cluster.workers.at(busy_name == "w0" ? "w1" : "w0").has_disk_error = true;
  EXPECT_TRUE(stop_workers(cluster, {busy_name}, 5));
  EXPECT_THAT(cluster.state.pending_saves.failure, testing::HasSubstr("No space left on device"));
}

TEST(PlannedStopTest, FinishedRunsAreSavedAtOnceAndDelayTheStop) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  SimulatedJob job;
  job.settings.run_count = 1000;
  ActiveJob& active_job = cluster.state.active_jobs.at(cluster.submit_job(job));
  ASSERT_TRUE(cluster.run_until([&] { return !active_job.unsaved_outcomes.empty(); }));
  active_job.outcomes_saved_at = cluster.state.now + 100;
  // The simulation writes no batches.
  EXPECT_FALSE(stop_workers(cluster, {"w0"}, 5));
  EXPECT_TRUE(is_outcome_batch_due(cluster.state, active_job));
  active_job.unsaved_outcomes.clear();
  EXPECT_TRUE(stop_workers(cluster, {"w0"}, 1));
}

TEST(PlannedStopTest, ASaveFailsIfItsCheckpointIsAbandoned) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 1);
  const std::string member_name = cluster.get_status(job_id).workers.at(0);
  const ActiveRun& run = cluster.state.active_jobs.at(job_id).runs.at(0);
  cluster.workers.at(member_name).sends_files = false;
  save_all_runs(cluster.state, "request");
  ASSERT_TRUE(cluster.run_until([&] { return run.attempt_id == 0 && run.pending_checkpoint; }, 5));
  cluster.kill_worker(member_name);
  cluster.restart_worker(member_name);
  cluster.workers.at(member_name).files.clear();
  ASSERT_TRUE(cluster.run_until([&] { return has_completed_saves(cluster.state); }, 30));
  ASSERT_EQ(cluster.count_events("checkpoint_abandoned"), 1);
  EXPECT_FALSE(cluster.get_status(job_id).saved_layer);
  EXPECT_THAT(cluster.state.pending_saves.failure, testing::HasSubstr("was abandoned"));
}

TEST(PlannedStopTest, ASaveReplacesALostCheckpointOfTheSameStep) {
  constexpr uint64_t kStepCount = 3;
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  SimulatedJob job{.thread_seconds = 300, .step_count = kStepCount, .save_interval_seconds = 1e9};
  job.settings.worker_count = 1;
  job.forecast_factor = 0;
  const std::string job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).layer == 1; }));
  for (const char* request_id : {"first", "second"}) {
    // The second time, the running attempt has restored the files that this deletes.
    for (auto& [name, worker] : cluster.workers) {
      for (const std::string& file_name : std::exchange(worker.files, {})) worker.file_changes[file_name] = false;
    }
    cluster.advance_time(1);
    save_all_runs(cluster.state, request_id);
    ASSERT_TRUE(cluster.run_until([&] { return has_completed_saves(cluster.state); }, 5));
    EXPECT_EQ(cluster.state.pending_saves.failure, "");
    ASSERT_EQ(cluster.get_status(job_id).saved_layer, 1);
    EXPECT_EQ(describe_missing_files(cluster.state, *find_checkpoint(cluster.state, job_id, 0)), "");
    cluster.advance_time(5);
  }
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.computed_step_count, kStepCount);
}

TEST(PlannedStopTest, ARepeatedRequestSavesOnce) {
  SimulatedCluster cluster(3, 1, 1'000'000'000);
  const std::string job_id = start_unsaved_job(cluster, 2);
  for (int index = 0; index < 2; ++index) {
    save_all_runs(cluster.state, "request");
    ASSERT_TRUE(cluster.run_until([&] { return has_completed_saves(cluster.state); }, 5));
    EXPECT_GT(cluster.get_status(job_id).saved_layer, 20);
    cluster.advance_time(3);
  }
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 1);
  EXPECT_EQ(cluster.state.pending_saves.failure, "");
  expect_no_repeated_step(cluster, job_id);
}

}  // namespace
}  // namespace paulimesh
