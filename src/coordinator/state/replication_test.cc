#include "coordinator/state/replication.h"

#include <gmock/gmock.h>

#include "coordinator/state/desired_state.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/request_error.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReplicationTest : public testing::Test {
 protected:
  void submit_kept_job(uint32_t copy_count = 2) {
    SimulatedJob job;
    job.settings.worker_count = 1;
    job.settings.copy_count = copy_count;
    job.settings.keep_operator = true;
    job_id = cluster.submit_job(job);
  }

  void store_operator(uint32_t copy_count = 2) {
    submit_kept_job(copy_count);
    ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
    cluster.advance_time(2);
  }

  // Returns the name of the worker whose final operator waits for its copy.
  std::string compute_without_sending_files() {
    submit_kept_job();
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_status(job_id).workers.empty(); }));
    std::string name = cluster.get_status(job_id).workers.at(0);
    cluster.workers.at(name).sends_files = false;
    EXPECT_TRUE(cluster.run_until([&] { return cluster.state.attempts.empty(); }));
    return name;
  }

  [[nodiscard]] std::vector<std::string> list_holder_names() const {
    std::vector<std::string> names;
    for (const auto& [name, worker] : cluster.workers) {
      if (!worker.files.empty()) names.push_back(name);
    }
    return names;
  }

  [[nodiscard]] std::optional<size_t> get_count() const { return count_under_replicated_jobs(cluster.state); }

  SimulatedCluster cluster{4, 1, 1'000'000'000};
  std::string job_id;
};

TEST_F(ReplicationTest, NewLeadersContinueTheTimeoutOfAFinalOperatorsCopy) {
  const std::string holder_name = compute_without_sending_files();
  for (auto& [name, worker] : cluster.workers) worker.has_disk_error = name != holder_name;
  ASSERT_FALSE(cluster.run_until_state(job_id, JobState::kPaused, 8));
  cluster.replace_leader();
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kPaused, 8));
  EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("saving the final operator needs a copy"));
  cluster.workers.at(holder_name).sends_files = true;
  for (auto& [name, worker] : cluster.workers) worker.has_disk_error = false;
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST_F(ReplicationTest, CopiesOnAFailedOrHungDiskAreMadeAgain) {
  store_operator();
  for (bool WorkerReport::*fault : {&WorkerReport::is_disk_failed, &WorkerReport::is_disk_hung}) {
    const std::vector<std::string> names = list_holder_names();
    const auto name = std::ranges::find_if(
        names, [&](const std::string& item) { return has_working_disk(cluster.state.workers.at(item)); });
    cluster.workers.at(*name).base_report.*fault = true;
    cluster.advance_time(0.05);
    EXPECT_NE(get_count(), 0);
    ASSERT_TRUE(cluster.run_until([&] { return get_count() == 0; }, 10));
    EXPECT_EQ(list_holder_names().size(), names.size() + 1);
    EXPECT_FALSE(is_usable(cluster.state, cluster.state.workers.at(*name)));
  }
}

TEST_F(ReplicationTest, NothingIsRepairedOrDrainedWhileAHolderHasUnverifiedFiles) {
  store_operator();
  const std::vector<std::string> names = list_holder_names();
  set_worker_draining(cluster.state, names[0], true);
  EXPECT_NE(get_count(), 0);
  cluster.workers.at(names[1]).base_report.unverified_file_count = 1;
  cluster.advance_time(10);
  EXPECT_EQ(get_count(), std::nullopt);
  EXPECT_FALSE(is_drained(cluster.state, cluster.state.workers.at(names[0])));
  cluster.workers.at(names[1]).base_report.unverified_file_count = 0;
  cluster.advance_time(1);
  EXPECT_EQ(get_count(), 0);
  EXPECT_TRUE(is_drained(cluster.state, cluster.state.workers.at(names[0])));
}

TEST_F(ReplicationTest, TheCountIsNeverZeroAfterALossUntilTheRepair) {
  store_operator();
  cluster.workers.at(list_holder_names()[0]).files.clear();
  cluster.advance_time(0.05);
  EXPECT_NE(get_count(), 0);
  ASSERT_TRUE(cluster.run_until([&] { return get_count() == 0; }, 10));
  for (const std::string& name : list_holder_names()) cluster.kill_worker(name);
  cluster.advance_time(10);
  cluster.replace_leader();
  cluster.advance_time(10);
  EXPECT_EQ(get_count(), 1);
}

TEST_F(ReplicationTest, CopiesAboveTheMachineCountAreNotMissing) {
  store_operator(5);
  EXPECT_EQ(get_count(), 0);
  cluster.kill_worker("w0");
  cluster.advance_time(10);
  EXPECT_EQ(get_count(), 1);
}

