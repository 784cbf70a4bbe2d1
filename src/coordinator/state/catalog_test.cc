#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/metadata/etcd_cluster_id.h"
#include "coordinator/runtime/metadata_store.h"
#include "coordinator/state/batch_limit.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/simulated_cluster.h"
#include "coordinator/state/tombstones.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;

class CatalogTest : public testing::Test {
 protected:
  using Records = std::map<std::string, std::string>;

  std::string submit_kept_job(double thread_seconds = 10) {
    SimulatedJob job{.thread_seconds = thread_seconds, .step_count = 100};
    job.settings.worker_count = 2;
    job.settings.keep_operator = true;
    return cluster.submit_job(job);
  }
  std::string finish_kept_job() {
    const std::string job_id = submit_kept_job();
    EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
    cluster.advance_time(1);
    return job_id;
  }
  void wait_for_saved_layer(const std::string& job_id) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }));
    cluster.advance_time(1);
  }
  // Stores a result file on two workers, as the leader's upload does.
  FileReference upload_result(const std::string& job_id) {
    const std::string name = make_blob_file_name(state, make_file_name(state, job_id, "result-0123456789ab"));
    for (const char* worker : {"w0", "w1"}) cluster.workers.at(worker).files.insert(name);
    return {name};
  }
  void set_result(const std::string& job_id, const FileReference& result) {
    JobRecord updated = state.jobs.at(job_id).record;
    updated.result = result;
    replace_record(state, state.jobs.at(job_id).record, updated);
  }
  void change_leader() {
    cluster.replace_leader();
    cluster.advance_time(10);
  }
  void start_from_records(const Records& records) {
    cluster.etcd = records;
    change_leader();
  }
  void erase_catalog_versions() {
    for (auto& [name, worker] : cluster.workers) worker.catalog_versions.clear();
  }
  // Returns each copy as "worker/file".
  [[nodiscard]] std::set<std::string> list_copies() const {
    std::set<std::string> copies;
    for (const auto& [worker_name, worker] : cluster.workers) {
      for (const std::string& name : worker.files) copies.insert(fmt::format("{}/{}", worker_name, name));
    }
    return copies;
  }
  [[nodiscard]] size_t count_tombstones() const {
    return std::ranges::count_if(cluster.etcd,
                                 [](const auto& entry) { return entry.first.starts_with(kTombstonePrefix); });
  }
  void delete_other_jobs(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      add_job_tombstone(state, fmt::format("f{:015x}", index));
      queue_deletion(state, fmt::format("{}f{:015x}", kFinishedJobPrefix, index));
    }
    cluster.advance_time(300);
  }

  SimulatedCluster cluster{4, 1, 1'000'000'000};
  ClusterState& state = cluster.state;
};

TEST_F(CatalogTest, KeepsAndReportsUnknownFilesWithoutExpiry) {
  finish_kept_job();
  const Records outdated_records = cluster.etcd;
  const std::string job_id = finish_kept_job();
  set_result(job_id, upload_result(job_id));
  cluster.advance_time(1);
  const std::set<std::string> copies = list_copies();
  erase_catalog_versions();
  start_from_records(outdated_records);
  ASSERT_FALSE(state.catalog.is_behind());
  for (int index = 0; index < 120; ++index) {
    state.now += 24 * 3600;
    change_leader();
  }
  EXPECT_EQ(list_copies(), copies);
  EXPECT_THAT(state.catalog.jobs_with_unknown_files, ElementsAre(job_id));
  EXPECT_EQ(list_unknown_files(state, job_id).size(), 4);  // The result, the state and two term files.
}

TEST_F(CatalogTest, KeepsTheOperatorOfAJobThatRanWhileTheRecordsWereCopied) {
  const std::string job_id = submit_kept_job(100);
  cluster.advance_time(2);
  const Records outdated_records = cluster.etcd;
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(5);
  const std::set<std::string> copies = list_copies();
  ASSERT_EQ(copies.size(), 6);
  erase_catalog_versions();
  start_from_records(outdated_records);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(5);
  EXPECT_THAT(list_copies(), IsSupersetOf(copies));
}

