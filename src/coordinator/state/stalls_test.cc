#include "coordinator/state/stalls.h"
#include "coordinator/state/desired_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/job_status.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr double kReactionSeconds = 30;
constexpr double kLinkTimeoutSeconds = 6;
constexpr uint64_t kAmpleDiskBytes = 1'000'000'000;

// A leader with three workers, whose reports the test scripts. Their attempts run until a fault is set.
class StallTest : public testing::Test {
 protected:
  struct ScriptedWorker {
    WorkerReport report;
    uint64_t memory_bytes = kAmpleDiskBytes;
    bool is_up = true;
    bool is_registered = false;
    bool receives_orders = true;
    std::map<uint64_t, double> start_times;  // By attempt.
    std::map<std::string, bool> file_changes;
  };

  StallTest() {
    state.cluster = {"0123abcd", 1};
    state.now = state.updated_at = 1000;
    for (const char* name : {"w0", "w1", "w2"}) workers[name].report.disk_free_bytes = kAmpleDiskBytes;
    advance_time(1);
    JobRecord record;
    record.id = kJobId;
    record.arithmetic_version = kArithmeticVersion;
    record.settings.worker_count = 3;
    record.input.name = std::string("input") + kInlineSuffix;
    add_job(state, record);
    advance_time(5);
  }

  void send_heartbeat(const std::string& name, ScriptedWorker& worker) {
    Heartbeat heartbeat;
    heartbeat.key = {name, name, 1};
    heartbeat.sequence_number = ++sequence_number;
    heartbeat.report = worker.report;
    heartbeat.file_changes = std::exchange(worker.file_changes, {});
    if (!std::exchange(worker.is_registered, true)) {
      heartbeat.registration.emplace().identity = {{name, name},       name, name,
                                                   kArithmeticVersion, 1,    worker.memory_bytes};
    } else if (worker.receives_orders) {
      const DesiredState desired = build_desired_state(state, state.workers.at(name), {});
      for (const ForecastOrder& order : desired.pilots) heartbeat.report.pilots.emplace_back().order = order;
      for (const AttemptOrder& order : desired.attempts) {
        const double age_seconds =
            state.now - worker.start_times.try_emplace(order.plan.attempt_id, state.now).first->second;
        AttemptReport& report = heartbeat.report.attempts.emplace_back();
        report.attempt_id = order.plan.attempt_id;
        report.epoch = order.plan.epoch;
        report.phase = AttemptPhase::kRunning;
        report.step_count = 100'000;
        report.step_index = static_cast<uint64_t>(age_seconds);
        if (apply_fault) apply_fault(name, order, age_seconds, report);
      }
    }
    bool needs_update = false;
    apply_heartbeat(state, heartbeat, needs_update);
  }

  void advance_time(double seconds) {
    for (const double end_time = state.now + seconds; state.now < end_time; state.now += 0.1) {
      for (auto& [name, worker] : workers) {
        if (worker.is_up) send_heartbeat(name, worker);
      }
      update_cluster(state);
      state.durable_write_count = state.write_count;
    }
  }

  // Returns a checkpoint of one file, which only `holder` has.
  CheckpointRecord make_checkpoint(const std::string& holder) {
    const FileReference file{make_file_name(state, kJobId, "saved"), 1000, 0};
    workers.at(holder).file_changes[file.name] = true;
    return {.job_id = kJobId, .step_index = 3, .layer = 3, .files = {file, file}};
  }

  const JobRecord& add_other_job(std::optional<uint32_t> worker_count) {
    JobRecord record;
    record.id = "0000000000000002";
    record.arithmetic_version = kArithmeticVersion;
    record.settings.worker_count = worker_count;
    record.input.name = std::string("input") + kInlineSuffix;
    add_job(state, record);
    return state.jobs.at(record.id).record;
  }

  void cut_off_checkpoint() {
    state.checkpoints[kJobId][0] = make_checkpoint("w0");
    apply_fault = [first_attempt_id = state.attempts.begin()->first](const std::string&, const AttemptOrder& order,
                                                                     double age_seconds, AttemptReport& report) {
      const bool is_first = order.plan.attempt_id == first_attempt_id;
      if (!is_first && !order.plan.checkpoint) return;
      report.phase = age_seconds > 2 * kLinkTimeoutSeconds ? AttemptPhase::kInterrupted : AttemptPhase::kStarting;
      report.obstacle = is_first ? StallCause::kNone : StallCause::kUnreadableFile;
      report.message = "no valid copy is reachable";
    };
  }