TEST_F(ReplicationTest, ADrainedWorkerGetsNoFile) {
  for (const char* name : {"w1", "w2", "w3"}) set_worker_draining(cluster.state, name, true);
  EXPECT_EQ(choose_upload_targets(cluster.state, "file", 1, 2, false).size(), 1);
  submit_kept_job();
  cluster.advance_time(30);
  EXPECT_THAT(list_holder_names(), ElementsAre("w0"));
  EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("needs a second machine (w1 is draining"));
}

TEST_F(ReplicationTest, ForgettingAWorkerThatANewLeaderAwaitsCanBeRetried) {
  cluster.advance_time(1);
  cluster.kill_worker("w1");
  cluster.replace_leader();
  EXPECT_THAT([&] { forget_worker(cluster.state, "w1"); },
              ::testing::Throws<RequestError>(::testing::Field(&RequestError::kind, RequestErrorKind::kUnavailable)));
  cluster.advance_time(30);
  forget_worker(cluster.state, "w1");
  EXPECT_FALSE(cluster.state.workers.contains("w1"));
}

TEST_F(ReplicationTest, ADrainingWorkerGetsFilesOnlyIfItCannotBeRemoved) {
  store_operator(4);
  for (const char* name : {"w2", "w3"}) set_worker_draining(cluster.state, name, true);
  cluster.kill_worker("w1");
  cluster.advance_time(10);
  EXPECT_EQ(choose_upload_targets(cluster.state, "file", 1, 2, false).size(), 1);
  forget_worker(cluster.state, "w1");
  EXPECT_EQ(choose_upload_targets(cluster.state, "file", 1, 2, false).size(), 2);
  EXPECT_EQ(choose_upload_targets(cluster.state, "file", 1, 2, true).size(), 1);
  store_operator();
}

TEST_F(ReplicationTest, TheFilesOfADamagedJobAreCopiedAgain) {
  store_operator();
  cluster.state.jobs.at(job_id).record.is_damaged = true;
  cluster.state.checkpoints.clear();
  SimulatedWorker& worker = cluster.workers.at(list_holder_names()[0]);
  const size_t file_count = cluster.count_files();
  worker.files.clear();
  cluster.advance_time(10);
  EXPECT_EQ(cluster.count_files(), file_count);
}

TEST_F(ReplicationTest, AJobWithoutAnIntactRecordLacksNoCopy) {
  store_operator();
  JobRecord& record = cluster.state.jobs.at(job_id).record;
  record.is_damaged = true;
  record.input = {};
  mark_job_written(cluster.state, job_id);
  cluster.advance_time(2);
  EXPECT_EQ(get_count(), 0);
}

TEST_F(ReplicationTest, ADrainSaysThatNoDiskHasSpace) {
  store_operator();
  const std::string name = list_holder_names().front();
  for (auto& [worker_name, worker] : cluster.workers) worker.disk_bytes = 1000;
  cluster.advance_time(1);
  set_worker_draining(cluster.state, name, true);
  cluster.advance_time(5);
  const nlohmann::json status = build_cluster_status(cluster.state).at("workers").at(std::stoul(name.substr(1)));
  EXPECT_EQ(status.at("state"), "draining");
  EXPECT_THAT(status.at("message").get<std::string>(),
              HasSubstr("waiting for a file of job " + job_id + ": no other worker can store it"));
}