TEST_F(CatalogTest, AnOutdatedCatalogChangesNothingUntilTheLatestReturns) {
  const std::string job_id = submit_kept_job(100);
  wait_for_saved_layer(job_id);
  const Records outdated_records = cluster.etcd;
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(5);
  const Records latest_records = cluster.etcd;
  const std::set<std::string> copies = list_copies();
  start_from_records(outdated_records);
  change_leader();
  cluster.advance_time(200);
  EXPECT_EQ(cluster.get_status(job_id).state, JobState::kPaused);
  EXPECT_THAT(cluster.get_status(job_id).message, HasSubstr("paulimesh catalog accept"));
  EXPECT_EQ(list_copies(), copies);
  start_from_records(latest_records);
  EXPECT_FALSE(state.catalog.is_behind());
  EXPECT_THAT(state.catalog.jobs_with_unknown_files, IsEmpty());
  EXPECT_EQ(list_copies(), copies);
}

TEST_F(CatalogTest, AcceptanceLastsAndKeepsEvenIntermediateSaves) {
  const std::string job_id = submit_kept_job(100);
  cluster.advance_time(2);
  const Records outdated_records = cluster.etcd;
  wait_for_saved_layer(job_id);
  finish_job(state, state.active_jobs.at(job_id), JobState::kFailed, {{"message", "failed"}});
  cluster.advance_time(5);
  const std::set<std::string> copies = list_copies();
  ASSERT_EQ(copies.size(), 6);
  cluster.kill_worker("w3");
  start_from_records(outdated_records);
  ASSERT_TRUE(state.catalog.is_behind());
  accept_catalog(state);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(1);
  cluster.restart_worker("w3");
  change_leader();
  EXPECT_FALSE(state.catalog.is_behind());
  EXPECT_THAT(list_copies(), IsSupersetOf(copies));
  EXPECT_EQ(discard_unknown_files(state, job_id), 3);
  cluster.advance_time(1);
  EXPECT_EQ(cluster.count_files(), 6);
  EXPECT_THAT(state.catalog.jobs_with_unknown_files, IsEmpty());
}

// While the clock is behind the stored term, each start from the same records begins the same term.
TEST_F(CatalogTest, KeepsLaterResultsWhoseTermAnOutdatedLeaderRepeats) {
  state.cluster.leader_term += 8 * 3600;
  change_leader();
  const Records outdated_records = cluster.etcd;
  const uint64_t outdated_term = state.cluster.leader_term;
  change_leader();
  const uint64_t repeated_term = state.cluster.leader_term;
  finish_kept_job();
  const std::set<std::string> copies = list_copies();
  state.cluster.leader_term = outdated_term;
  start_from_records(outdated_records);
  ASSERT_EQ(state.cluster.leader_term, repeated_term);
  ASSERT_TRUE(state.catalog.is_behind());
  accept_catalog(state);
  for (int index = 0; index < 3; ++index) finish_kept_job();
  for (const auto& [job_id, files] : state.files) state.jobs_with_changed_files.insert(job_id);
  cluster.advance_time(5);
  EXPECT_THAT(list_copies(), IsSupersetOf(copies));
}

TEST_F(CatalogTest, MoreWritesInARepeatedTermDoNotHideTheMissingOnes) {
  state.cluster.leader_term += 8 * 3600;
  change_leader();
  const Records outdated_records = cluster.etcd;
  const uint64_t outdated_term = state.cluster.leader_term;
  change_leader();
  finish_kept_job();
  cluster.kill_worker("w3");
  for (const char* name : {"w0", "w1", "w2"}) cluster.workers.at(name).catalog_versions.clear();
  state.cluster.leader_term = outdated_term;
  start_from_records(outdated_records);
  for (int index = 0; index < 3; ++index) finish_kept_job();
  ASSERT_FALSE(state.catalog.is_behind());
  cluster.restart_worker("w3");
  cluster.advance_time(1);
  EXPECT_TRUE(state.catalog.is_behind());
}

