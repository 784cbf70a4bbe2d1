#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kMemoryBytes = 1'000'000'000;

class RecoveryTest : public testing::Test {
 protected:
  // Starts a long job on `worker_count` workers, and runs until it has a saved layer.
  void start_job(uint32_t worker_count, SimulatedJob job = {}) {
    job.thread_seconds = 200;
    job.step_count = 100;
    job.settings.worker_count = worker_count;
    job_id = cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until([&] { return get_status().saved_layer.has_value(); }));
    cluster.advance_time(1);
  }
  [[nodiscard]] JobStatus get_status() const { return cluster.get_status(job_id); }
  [[nodiscard]] size_t count_live_copies(const std::string& name) const {
    return std::ranges::count_if(
        cluster.workers, [&](auto& entry) { return entry.second.is_alive && entry.second.files.contains(name); });
  }
  void expect_two_copies() const {
    for (const FileReference& file : find_checkpoint(cluster.state, job_id, 0)->files) {
      EXPECT_GE(count_live_copies(file.name), 2) << file.name;
    }
  }

  SimulatedCluster cluster{4, 1, kMemoryBytes};
  std::string job_id;
};

TEST_F(RecoveryTest, ARunThatANewLeaderHasRequeuedIsQueued) {
  SimulatedJob sweep;
  sweep.settings.run_count = 2;
  start_job(1, sweep);
  SimulatedJob other_job{.thread_seconds = 5000, .priority = 1};
  other_job.settings.worker_count = 1;
  for (int index = 0; index < 2; ++index) cluster.submit_job(other_job);
  cluster.advance_time(10);
  const std::vector<std::string> names = get_status().workers;
  ASSERT_EQ(names.size(), 2);
  for (const std::string& name : names) cluster.kill_worker(name);
  cluster.replace_leader();
  for (const std::string& name : names) {
    cluster.restart_worker(name);
    set_worker_draining(cluster.state, name, true);
  }
  ASSERT_TRUE(cluster.run_until([&] { return get_status().finished_run_count == 1; }));
  cluster.advance_time(5);
  ASSERT_THAT(get_status().workers, testing::IsEmpty());
  EXPECT_EQ(get_status().state, JobState::kQueued);
  EXPECT_THAT(get_status().message, HasSubstr("waiting for a free thread"));
}

TEST_F(RecoveryTest, SavedLayerAlwaysHasTwoCopiesAndNoFileOutlivesTheJob) {
  start_job(4);
  size_t max_file_count = 0;
  cluster.run_until([&] {
    if (cluster.state.active_jobs.empty()) return true;
    expect_two_copies();
    max_file_count = std::max(max_file_count, cluster.count_files());
    return false;
  });
  EXPECT_EQ(get_status().state, JobState::kSucceeded);
  EXPECT_EQ(max_file_count, 2 * 2 * 5);  // Two checkpoints, in two copies, of four term files and a state file.
  cluster.advance_time(1);
  EXPECT_EQ(cluster.count_files(), 0);
}

TEST_F(RecoveryTest, NewLeaderRestartsAMoveWhoseSourceRestarted) {
  start_job(1);
  const std::string source = get_status().workers.front();
  cluster.kill_worker(source);
  set_worker_draining(cluster.state, source, true);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("attempt_resized") == 1; }, 1));
  cluster.replace_leader();
  cluster.restart_worker(source);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("recovery_started") == 1; }, 5));
  // Unlike the model, a real joining member reports nothing while the source's process is alive.
  EXPECT_EQ(std::ranges::find(cluster.events, "recovery_started", &ControlEvent::name)->fields.at("reason"),
            "worker " + source + " was lost");
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST_F(RecoveryTest, RestartBesideAPendingSeriesStateGetsThatStateAndTheSavedLayer) {
  start_job(4);
  ClusterState& state = cluster.state;
  ActiveJob& job = state.active_jobs.at(job_id);
  const CheckpointRecord committed = *find_checkpoint(state, job_id, 0);
  CheckpointRecord pending = committed;
  pending.is_series_state = true;
  pending.step_index += 1;
  pending.files = {committed.files.back()};
  job.runs.at(0).pending_checkpoint = pending;
  remove_attempt(state, job.runs.at(0).attempt_id);

  const AttemptPlan plan = *start_attempt(state, job, 0, {{&state.workers.at("w0")}}, nlohmann::json::object()).plan;
  EXPECT_EQ(plan.series_state.value_or(FileLocation()).file.name, pending.files.front().name);
  EXPECT_EQ(plan.checkpoint.value_or(CheckpointSource()).step_index, committed.step_index);
}