  void block_final_write(const std::string& blocked_name) {
    workers.at(blocked_name).report.disk_free_bytes = 1000;
    apply_fault = [=](const std::string& name, const AttemptOrder&, double, AttemptReport& report) {
      if (name != blocked_name) return;
      report.obstacle = StallCause::kFinalWrite;
      report.message = "the disk is full";
    };
  }

  [[nodiscard]] JobStatus get_status() const { return build_job_status(state, state.jobs.at(kJobId).record); }

  static constexpr const char* kJobId = "0000000000000001";
  ClusterState state;
  std::map<std::string, ScriptedWorker> workers;
  std::function<void(const std::string& name, const AttemptOrder& order, double age_seconds, AttemptReport& report)>
      apply_fault;
  uint64_t sequence_number = 0;
};

TEST_F(StallTest, OnlyADiskThatHasJustPausedARunShortensTheWriteTimeout) {
  const auto block_all_writes = [&] {
    for (const char* name : {"w0", "w1", "w2"}) block_final_write(name);
  };
  const auto is_paused_after_3_seconds = [&](const JobRecord& record) {
    advance_time(3);
    EXPECT_TRUE(state.active_jobs.at(record.id).runs.at(0).recovery.blocked_since);
    return build_job_status(state, record).state == JobState::kPaused;
  };
  state.options.policy = SchedulingPolicy::kFirstInFirstOut;
  block_all_writes();
  EXPECT_FALSE(is_paused_after_3_seconds(state.jobs.at(kJobId).record));
  advance_time(kReactionSeconds);
  const JobRecord& later_job = add_other_job(3);
  EXPECT_TRUE(is_paused_after_3_seconds(later_job));
  apply_fault = nullptr;
  advance_time(kReactionSeconds);
  for (auto& [attempt_id, attempt] : state.attempts) attempt.started_at = state.now;
  block_all_writes();
  EXPECT_FALSE(is_paused_after_3_seconds(later_job));
}

TEST_F(StallTest, APausedRunShortensTheWriteTimeoutOfAllDisksThatRejectIt) {
  state.options.policy = SchedulingPolicy::kFirstInFirstOut;
  for (const char* name : {"w0", "w1", "w2"}) block_final_write(name);
  apply_fault = [](const std::string& name, const AttemptOrder& order, double, AttemptReport& report) {
    if (order.plan.job_id == kJobId || name == "w2") report.obstacle = StallCause::kFinalWrite;
  };
  advance_time(kReactionSeconds);
  const JobRecord& later_job = add_other_job(3);
  advance_time(3);
  EXPECT_EQ(build_job_status(state, later_job).state, JobState::kPaused);
}

TEST_F(StallTest, NewOrdersDoNotExtendAStall) {
  const JobRecord& record = state.jobs.at(kJobId).record;
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.obstacle = StallCause::kJobFile;
  };
  advance_time(6);
  ASSERT_GT(record.stall_seconds, 0);
  // As in a sweep of short runs, an attempt has only just been ordered in each update.
  for (int second = 0; second < kReactionSeconds; ++second, advance_time(1))
    state.attempts.begin()->second.epoch_started_at = state.now - 0.1;
  EXPECT_EQ(record.stall_seconds, 0);
}

TEST_F(StallTest, FirstInFirstOutSkipsAStalledRun) {
  state.options.policy = SchedulingPolicy::kFirstInFirstOut;
  const JobRecord& record = add_other_job(std::nullopt);
  for (const char* name : {"w0", "w1", "w2"}) block_final_write(name);
  advance_time(1);
  EXPECT_EQ(state.attempts.size(), 1);
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_TRUE(state.jobs.at(record.id).record.started_at.has_value());
}

TEST_F(StallTest, PausesWhileTheSavedLayerIsCutOff) {
  cut_off_checkpoint();
  advance_time(kReactionSeconds);
  for (int second = 0; second < 100; ++second, advance_time(1)) ASSERT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("cannot read the saved layer: no valid copy is reachable"));
  apply_fault = nullptr;
  advance_time(kReactionSeconds + 5);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_NE(find_checkpoint(state, kJobId, 0), nullptr);
}

TEST_F(StallTest, RestartTimeoutRecomputesALayerThatIsCutOff) {
  state.jobs.at(kJobId).record.settings.restart_timeout_seconds = 10;
  cut_off_checkpoint();
  advance_time(2 * kReactionSeconds);
  EXPECT_EQ(find_checkpoint(state, kJobId, 0), nullptr);
  EXPECT_EQ(get_status().state, JobState::kRunning);
}