TEST_F(CatalogTest, KeepsLaterResultsWhoseTermIsAheadOfTheClock) {
  finish_kept_job();
  const Records outdated_records = cluster.etcd;
  const uint64_t outdated_term = state.cluster.leader_term;
  state.cluster.leader_term += 8 * 3600;
  change_leader();
  const uint64_t later_term = state.cluster.leader_term;
  finish_kept_job();
  const std::set<std::string> copies = list_copies();
  state.cluster.leader_term = outdated_term;
  start_from_records(outdated_records);
  ASSERT_TRUE(state.catalog.is_behind());
  accept_catalog(state);
  cluster.advance_time(5);
  change_leader();
  EXPECT_GT(state.cluster.leader_term, later_term);
  EXPECT_EQ(list_copies(), copies);
}

TEST_F(CatalogTest, AWorkerThatReturnsLateRevealsMissingWrites) {
  const Records outdated_records = cluster.etcd;
  finish_kept_job();
  cluster.kill_worker("w3");
  for (const char* name : {"w0", "w1", "w2"}) cluster.workers.at(name).catalog_versions.clear();
  start_from_records(outdated_records);
  for (int index = 0; index < 3; ++index) finish_kept_job();
  ASSERT_FALSE(state.catalog.is_behind());
  cluster.restart_worker("w3");
  cluster.advance_time(1);
  EXPECT_THAT(state.catalog.rollback_message, HasSubstr("worker w3"));
}

TEST_F(CatalogTest, AForcedStartAcceptsMissingWrites) {
  const Records outdated_records = cluster.etcd;
  const std::string job_id = finish_kept_job();
  cluster.etcd_cluster_id = "2";
  start_from_records(outdated_records);
  EXPECT_FALSE(state.catalog.is_behind());
  EXPECT_THAT(state.catalog.jobs_with_unknown_files, ElementsAre(job_id));
}

TEST_F(CatalogTest, AChangeOfHostsAcceptsNoMissingWrites) {
  const Records outdated_records = cluster.etcd;
  finish_kept_job();
  cluster.etcd_cluster_id = std::to_string(make_rebuilt_cluster_id(1, RebuildCause::kChangedHosts));
  change_leader();
  EXPECT_FALSE(state.catalog.is_behind());
  start_from_records(outdated_records);
  EXPECT_TRUE(state.catalog.is_behind());
  cluster.etcd_cluster_id = std::to_string(make_rebuilt_cluster_id(1, RebuildCause::kForcedStart));
  change_leader();
  EXPECT_FALSE(state.catalog.is_behind());
}

TEST_F(CatalogTest, NeitherUncommittedWritesNorALongAbsenceStopTheCluster) {
  finish_kept_job();
  cluster.has_quorum = false;
  submit_kept_job();
  cluster.advance_time(5);
  cluster.has_quorum = true;
  change_leader();
  ASSERT_FALSE(state.catalog.is_behind());
  cluster.kill_worker("w3");
  for (int index = 0; index < 250; ++index) {
    queue_deletion(state, std::string(kTokenPrefix) + "absent");
    cluster.advance_time(0.2);
    cluster.replace_leader();
  }
  cluster.restart_worker("w3");
  cluster.advance_time(10);
  EXPECT_FALSE(state.catalog.is_behind());
  EXPECT_EQ(state.cluster.final_write_counts.size(), 200);
}

TEST_F(CatalogTest, IsCheckedOnceHalfOfTheWorkersHaveRegistered) {
  for (const char* name : {"w1", "w2", "w3"}) cluster.kill_worker(name);
  cluster.replace_leader();
  cluster.advance_time(1);
  EXPECT_FALSE(is_catalog_checked(state));
  cluster.restart_worker("w1");
  cluster.advance_time(1);
  ASSERT_TRUE(state.adoption_deadline);
  EXPECT_TRUE(is_catalog_checked(state));
}