TEST_F(RecoveryTest, LostWorkerRestartsFromSavedLayerAndItsCopiesAreReplaced) {
  start_job(4);
  const uint64_t saved_layer = *get_status().saved_layer;
  cluster.kill_worker("w1");
  cluster.advance_time(4);
  EXPECT_THAT(get_status().workers, ElementsAre("w0", "w2", "w3"));
  EXPECT_EQ(cluster.state.attempts.begin()->second.plan->checkpoint->step_index, saved_layer);
  expect_two_copies();
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(get_status().recovery_count, 1);
}

TEST_F(RecoveryTest, PausesWhileBothCopiesAreMissing) {
  start_job(4);
  cluster.kill_worker("w1");
  cluster.kill_worker("w3");
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kPaused, 5));
  cluster.advance_time(100);
  EXPECT_THAT(get_status().message, HasSubstr("2 of the 5 files of saved layer"));
  EXPECT_THAT(get_status().message, HasSubstr("w1 is down, w3 is down"));
  cluster.restart_worker("w3");
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST_F(RecoveryTest, RestartTimeoutRecomputesFromLayerZero) {
  start_job(4, {.settings = {.name = "", .worker_count = {}, .partition_capacity = {}, .restart_timeout_seconds = 30}});
  cluster.kill_worker("w1");
  cluster.kill_worker("w3");
  cluster.advance_time(25);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kRunning, 10));
  EXPECT_FALSE(cluster.state.attempts.begin()->second.plan->checkpoint);
}

TEST_F(RecoveryTest, NewLeaderAdoptsTheRunningAttempt) {
  start_job(4);
  const uint64_t attempt_id = cluster.state.attempts.begin()->first;
  cluster.replace_leader();
  EXPECT_EQ(get_status().state, JobState::kRunning);
  cluster.advance_time(20);
  EXPECT_EQ(cluster.state.attempts.begin()->first, attempt_id);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(get_status().recovery_count, 0);
}