TEST_F(StallTest, SuspensionWithoutASavedLayerCountsAsARecovery) {
  apply_fault = [](const std::string&, const AttemptOrder&, double age_seconds, AttemptReport& report) {
    if (age_seconds > 4) report.phase = AttemptPhase::kStopped;
  };
  advance_time(1);
  EXPECT_EQ(get_status().recovery_count, 1);
}

TEST_F(StallTest, PausesOnEndlessInterruptions) {
  apply_fault = [](const std::string&, const AttemptOrder&, double age_seconds, AttemptReport& report) {
    if (age_seconds < 2.5) return;
    report.phase = AttemptPhase::kInterrupted;
    report.message = "Too many open files";
  };
  advance_time(kReactionSeconds);
  for (int second = 0; second < 100; ++second, advance_time(1)) ASSERT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("Too many open files"));
}

TEST_F(StallTest, PausesWhileAMemberReceivesNoOrder) {
  workers.at("w0").is_up = false;
  workers.at("w1").receives_orders = false;
  advance_time(kReactionSeconds);
  EXPECT_THAT(get_status().message, HasSubstr("w1 has not received its order"));
  EXPECT_THAT(get_status().message, testing::ContainsRegex("from the leader .* links and MTU of both"));
  for (int second = 0; second < 100; ++second, advance_time(1)) ASSERT_EQ(get_status().state, JobState::kPaused);
  EXPECT_EQ(state.workers.at("w1").isolation_count, 0);
  workers.at("w1").receives_orders = true;
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kRunning);
}

TEST_F(StallTest, RetriesWithoutAMemberThatReceivesNoOrder) {
  workers["w3"].report.disk_free_bytes = kAmpleDiskBytes;
  workers.at("w0").is_up = false;
  workers.at("w1").receives_orders = false;
  advance_time(kReactionSeconds + 8);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_THAT(get_status().workers, ElementsAre("w2", "w3"));
}

TEST_F(StallTest, IsolatesAWorkerThatDoesNotAcknowledgeItsDesiredState) {
  WorkerState& worker = state.workers.at("w1");
  record_sent_state(state, worker);
  acknowledge_desired_state(worker, worker.version);
  record_sent_state(state, worker);
  advance_time(kReactionSeconds);
  EXPECT_EQ(worker.isolation_count, 0);
  mark_worker_changed(state, worker);
  record_sent_state(state, worker);
  acknowledge_desired_state(worker, worker.version - 1);
  advance_time(kReactionSeconds - 5);
  EXPECT_FALSE(is_usable(state, worker));
  EXPECT_THAT(get_status().message, HasSubstr("w1 does not receive the leader's messages"));
  EXPECT_THAT(get_status().message, HasSubstr("links and MTU of both"));
  acknowledge_desired_state(worker, worker.version);
  advance_time(kReactionSeconds);
  EXPECT_TRUE(is_usable(state, worker));
  EXPECT_EQ(get_status().message, "");
}

TEST_F(StallTest, StoresTheDurationOfAStallUntilTheRunAdvances) {
  const JobRecord& record = state.jobs.at(kJobId).record;
  cut_off_checkpoint();
  advance_time(2 * kReactionSeconds);
  EXPECT_EQ(record.stall_seconds, 20);
  apply_fault = {};
  advance_time(kReactionSeconds);
  EXPECT_EQ(record.stall_seconds, 0);
}

TEST_F(StallTest, PausesWhileAMemberWaitsForTheJobFileButNotWhileItCompiles) {
  StallCause obstacle = StallCause::kJobFile;
  apply_fault = [&](const std::string& name, const AttemptOrder&, double, AttemptReport& report) {
    report.phase = AttemptPhase::kStarting;
    if (name == "w1") report.obstacle = obstacle;
  };
  advance_time(5);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  advance_time(kReactionSeconds - 10);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("w1 has not received the job file"));
  obstacle = StallCause::kNone;
  advance_time(1);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_EQ(get_status().recovery_count, 0);
}