TEST_F(CatalogTest, ATombstoneIsInTheTransactionThatSupersedesItsFiles) {
  const std::string job_id = finish_kept_job();
  set_result(job_id, upload_result(job_id));
  cluster.advance_time(1);
  change_leader();
  const std::set<std::string> copies = list_copies();
  cluster.has_quorum = false;
  for (int index = 0; index < 118; ++index) queue_deletion(state, fmt::format("{}{}", kTokenPrefix, index));
  set_result(job_id, {make_file_name(state, job_id, "result") + kInlineSuffix});
  delete_checkpoint(state, job_id, 0);
  std::deque<MetadataWrite> writes = state.writes;
  cluster.advance_time(5);
  EXPECT_EQ(list_copies(), copies);
  EXPECT_EQ(take_write_batch(writes).size(), 118);
  std::vector<std::string> keys;
  for (const MetadataWrite& write : take_write_batch(writes)) keys.push_back(write.key);
  const auto is_tombstone = testing::StartsWith(kTombstonePrefix);
  EXPECT_THAT(keys, ElementsAre(is_tombstone, kFinishedJobPrefix + job_id, kActiveJobPrefix + job_id, is_tombstone,
                                testing::StartsWith(kCheckpointPrefix)));
  cluster.kill_worker("w0");
  cluster.has_quorum = true;
  cluster.advance_time(5);
  change_leader();
  cluster.restart_worker("w0");
  cluster.advance_time(5);
  EXPECT_THAT(list_copies(), IsEmpty());
}

TEST_F(CatalogTest, ATombstoneDoesNotCoverALaterJobWithTheSameId) {
  const std::string job_id = finish_kept_job();
  delete_job(state, job_id);
  cluster.advance_time(1);
  const Records outdated_records = cluster.etcd;
  cluster.jobs.erase(job_id);
  ASSERT_EQ(finish_kept_job(), job_id);
  erase_catalog_versions();
  start_from_records(outdated_records);
  EXPECT_EQ(cluster.count_files(), 6);
}