TEST_F(RecoveryTest, SurvivesTheLossOfLeaderAndWorkerTogether) {
  start_job(4);
  cluster.kill_worker("w0");
  cluster.replace_leader();
  cluster.advance_time(6);
  EXPECT_THAT(get_status().workers, ElementsAre("w1", "w2", "w3"));
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST_F(RecoveryTest, KeepsTheDurableCheckpointWhileEtcdConfirmsNothing) {
  start_job(4);
  const uint64_t saved_layer = *get_status().saved_layer;
  cluster.has_quorum = false;
  cluster.advance_time(20);
  cluster.replace_leader();
  EXPECT_EQ(get_status().saved_layer, saved_layer);
  expect_two_copies();
}

TEST_F(RecoveryTest, FullDiskKeepsTheSavedLayer) {
  start_job(4);
  const uint64_t saved_layer = *get_status().saved_layer;
  cluster.workers.at("w2").has_disk_error = true;
  cluster.advance_time(15);
  EXPECT_EQ(get_status().saved_layer, saved_layer);
  expect_two_copies();
  cluster.workers.at("w2").has_disk_error = false;
  cluster.advance_time(10);
  EXPECT_GT(get_status().saved_layer, saved_layer);
}

TEST_F(RecoveryTest, LastSurvivorSavesNothing) {
  start_job(1);
  const uint64_t saved_layer = *get_status().saved_layer;
  for (const char* name : {"w1", "w2", "w3"}) cluster.kill_worker(name);
  cluster.advance_time(30);
  EXPECT_EQ(get_status().saved_layer, saved_layer);
  EXPECT_THAT(get_status().message, HasSubstr("not saved until another machine has a copy"));
}

TEST_F(RecoveryTest, IsolatesTheWorkerThatItsPeersCannotReach) {
  start_job(4);
  cluster.workers.at("w3").unreachable_peers = {"w0", "w1", "w2"};
  cluster.advance_time(2);
  EXPECT_THAT(get_status().workers, ElementsAre("w0", "w1", "w2"));
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST(IsolationTest, TheReportsOfAnIsolatedWorkerIsolateNoOther) {
  SimulatedCluster cluster(4, 4, kMemoryBytes);
  for (const char* user : {"ada", "bob", "eve"}) {
    SimulatedJob job{.user = user, .thread_seconds = 2000};
    job.settings.worker_count = 4;
    cluster.submit_job(job);
  }
  cluster.advance_time(2);
  ASSERT_EQ(cluster.state.attempts.size(), 3);
  cluster.workers.at("w3").unreachable_peers = {"w0", "w1"};
  for (const char* name : {"w0", "w1"}) cluster.workers.at(name).unreachable_peers = {"w3"};
  cluster.advance_time(2);
  EXPECT_EQ(cluster.count_events("worker_isolated"), 1);
}

TEST_F(RecoveryTest, DrainMovesTheAttemptAndTheFilesWithoutRestart) {
  start_job(2);
  set_worker_draining(cluster.state, "w0", true);
  EXPECT_FALSE(is_drained(cluster.state, cluster.state.workers.at("w0")));
  ASSERT_TRUE(cluster.run_until([&] { return is_drained(cluster.state, cluster.state.workers.at("w0")); }, 3));
  cluster.kill_worker("w0");
  expect_two_copies();
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.count_events("attempt_started"), 1);
}

TEST_F(RecoveryTest, KeptOperatorStaysUntilTheJobIsDeleted) {
  SimulatedJob job;
  job.settings.keep_operator = true;
  start_job(2, job);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.replace_leader();
  cluster.advance_time(5);
  EXPECT_EQ(find_checkpoint(cluster.state, job_id, 0)->layer, 100);
  expect_two_copies();
  delete_job(cluster.state, job_id);
  cluster.advance_time(1);
  EXPECT_EQ(cluster.count_files(), 0);
  for (const auto& [key, value] : cluster.etcd) {
    EXPECT_THAT(key, testing::AnyOf(kClusterKey, kCatalogKey, testing::StartsWith(kWorkerPrefix),
                                    testing::StartsWith(kTombstonePrefix)));
  }
}

TEST_F(RecoveryTest, NewLeaderReportsNoCompleteReplicationWhileCopiesAreMissing) {
  SimulatedJob job;
  job.settings.keep_operator = true;
  start_job(2, job);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.kill_worker("w0");
  cluster.replace_leader();
  const auto is_replicated = [&] { return build_cluster_status(cluster.state).at("under_replicated_job_count") == 0; };
  ASSERT_TRUE(cluster.run_until(is_replicated));
  expect_two_copies();
}

TEST_F(RecoveryTest, KeepsFilesWithoutAManifestUntilAllRecordsAreRead) {
  SimulatedJob job;
  job.settings.keep_operator = true;
  start_job(2, job);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  const std::string name = make_file_name(cluster.state, job_id, "1-intermediate.terms");
  cluster.kill_worker("w0");
  cluster.workers.at("w0").files.insert(name);
  cluster.restart_worker("w0");
  cluster.replace_leader();
  cluster.state.has_loaded_finished_jobs = false;
  cluster.advance_time(10);
  EXPECT_EQ(count_live_copies(name), 1);
  finish_loading(cluster.state);
  cluster.advance_time(1);
  EXPECT_EQ(count_live_copies(name), 0);
  expect_two_copies();
}

TEST_F(RecoveryTest, IgnoresHeartbeatsOfAnotherTerm) {
  Heartbeat heartbeat;
  heartbeat.key = {"w9", "1", cluster.state.cluster.leader_term + 1};
  heartbeat.registration.emplace().identity = {{"w9", "w9:1"}, "w9", "w9", 1, 1, kMemoryBytes};
  bool needs_update = false;
  EXPECT_TRUE(apply_heartbeat(cluster.state, heartbeat, needs_update).needs_registration);
  EXPECT_FALSE(cluster.state.workers.contains("w9"));
}

TEST(CapacityTest, RefusesOnlyWhatTheWholeClusterCannotHold) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  const uint64_t max_term_count = 4 * kMemoryBytes / kSimulatedBytesPerTerm;
  const std::string fitting_id = cluster.submit_job({.term_count = max_term_count / 100 * 98, .thread_seconds = 20});
  const std::string larger_id = cluster.submit_job({.term_count = max_term_count / 100 * 150, .thread_seconds = 20});
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.get_status(fitting_id).state, JobState::kSucceeded);
  EXPECT_EQ(cluster.get_status(larger_id).state, JobState::kRefused);
  EXPECT_EQ(cluster.get_status(larger_id).layer, 13);  // 13 of 20 steps give 97.5% of the memory.
  EXPECT_EQ(find_checkpoint(cluster.state, larger_id, 0)->layer, 13);
}

