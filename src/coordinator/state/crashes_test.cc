#include "coordinator/state/crashes.h"

#include <gmock/gmock.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class CrashTest : public testing::Test {
 protected:
  // Restarts each worker on which `is_fatal` holds, with `crash` as the end of its process, until `is_done`.
  bool run_with_crashes(const std::function<bool(const SimulatedWorker&)>& is_fatal,
                        const std::optional<CrashReport>& crash, const std::function<bool()>& is_done) {
    return cluster.run_until(
        [&] {
          for (auto& [name, worker] : cluster.workers) {
            if (!is_fatal(worker)) continue;
            cluster.kill_worker(name);
            worker.base_report.previous_crash = crash;
            cluster.restart_worker(name);
            ++crash_count;
          }
          return is_done();
        },
        300);
  }

  [[nodiscard]] bool has_suspect(const SimulatedWorker& worker) const {
    return std::ranges::any_of(worker.orders,
                               [&](const AttemptOrder& order) { return order.plan.job_id == suspect_id; });
  }

  bool crash_with_suspect(const std::optional<CrashReport>& crash) {
    return run_with_crashes([&](const SimulatedWorker& worker) { return has_suspect(worker); }, crash,
                            [&] { return cluster.get_status(suspect_id).state == JobState::kFailed; });
  }

  void crash_all_workers(double restart_interval_seconds,
                         const std::function<void(const std::string&)>& before_restart = {}) {
    for (const auto& [name, worker] : cluster.workers) cluster.kill_worker(name);
    for (auto& [name, worker] : cluster.workers) {
      if (before_restart) before_restart(name);
      worker.base_report.previous_crash = CrashReport{"signal 6", "", false};
      cluster.restart_worker(name);
      cluster.advance_time(restart_interval_seconds);
    }
    cluster.advance_time(2);
  }

  // Submits a sweep with one run on each worker, and crashes them simultaneously.
  void crash_new_sweep() {
    SimulatedJob sweep{.thread_seconds = 6000};
    sweep.settings.run_count = 3;
    sweep.settings.worker_count = 1;
    suspect_id = cluster.submit_job(sweep);
    cluster.advance_time(15);
    const CrashReport crash{"signal 6", "", false};
    for (auto& [name, worker] : cluster.workers) {
      ASSERT_TRUE(has_suspect(worker));
      cluster.kill_worker(name);
      worker.base_report.previous_crash = crash;
      cluster.restart_worker(name);
    }
    cluster.advance_time(5);
    ASSERT_EQ(cluster.count_events("worker_crashed"), 3);
    EXPECT_EQ(cluster.get_status(suspect_id).state, JobState::kRunning);
  }

  void submit_jobs() {
    SimulatedJob job{.user = "bob", .thread_seconds = 600};
    job.settings.worker_count = 3;
    other_id = cluster.submit_job(job);
    cluster.advance_time(5);
    job = {.thread_seconds = 100, .pilot_seconds = 1};
    job.settings.worker_count = 1;
    suspect_id = cluster.submit_job(job);
  }

  SimulatedCluster cluster{3, 4, 1'000'000'000};
  std::string suspect_id;
  std::string other_id;
  int crash_count = 0;
};

TEST_F(CrashTest, AJobWhoseThreadCrashesFailsAlone) {
  submit_jobs();
  ASSERT_TRUE(crash_with_suspect(CrashReport{"signal 11", suspect_id, false}));
  EXPECT_EQ(crash_count, 3);
  EXPECT_THAT(cluster.get_status(suspect_id).message, testing::HasSubstr("has crashed a worker 3 times"));
  EXPECT_TRUE(cluster.run_until_state(other_id, JobState::kSucceeded));
}

TEST_F(CrashTest, AJobThatCausesOomKillsIsFoundOnExclusiveWorkers) {
  submit_jobs();
  ASSERT_TRUE(crash_with_suspect(CrashReport{"killed by the kernel for lack of memory", "", false}));
  EXPECT_LE(crash_count, 6);
  EXPECT_TRUE(cluster.run_until_state(other_id, JobState::kSucceeded));
}

