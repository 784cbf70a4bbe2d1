#include "coordinator/state/job_lifecycle.h"

#include <gtest/gtest.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/simulated_cluster.h"
#include "coordinator/state/unique_numbers.h"

namespace paulimesh {
namespace {

JobRecord store_kept_job(SimulatedCluster& cluster) {
  SimulatedJob job;
  job.settings.keep_operator = true;
  const std::string job_id = cluster.submit_job(job);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.advance_time(1);
  return cluster.state.jobs.at(job_id).record;
}

TEST(JobLifecycleTest, TheRevisionOfARestartThatNeverBecameDurableIsNotRepeated) {
  SimulatedCluster cluster(2, 1, 1'000'000'000);
  const JobRecord record = store_kept_job(cluster);
  restart_job(cluster.state, record);
  const uint64_t lost_revision = cluster.state.jobs.at(record.id).record.revision;
  cluster.replace_leader();
  ASSERT_EQ(cluster.state.jobs.at(record.id).record.revision, record.revision);
  restart_job(cluster.state, record);
  EXPECT_NE(cluster.state.jobs.at(record.id).record.revision, lost_revision);
}

TEST(JobLifecycleTest, AJobWithADeletedJobsIdInheritsNeitherNumbersNorManifests) {
  SimulatedCluster cluster(2, 1, 1'000'000'000);
  const JobRecord deleted = store_kept_job(cluster);
  const CheckpointRecord orphan = *find_checkpoint(cluster.state, deleted.id, 0);
  delete_job(cluster.state, deleted.id);
  store_checkpoint(cluster.state, orphan);
  cluster.state.now = deleted.submitted_at;

  JobRecord submitted = deleted;
  submitted.state = JobState::kQueued;
  const ActiveJob& job = add_job(cluster.state, submitted);
  EXPECT_GT(job.record->sequence_number, deleted.sequence_number);
  EXPECT_NE(job.record->revision, deleted.revision);
  EXPECT_TRUE(job.runs.empty());
  EXPECT_TRUE(cluster.state.checkpoints.empty());

  cluster.advance_time(0.1);
  cluster.etcd["paulimesh/checkpoints/" + deleted.id + "/0"] = encode_record(orphan);
  cluster.replace_leader();
  EXPECT_EQ(find_checkpoint(cluster.state, deleted.id, 0), nullptr);
}

TEST(JobLifecycleTest, StoredJobsWithOneSequenceNumberAreAllListed) {
  ClusterState state;
  for (const char* job_id : {"a", "b"}) {
    JobRecord record;
    record.id = job_id;
    record.sequence_number = 7;
    record.state = JobState::kSucceeded;
    load_job(state, record);
  }
  EXPECT_EQ(state.jobs_by_sequence.size(), 2);
  EXPECT_EQ(state.jobs_by_user.at("").size(), 2);
}

TEST(UniqueNumbersTest, ALeaderWithASlowClockExceedsEveryEarlierNumber) {
  constexpr uint64_t kNumberCount = 3'000'000;
  ClusterState first;
  first.now = 1'800'000'000;
  begin_leader_term(first);
  uint64_t last_number = 0;
  for (uint64_t count = 0; count < kNumberCount; ++count) last_number = create_unique_number(first);
  ClusterState second;
  second.cluster = decode_record<ClusterRecord>(*first.writes.back().value);
  begin_leader_term(second);
  EXPECT_GT(create_unique_number(second), last_number);
}

}  // namespace
}  // namespace paulimesh