TEST(CapacityTest, RefusesOnlyIfEveryMemberReportsAnExclusiveWorker) {
  for (const bool is_exclusive : {false, true}) {
    SimulatedCluster cluster(2, 1, kMemoryBytes);
    SimulatedJob job{.thread_seconds = 100};
    job.settings.worker_count = 2;
    cluster.submit_job(job);
    cluster.advance_time(10);
    std::vector<MemberState>& members = cluster.state.attempts.begin()->second.members;
    members[0].report->phase = AttemptPhase::kCapacityExceeded;
    members[0].report->stored_term_count = kMemoryBytes;  // Too many for a try on one worker.
    members[0].report->capacity_error.emplace().kind = CapacityKind::kMemory;
    update_runs(cluster.state);
    ASSERT_EQ(cluster.state.attempts.size(), 1) << "the second member's report is outdated";
    members[1].report = members[0].report;
    members[1].report->has_exclusive_worker = is_exclusive;
    update_runs(cluster.state);
    EXPECT_TRUE(cluster.state.attempts.empty());
    // The error becomes the refusal unless the try with the uniform map passes its step.
    const MemoryFallbacks& fallbacks = cluster.state.active_jobs.begin()->second.runs.at(0).fallbacks;
    EXPECT_EQ(fallbacks.error.has_value(), is_exclusive);
    EXPECT_EQ(fallbacks.has_uniform_map, is_exclusive);
  }
}

// Makes all members of the cluster's only attempt fail for memory before step `step_index`.
void fail_for_memory(SimulatedCluster& cluster, uint64_t step_index) {
  for (MemberState& member : cluster.state.attempts.begin()->second.members) {
    AttemptReport& report = member.report ? *member.report : member.report.emplace();
    report.phase = AttemptPhase::kCapacityExceeded;
    report.has_exclusive_worker = true;
    report.capacity_error = {.kind = CapacityKind::kMemory, .message = "", .step_index = step_index};
  }
  update_runs(cluster.state);
}

ActiveRun& get_only_run(SimulatedCluster& cluster) { return cluster.state.active_jobs.begin()->second.runs.at(0); }

TEST(CapacityTest, ARestoreThatFailsAtAPassedStepIsRecomputed) {
  SimulatedCluster cluster(2, 1, kMemoryBytes);
  SimulatedJob job{.thread_seconds = 100, .save_interval_seconds = 30};
  job.settings.worker_count = 1;
  const std::string job_id = cluster.submit_job(job);
  cluster.advance_time(55);
  const uint64_t saved_step_index = find_checkpoint(cluster.state, job_id, 0)->step_index;
  const uint64_t attempt_id = get_only_run(cluster).attempt_id;
  cluster.restart_worker(cluster.get_status(job_id).workers.at(0));
  ASSERT_TRUE(cluster.run_until([&] { return get_only_run(cluster).attempt_id > attempt_id; }));
  fail_for_memory(cluster, saved_step_index);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.state.attempts.empty(); }));
  EXPECT_FALSE(cluster.state.attempts.begin()->second.plan->checkpoint);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST(CapacityTest, ALeavingMemberDoesNotCountAsMemoryThatTheRunHad) {
  SimulatedCluster cluster(2, 1, kMemoryBytes);
  SimulatedJob job{.thread_seconds = 100};
  job.settings.worker_count = 2;
  cluster.submit_job(job);
  cluster.advance_time(10);
  std::vector<MemberState>& members = cluster.state.attempts.begin()->second.members;
  members[0].share = 0;
  members[1].share = 1;
  fail_for_memory(cluster, get_only_run(cluster).progress.step_index);
  EXPECT_FALSE(get_only_run(cluster).refusal);
}

TEST(CapacityTest, PausesInsteadOfRefusingWhileWorkersAreDown) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  cluster.kill_worker("w2");
  cluster.kill_worker("w3");
  cluster.advance_time(5);
  const std::string job_id = cluster.submit_job({.term_count = 3 * kMemoryBytes / kSimulatedBytesPerTerm});
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kPaused));
  EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("w2 is down, w3 is down"));
  cluster.restart_worker("w2");
  cluster.restart_worker("w3");
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST(CapacityTest, OneMachineHasNoSavedLayer) {
  SimulatedCluster cluster(1, 1, kMemoryBytes);
  const std::string job_id = cluster.submit_job({.thread_seconds = 30});
  cluster.advance_time(20);
  EXPECT_NE(find_checkpoint(cluster.state, job_id, 0), nullptr);
  EXPECT_FALSE(cluster.get_status(job_id).saved_layer);
}

}  // namespace
}  // namespace paulimesh