TEST_F(CrashTest, AnAttemptThatWasRemovedFromADeadWorkerStaysASuspect) {
  SimulatedJob sweep{.user = "bob", .thread_seconds = 6000};
  sweep.settings.run_count = 3;
  sweep.settings.worker_count = 1;
  other_id = cluster.submit_job(sweep);
  cluster.advance_time(15);
  SimulatedJob spread_job{.thread_seconds = 6000};
  spread_job.settings.worker_count = 3;
  suspect_id = cluster.submit_job(spread_job);
  cluster.advance_time(15);
  for (const auto& [name, worker] : cluster.workers) ASSERT_EQ(worker.orders.size(), 2);
  const auto has_failed = [&] { return cluster.get_status(suspect_id).state == JobState::kFailed; };
  // Two waves of crashes are shared, and in three the job is alone.
  for (int wave_index = 0; wave_index < 5 && !has_failed(); ++wave_index) {
    for (const auto& [name, worker] : cluster.workers) cluster.kill_worker(name);
    for (auto& [name, worker] : cluster.workers) {
      worker.base_report.previous_crash = CrashReport{"signal 6", "", false};
      cluster.restart_worker(name);
      cluster.advance_time(0.5);
    }
    ASSERT_THAT(cluster.state.active_jobs.at(other_id).crashes.attempt_ids, testing::IsEmpty());
    ASSERT_TRUE(cluster.run_until([&] { return has_failed() || has_suspect(cluster.workers.at("w0")); }));
    cluster.advance_time(1);
  }
  EXPECT_TRUE(has_failed());
}

TEST_F(CrashTest, AnAttemptThatADeadWorkerNeverReportedIsNotItsOnlySuspect) {
  for (const char* name : {"w3", "w4"}) cluster.add_worker(name, 4, 1'000'000'000);
  SimulatedJob sweep{.user = "bob", .thread_seconds = 6000};
  sweep.settings.run_count = 5;
  sweep.settings.worker_count = 1;
  other_id = cluster.submit_job(sweep);
  cluster.advance_time(15);
  sweep.user = "ada";
  suspect_id = cluster.submit_job(sweep);
  cluster.advance_time(15);
  for (const auto& [name, worker] : cluster.workers) {
    ASSERT_EQ(worker.orders.size(), 2);
    cluster.kill_worker(name);
  }
  // As with short runs, the attempts have only just been ordered.
  for (auto& [attempt_id, attempt] : cluster.state.attempts) attempt.members.front().report.reset();
  for (auto& [name, worker] : cluster.workers) {
    worker.base_report.previous_crash = CrashReport{"signal 6", "", false};
    cluster.restart_worker(name);
    cluster.advance_time(0.5);
    for (const auto& [id, job] : cluster.state.active_jobs) EXPECT_THAT(job.crashes.attempt_ids, testing::IsEmpty());
  }
}

TEST_F(CrashTest, TheCountSurvivesLeaderChangesUntilTheJobIsResumed) {
  // With another machine, the job would also have to crash there.
  for (const char* name : {"w1", "w2"}) cluster.kill_worker(name);
  cluster.advance_time(10);
  suspect_id = cluster.submit_job({.thread_seconds = 100});
  const CrashReport crash{"signal 11", suspect_id, false};
  const auto is_fatal = [&](const SimulatedWorker& worker) { return has_suspect(worker); };
  for (const int expected_count : {1, 2}) {
    ASSERT_TRUE(run_with_crashes(is_fatal, crash, [&] { return crash_count == expected_count; }));
    // Without workers, the next leader has no attempt to adopt, and the run cannot advance.
    ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("worker_crashed") == size_t(expected_count); }));
    cluster.kill_worker("w0");
    cluster.workers.at("w0").base_report.previous_crash.reset();
    cluster.advance_time(10);
    cluster.replace_leader();
    cluster.advance_time(10);
    cluster.restart_worker("w0");
  }
  ASSERT_TRUE(crash_with_suspect(crash));
  EXPECT_EQ(crash_count, 3);
  restart_job(cluster.state, cluster.state.jobs.at(suspect_id).record);
  ASSERT_TRUE(crash_with_suspect(crash));
  EXPECT_EQ(crash_count, 6);
}