TEST_F(StallTest, AnInheritedStallShortensNoDeliveryTimeoutAfterADelivery) {
  state.active_jobs.at(kJobId).stall.inherited_seconds = 20;
  const uint64_t first_attempt_id = state.attempts.begin()->first;
  apply_fault = [=](const std::string&, const AttemptOrder& order, double, AttemptReport& report) {
    const bool is_first = order.plan.attempt_id == first_attempt_id;
    report.phase = is_first ? AttemptPhase::kInterrupted : AttemptPhase::kStarting;
    if (!is_first) report.obstacle = StallCause::kJobFile;
  };
  advance_time(15);
  ASSERT_EQ(state.active_jobs.at(kJobId).stall.inherited_seconds, 20);
  EXPECT_EQ(get_status().state, JobState::kRunning) << get_status().message;
  advance_time(10);
  EXPECT_THAT(get_status().message, HasSubstr("has not received the job file from the leader within 20 s;"));
}

TEST_F(StallTest, TheMessageOfAShortenedDeliveryTimeoutNamesBothDurations) {
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.obstacle = StallCause::kJobFile;
  };
  // The state of a new leader that has just adopted the attempt.
  ActiveJob& job = state.active_jobs.at(kJobId);
  job.runs.at(0).recovery = {};
  job.stall.inherited_seconds = 15;
  state.attempts.begin()->second.epoch_started_at = state.now - 0.1;
  advance_time(6);
  EXPECT_THAT(get_status().message, HasSubstr("within 5 s, after a stall of 15 s under earlier leaders;"));
}

TEST_F(StallTest, TwoLostWorkersInARowAreNoStall) {
  for (const char* name : {"w0", "w1"}) {
    workers.at(name).is_up = false;
    for (int tick = 0; tick < 50; ++tick, advance_time(0.1)) ASSERT_EQ(get_status().state, JobState::kRunning);
  }
  EXPECT_EQ(get_status().recovery_count, 2);
}

TEST_F(StallTest, PausesWhenWorkersAreLostTwiceWithoutAStep) {
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.phase = AttemptPhase::kStarting;
  };
  for (const auto& [name, expected_state] : {std::pair("w0", JobState::kRunning), std::pair("w1", JobState::kPaused)}) {
    workers.at(name).is_up = false;
    advance_time(9);
    EXPECT_EQ(get_status().state, expected_state);
  }
  EXPECT_THAT(get_status().message, HasSubstr("worker w1 was lost"));
  apply_fault = {};
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kRunning);
}

TEST_F(StallTest, GoesOnWithoutAHungDiskUntilItResponds) {
  workers.at("w1").report.is_disk_hung = true;
  advance_time(5);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_THAT(get_status().workers, ElementsAre("w0", "w2"));
  EXPECT_EQ(describe_missing_workers(state), "w1 is blocked by a hung disk");
  workers.at("w1").report.is_disk_hung = false;
  advance_time(5);
  EXPECT_EQ(describe_missing_workers(state), "");
}

TEST_F(StallTest, PausesWithoutARestartOnlyWhileTheRunWaitsForASlowSync) {
  std::string& disk_error = workers.at("w1").report.disk_error = "a sync has not returned for 20 s";
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.obstacle = StallCause::kSync;
    report.step_index = 100;
  };
  advance_time(5);
  for (int second = 0; second < 100; ++second, advance_time(1)) ASSERT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("the disk of w1: a sync has not returned"));
  disk_error.clear();
  advance_time(1);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_EQ(get_status().recovery_count, 0);
}

TEST_F(StallTest, GoesOnWithoutOneFullDiskUntilItHasRoom) {
  block_final_write("w1");
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kRunning);
  EXPECT_THAT(get_status().workers, ElementsAre("w0", "w2"));
  apply_fault = nullptr;
  workers.at("w1").report.disk_free_bytes = kAmpleDiskBytes;
  advance_time(1);
  EXPECT_EQ(describe_missing_workers(state), "");
}

TEST_F(StallTest, PausesWithoutIsolatingAnyWorkerIfAllDisksAreFull) {
  for (const char* name : {"w0", "w1", "w2"}) block_final_write(name);
  advance_time(kReactionSeconds);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("the disk is full"));
  EXPECT_EQ(describe_missing_workers(state), "");
  apply_fault = nullptr;
  advance_time(1);
  EXPECT_EQ(get_status().state, JobState::kRunning);
}

TEST_F(StallTest, JobThatSmallWorkersCannotCompileMovesToALargerOne) {
  workers["large"].memory_bytes = 2 * kAmpleDiskBytes;
  advance_time(1);
  apply_fault = [](const std::string& name, const AttemptOrder&, double, AttemptReport& report) {
    if (name == "large") return;
    report.phase = AttemptPhase::kCapacityExceeded;
    report.obstacle = StallCause::kJobExceedsWorker;
  };
  advance_time(5);
  EXPECT_THAT(get_status().workers, ElementsAre("large"));
  EXPECT_EQ(get_status().recovery_count, 1);
  workers.at("large").is_up = false;
  advance_time(10);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("memory to compile the job (large is down)"));
}