TEST_F(CatalogTest, TombstonesAreBoundedAndWaitForAWorkerThatIsDown) {
  const std::string job_id = finish_kept_job();
  set_result(job_id, upload_result(job_id));
  cluster.advance_time(1);
  cluster.kill_worker("w0");
  cluster.advance_time(10);
  delete_job(state, job_id);
  delete_other_jobs(12'000);
  change_leader();
  EXPECT_EQ(count_tombstones(), 12'001);
  cluster.restart_worker("w0");
  cluster.advance_time(60);
  EXPECT_THAT(list_copies(), IsEmpty());
  EXPECT_EQ(count_tombstones(), 10'000);
  cluster.kill_worker("w0");
  cluster.advance_time(10);
  delete_other_jobs(91'000);
  EXPECT_EQ(count_tombstones(), 100'000);
}

TEST_F(CatalogTest, AttemptsAndIntermediateSavesWriteNoTombstones) {
  SimulatedJob sweep{.thread_seconds = 20};
  sweep.settings.run_count = 20;
  const std::string job_id = cluster.submit_job(sweep);
  wait_for_saved_layer(job_id);
  cluster.replace_leader();
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(1);
  EXPECT_GT(cluster.count_events("checkpoint_committed"), 20);
  EXPECT_EQ(count_tombstones(), 0);
  EXPECT_THAT(list_copies(), IsEmpty());
}

TEST_F(CatalogTest, DeletesAnIncompleteSaveAfterAPowerLoss) {
  const std::string job_id = submit_kept_job(100);
  wait_for_saved_layer(job_id);
  cluster.has_quorum = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_files() == 12; }));
  for (const auto& [name, worker] : cluster.workers) {
    cluster.kill_worker(name);
    cluster.restart_worker(name);
  }
  cluster.has_quorum = true;
  cluster.replace_leader();
  cluster.advance_time(2);
  EXPECT_EQ(cluster.count_files(), 6);
}

TEST_F(CatalogTest, DeletesItsOwnAbandonedUploadsButNoFileOfAnotherStore) {
  const std::string foreign_name = "ffffffff-0000000000000009-result";
  upload_result("0000000000000009");
  cluster.workers.at("w0").files.insert(foreign_name);
  cluster.advance_time(1);
  EXPECT_THAT(list_copies(), ElementsAre("w0/" + foreign_name));
}

TEST_F(CatalogTest, UnknownFilesDoNotDelayADrain) {
  cluster.workers.at("w0").files = {make_file_name(state, "0000000000000009", "result")};
  cluster.advance_time(1);
  EXPECT_EQ(cluster.count_events("unknown_files_kept"), 1);
  EXPECT_TRUE(is_drained(state, state.workers.at("w0")));
}

TEST_F(CatalogTest, FilesOfMissingWritesLeaveADrainingWorker) {
  finish_kept_job();
  const Records outdated_records = cluster.etcd;
  const std::string job_id = finish_kept_job();
  start_from_records(outdated_records);
  accept_catalog(state);
  cluster.advance_time(1);
  const std::string name = list_unknown_files(state, job_id).at(0);
  const std::vector<WorkerState*> holders = state.files.at(job_id).at(name).holders;
  for (WorkerState* holder : holders) {
    holder->record.is_draining = true;
    recount_files(state, *holder);
  }
  EXPECT_FALSE(is_drained(state, *holders.at(0)));
  ASSERT_TRUE(
      cluster.run_until([&] { return is_drained(state, *holders.at(0)) && is_drained(state, *holders.at(1)); }));
  EXPECT_EQ(count_copies(state, name, false), 2);
}

TEST_F(CatalogTest, FilesOfMissingWritesGoToWorkersOfEarlierReleases) {
  finish_kept_job();
  const Records outdated_records = cluster.etcd;
  const std::string job_id = finish_kept_job();
  start_from_records(outdated_records);
  accept_catalog(state);
  cluster.advance_time(1);
  for (auto& [name, worker] : state.workers) worker.record.identity.arithmetic_version = kArithmeticVersion - 1;
  WorkerState& holder = *state.files.at(job_id).begin()->second.holders.front();
  holder.record.is_draining = true;
  recount_files(state, holder);
  EXPECT_TRUE(cluster.run_until([&] { return is_drained(state, holder); }, 10));
}

TEST_F(CatalogTest, AJobFailsBeforeItsRecordExceedsTheRequestLimitOfEtcd) {
  constexpr size_t kMaxRequestBytes = 3 << 19;
  SimulatedJob sweep{.thread_seconds = 1000};
  sweep.settings.run_count = 100'000;
  const std::string job_id = cluster.submit_job(sweep);
  JobRecord& record = state.jobs.at(job_id).record;
  const auto make_batch = [&] {
    const std::string name = make_blob_file_name(state, make_file_name(state, job_id, "outcomes-0123456789ab"));
    return FileReference{name + "000000", kBatchBytes, UINT64_MAX};  // Real numbers have more digits.
  };
  while (record.outcome_batches.size() + 1 < kMaxBatchCount) record.outcome_batches.push_back(make_batch());
  cluster.advance_time(0.3);
  ASSERT_TRUE(is_active(record.state));
  for (int index = 0; index < 100; ++index)
    state.writes.push_back({"blob", std::make_shared<std::string>(10'000, 'x')});
  add_outcome_batch(state, state.active_jobs.at(job_id), {make_batch(), nullptr}, {}, true);
  add_outcome_batch(state, state.active_jobs.at(job_id), {make_batch(), nullptr}, {});
  for (std::deque<MetadataWrite> writes = state.writes; !writes.empty();) {
    size_t byte_count = 0;
    for (const MetadataWrite& write : take_write_batch(writes)) byte_count += write.value ? write.value->size() : 0;
    EXPECT_LT(byte_count, kMaxRequestBytes * 3 / 4);
  }
  cluster.advance_time(0.3);
  EXPECT_EQ(record.state, JobState::kFailed);
  EXPECT_THAT(record.error.at("message").get<std::string>(), HasSubstr("limit of 8192 batches"));
}

TEST(CatalogWitnessRequirementTest, OnlyTheFirstLeaderNeedsNoWorkerOrAcceptance) {
  ClusterState state;
  load_catalog_version(state, CatalogVersion(), "etcd-id");
  EXPECT_TRUE(state.catalog.is_witnessed);
  state.cluster.leader_term = 1;
  load_catalog_version(state, CatalogVersion(), "etcd-id");
  EXPECT_FALSE(state.catalog.is_witnessed);
  accept_catalog(state);
  EXPECT_TRUE(state.catalog.is_witnessed);
}

}  // namespace
}  // namespace paulimesh