TEST_F(CrashTest, PassingTheHighestStepClearsTheStoredCount) {
  submit_jobs();
  const JobRecord& record = cluster.state.jobs.at(suspect_id).record;
  ASSERT_TRUE(run_with_crashes([&](const SimulatedWorker& worker) { return crash_count == 0 && has_suspect(worker); },
                               CrashReport{"signal 11", suspect_id, false}, [&] { return !record.crashes.is_null(); }));
  ASSERT_TRUE(cluster.run_until([&] { return record.crashes.is_null(); }));
  cluster.advance_time(1);
  cluster.replace_leader();
  EXPECT_TRUE(cluster.state.active_jobs.at(suspect_id).crashes.attempt_ids.empty());
}

TEST_F(CrashTest, ASweepIsRetriedAfterSimultaneousCrashesOfItsRuns) {
  ASSERT_NO_FATAL_FAILURE(crash_new_sweep());
  for (const JobState expected_state : {JobState::kRunning, JobState::kFailed}) {
    crash_all_workers(0);
    EXPECT_EQ(cluster.get_status(suspect_id).state, expected_state);
  }
}

TEST_F(CrashTest, ASweepWhoseRetriesCrashAtOnceFails) {
  ASSERT_NO_FATAL_FAILURE(crash_new_sweep());
  EXPECT_TRUE(crash_with_suspect(CrashReport{"signal 6", "", false}));
  // The three workers crash together, which counts once. The job fails during the second such wave.
  EXPECT_GE(crash_count, 4);
  EXPECT_LE(crash_count, 5);
  EXPECT_EQ(cluster.state.jobs.at(suspect_id).record.error.at("code"), "internal_error");
  EXPECT_THAT(cluster.get_status(suspect_id).message, testing::HasSubstr("has crashed a worker 3 times"));
}