TEST_F(StallTest, AJobThatFitsOnlyOnAWorkerOfAnotherReleasePauses) {
  workers["large"].memory_bytes = 2 * kAmpleDiskBytes;
  advance_time(0.05);
  state.workers.at("large").record.identity.arithmetic_version = kArithmeticVersion - 1;
  const JobCapacity capacity = get_job_capacity(state, state.jobs.at(kJobId).record);
  EXPECT_LT(capacity.memory_bytes, capacity.full_memory_bytes);
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.phase = AttemptPhase::kCapacityExceeded;
    report.obstacle = StallCause::kJobExceedsWorker;
  };
  advance_time(5);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("large is of another release"));
}

TEST_F(StallTest, StatusBlamesADeadWorkerOnlyIfNoCopyIsUnderWay) {
  workers.at("w2").is_up = false;
  advance_time(10);
  ActiveRun& run = state.active_jobs.at(kJobId).runs.at(0);
  run.pending_checkpoint = make_checkpoint("w0");
  advance_time(5);
  EXPECT_THAT(get_status().message, HasSubstr("copying is in progress"));
  EXPECT_THAT(get_status().message, Not(HasSubstr("w2")));
  workers.at("w1").report.disk_error = "No space left on device";
  advance_time(1);
  EXPECT_THAT(get_status().message, HasSubstr("the disk of w1 fails: No space left on device, w2 is down"));
}

TEST_F(StallTest, MembersThatWaitForAnAdvancingJobFileAreNotStalled) {
  apply_fault = [](const std::string&, const AttemptOrder&, double, AttemptReport& report) {
    report.phase = AttemptPhase::kStarting;
    report.obstacle = StallCause::kJobFile;
  };
  for (int second = 0; second < 2 * kReactionSeconds; ++second, advance_time(1)) {
    record_job_file_progress(state, kJobId);
    ASSERT_EQ(get_status().state, JobState::kRunning);
  }
  advance_time(kReactionSeconds);
  EXPECT_THAT(get_status().message, HasSubstr("has not received the job file"));
}

TEST_F(StallTest, AMemberThatReceivesTheJobFileRestartsTheTimeoutOfTheOthers) {
  apply_fault = [start_time = state.now, this](const std::string& name, const AttemptOrder&, double,
                                               AttemptReport& report) {
    report.phase = AttemptPhase::kStarting;
    if (state.now < start_time + 10 + 15 * (name.back() - '0')) report.obstacle = StallCause::kJobFile;
  };
  for (int second = 0; second < 50; ++second, advance_time(1)) ASSERT_EQ(get_status().state, JobState::kRunning);
}

TEST_F(StallTest, EndlessRestartsForCapacityPauseTheJob) {
  apply_fault = [&](const std::string&, const AttemptOrder&, double age_seconds, AttemptReport& report) {
    // As if each attempt had lost workers before its failure, so that no refusal follows.
    state.active_jobs.at(kJobId).runs.at(0).refusal.reset();
    if (age_seconds < 2.5) return;
    report.phase = AttemptPhase::kCapacityExceeded;
    report.capacity_error.emplace().kind = CapacityKind::kIndexCeiling;
    report.capacity_error->message = "the index ceiling is exceeded";
  };
  advance_time(20);
  EXPECT_EQ(get_status().recovery_count, 0);
  advance_time(60);
  EXPECT_EQ(get_status().state, JobState::kPaused);
  EXPECT_THAT(get_status().message, HasSubstr("the index ceiling is exceeded"));
}

TEST(CopyStallTest, FrequentLeaderChangesDoNotHideACopyThatNeverStarts) {
  SimulatedCluster cluster(4, 1, 1'000'000'000);
  SimulatedJob job;
  job.settings.worker_count = 1;
  job.settings.keep_operator = true;
  const std::string job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_status(job_id).workers.empty(); }));
  SimulatedWorker& holder = cluster.workers.at(cluster.get_status(job_id).workers.at(0));
  holder.sends_files = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.state.attempts.empty(); }));
  for (int term = 0; term < 3 && !cluster.run_until_state(job_id, JobState::kPaused, 8); ++term)
    cluster.replace_leader();
  EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("has not started to copy it"));
  holder.sends_files = true;
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

}  // namespace
}  // namespace paulimesh