class UnreportedFileTest : public ReplicationTest {
 protected:
  void SetUp() override {
    SimulatedJob job{.thread_seconds = 1000, .step_count = 10'000, .save_interval_seconds = 1000};
    job.settings.worker_count = 1;
    job_id = cluster.submit_job(job);
    cluster.advance_time(5);
    plan = *cluster.state.attempts.begin()->second.plan;
    member_name = plan.members.front().worker.name;
  }

  std::string write_file(const std::string& worker_name, const std::string& suffix) {
    cluster.workers.at(worker_name).files.insert(plan.file_prefix + suffix);
    cluster.advance_time(2);
    return plan.file_prefix + suffix;
  }

  AttemptPlan plan;
  std::string member_name;
};

TEST_F(UnreportedFileTest, ItDoesNotDelayTheDrainOfAMemberThatHasLeft) {
  const std::string file_name = write_file(member_name, "a.result");
  EXPECT_TRUE(cluster.workers.at(member_name).files.contains(file_name));
  set_worker_draining(cluster.state, member_name, true);
  EXPECT_TRUE(cluster.run_until([&] { return is_drained(cluster.state, cluster.state.workers.at(member_name)); }, 20));
  EXPECT_TRUE(cluster.state.attempts.contains(plan.attempt_id));
}

TEST_F(UnreportedFileTest, OnlyAMemberKeepsIt) {
  write_file(member_name, "e1-s1-r0-a-intermediate.terms");
  write_file(member_name == "w0" ? "w1" : "w0", "e1-s1-r0-a-intermediate.terms");
  EXPECT_THAT(list_holder_names(), ElementsAre(member_name));
}

TEST_F(UnreportedFileTest, AResultIsDeletedOnceALaterOneIsReported) {
  write_file(member_name, "c.result");
  const std::string reported_name = write_file(member_name, "b.result");
  const std::string later_name = write_file(member_name, "a.result");
  cluster.state.active_jobs.at(job_id).results.partial_files[0].file = {reported_name, 1};
  cluster.advance_time(2);
  EXPECT_THAT(cluster.workers.at(member_name).files, ElementsAre(later_name, reported_name));
}

TEST_F(ReplicationTest, AnOutdatedRegistrationOpensNoSession) {
  cluster.kill_worker("w0");
  cluster.advance_time(10);
  Heartbeat heartbeat;
  heartbeat.key = {"w0", "0", cluster.state.cluster.leader_term};
  heartbeat.sequence_number = 1;
  heartbeat.registration.emplace().identity = cluster.workers.at("w0").identity;
  bool needs_update = false;
  apply_heartbeat(cluster.state, heartbeat, needs_update);
  EXPECT_FALSE(cluster.state.workers.at("w0").is_up);
  cluster.restart_worker("w0");
  cluster.advance_time(1);
  apply_heartbeat(cluster.state, heartbeat, needs_update);
  EXPECT_EQ(cluster.state.workers.at("w0").incarnation, "1");
}

TEST_F(ReplicationTest, ACopyInProgressHasNoDeadline) {
  compute_without_sending_files();
  cluster.advance_time(1);
  for (auto& [name, worker] : cluster.workers) {
    for (const auto& [file_name, location] : cluster.state.workers.at(name).files_to_copy) {
      worker.base_report.copied_bytes[file_name] = 1;
    }
  }
  const auto has_lost_order = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.base_report.copied_bytes, [&](const auto& progress) {
      return !cluster.state.workers.at(entry.first).files_to_copy.contains(progress.first);
    });
  };
  const auto has_changed = [&] {
    return cluster.get_status(job_id).state != JobState::kRunning ||
           std::ranges::any_of(cluster.workers, has_lost_order);
  };
  EXPECT_FALSE(cluster.run_until(has_changed, 300));
  EXPECT_EQ(get_count(), 0);
}

TEST_F(ReplicationTest, AFinalOperatorOnACutOffWorkerIsRecomputed) {
  const std::string holder_name = compute_without_sending_files();
  ASSERT_TRUE(cluster.run_until(
      [&] {
        for (auto& [name, worker] : cluster.workers) {
          if (!cluster.state.workers.at(name).files_to_copy.empty()) worker.unreachable_peers = {holder_name};
        }
        return cluster.get_status(job_id).state == JobState::kSucceeded;
      },
      30));
  EXPECT_EQ(cluster.count_events("worker_isolated"), 1);
}

TEST(CopyOrderTest, UsersAndJobsTakeTurnsAndRepairsComeLast) {
  ClusterState state;
  state.cluster = {"0123abcd", 1};
  WorkerState worker;
  const auto add_copy = [&](char job_digit, const std::string& user, std::optional<double> pending_since) {
    const std::string job_id(16, job_digit);
    const FileReference file{make_file_name(state, job_id, std::to_string(worker.files_to_copy.size()))};
    worker.files_to_copy[file.name].file = file;
    ActiveJob& job = state.active_jobs[job_id];
    job.record = &state.jobs[job_id].record;
    job.record->user = user;
    if (pending_since) {
      ActiveRun& run = job.runs[worker.files_to_copy.size()];
      run.pending_checkpoint.emplace().files = {file};
      run.pending_since = *pending_since;
    }
    return file.name;
  };
  const std::string repair = add_copy('1', "ada", std::nullopt);
  const std::string third_point = add_copy('1', "ada", 3);
  const std::string second_point = add_copy('1', "ada", 2);
  const std::string first_point = add_copy('1', "ada", 1);
  const std::string small_job = add_copy('2', "ada", 4);
  const std::string other_user = add_copy('3', "bob", 5);
  const DesiredState desired = build_desired_state(state, worker, {});
  std::vector<std::string> ordered_names;
  ordered_names.reserve(desired.files_to_copy.size());
  for (const FileLocation& location : desired.files_to_copy) ordered_names.push_back(location.file.name);
  EXPECT_THAT(ordered_names, ElementsAre(small_job, other_user, first_point, second_point, third_point, repair));
  EXPECT_EQ(desired.background_copy_count, 1);
}

}  // namespace
}  // namespace paulimesh