class SweepCrashTest : public CrashTest {
 protected:
  void SetUp() override {
    for (const char* name : {"w3", "w4", "w5"}) cluster.add_worker(name, 4, 1'000'000'000);
    SimulatedJob sweep{.thread_seconds = 600'000};
    sweep.settings.run_count = 3;
    sweep.settings.worker_count = 1;
    suspect_id = cluster.submit_job(sweep);
    cluster.advance_time(15);
  }

  // Crashes the worker of the run, in a thread of the job.
  void crash_run(uint32_t run_index) {
    ASSERT_TRUE(cluster.state.active_jobs.contains(suspect_id)) << cluster.get_status(suspect_id).message;
    const uint64_t& attempt_id = cluster.state.active_jobs.at(suspect_id).runs.at(run_index).attempt_id;
    ASSERT_TRUE(cluster.run_until([&] { return attempt_id != 0 && is_steady(cluster.state.attempts.at(attempt_id)); }));
    const std::string name = cluster.state.attempts.at(attempt_id).members.front().worker->get_name();
    cluster.kill_worker(name);
    cluster.workers.at(name).base_report.previous_crash = CrashReport{"signal 11", suspect_id, false};
    cluster.restart_worker(name);
    cluster.advance_time(2);
  }

  void advance_run(uint32_t run_index) {
    ++cluster.state.active_jobs.at(suspect_id).runs.at(run_index).max_step_index;
    cluster.advance_time(1);
  }
};

TEST_F(SweepCrashTest, TheCrashesOfARunThatHasAdvancedDoNotCount) {
  for (const uint32_t run_index : {0, 0, 1}) ASSERT_NO_FATAL_FAILURE(crash_run(run_index));
  advance_run(0);
  ASSERT_NO_FATAL_FAILURE(crash_run(1));
  ASSERT_EQ(cluster.get_status(suspect_id).state, JobState::kRunning) << cluster.get_status(suspect_id).message;
  EXPECT_EQ(cluster.state.active_jobs.at(suspect_id).crashes.attempt_ids.size(), 2);
}

TEST_F(SweepCrashTest, ARunThatAdvancesKeepsTheCountOfAnother) {
  for (const uint32_t run_index : {0, 0, 1}) ASSERT_NO_FATAL_FAILURE(crash_run(run_index));
  cluster.replace_leader();
  cluster.advance_time(5);
  advance_run(1);
  const CrashHistory& history = cluster.state.active_jobs.at(suspect_id).crashes;
  ASSERT_EQ(history.step_indices.size(), 1);
  EXPECT_EQ(history.attempt_ids.size(), 2);
}

TEST_F(CrashTest, ARetryOnAWorkerThatHasAlreadyCrashedDoesNotCount) {
  SimulatedJob job{.thread_seconds = 6000};
  job.settings.worker_count = 3;
  suspect_id = cluster.submit_job(job);
  cluster.advance_time(15);
  const uint64_t first_attempt_id = cluster.state.attempts.begin()->first;
  crash_all_workers(0.7, [&](const std::string& name) {
    // The leader has ordered a retry on each worker that is still dead.
    if (name == "w0") return;
    EXPECT_THAT(cluster.state.workers.at(name).attempt_ids, testing::ElementsAre(testing::Gt(first_attempt_id)));
  });
  ASSERT_EQ(cluster.get_status(suspect_id).state, JobState::kRunning);
  EXPECT_EQ(cluster.state.active_jobs.at(suspect_id).crashes.attempt_ids.size(), 1);
}

TEST_F(CrashTest, OneFaultOnSharedWorkersCountsOnce) {
  for (const char* user : {"ada", "bob"}) {
    SimulatedJob sweep{.user = user, .thread_seconds = 60'000};
    sweep.settings.run_count = 3;
    sweep.settings.worker_count = 1;
    cluster.submit_job(sweep);
    cluster.advance_time(15);
  }
  for (const auto& [name, worker] : cluster.workers) ASSERT_EQ(worker.orders.size(), 2);
  for (const size_t fault_count : {1, 2}) {
    crash_all_workers(0.5);
    for (const auto& [id, job] : cluster.state.active_jobs) {
      EXPECT_EQ(job.crashes.shared_attempt_ids.size(), fault_count);
      EXPECT_EQ(job.crashes.needs_exclusive_workers, fault_count == 2);
    }
  }
}

TEST_F(CrashTest, ANewLeaderDoesNotCountAnEarlierCrashAgain) {
  cluster.advance_time(1);
  crash_all_workers(0);
  ASSERT_EQ(cluster.count_events("worker_crashed"), 3);
  cluster.replace_leader();
  cluster.advance_time(10);
  ASSERT_EQ(cluster.count_events("worker_registered"), 9);
  EXPECT_EQ(cluster.count_events("worker_crashed"), 3);
}

TEST_F(CrashTest, KillsAndRebootsFailNoJob) {
  submit_jobs();
  EXPECT_FALSE(crash_with_suspect(std::nullopt));
  EXPECT_GT(crash_count, 10);
  EXPECT_TRUE(cluster.run_until_state(suspect_id, JobState::kSucceeded));
}

TEST_F(CrashTest, OneFaultyMachineFailsNoJob) {
  submit_jobs();
  const auto is_fatal = [](const SimulatedWorker& worker) {
    return worker.identity.machine == "w0" && !worker.orders.empty();
  };
  run_with_crashes(is_fatal, CrashReport{"signal 7", other_id, false}, [] { return false; });
  ASSERT_TRUE(cluster.run_until_idle());
  for (const std::string& job_id : {other_id, suspect_id}) {
    EXPECT_EQ(cluster.get_status(job_id).state, JobState::kSucceeded);
  }
}

TEST_F(CrashTest, APilotThatCrashesIsNotRepeated) {
  submit_jobs();
  ASSERT_TRUE(run_with_crashes([](const SimulatedWorker& worker) { return !worker.pilots.empty(); },
                               CrashReport{"signal 11", suspect_id, true},
                               [&] { return cluster.get_status(suspect_id).state == JobState::kSucceeded; }));
  EXPECT_EQ(crash_count, 1);
}

}  // namespace
}  // namespace paulimesh
