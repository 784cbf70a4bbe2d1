#include "coordinator/state/previous_result.h"

#include <gtest/gtest.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// Returns the record of a job that has succeeded with a kept operator, in the previous arithmetic version.
JobRecord& store_earlier_job(SimulatedCluster& cluster) {
  SimulatedJob job;
  job.settings.keep_operator = true;
  const std::string job_id = cluster.submit_job(job);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  JobRecord& record = cluster.state.jobs.at(job_id).record;
  CheckpointRecord checkpoint = *find_checkpoint(cluster.state, job_id, 0);
  record.arithmetic_version = checkpoint.arithmetic_version = kArithmeticVersion - 1;
  record.result = FileReference{std::string("result") + kInlineSuffix};
  store_checkpoint(cluster.state, checkpoint);
  store_job(cluster.state, record);
  cluster.advance_time(1);
  return record;
}

TEST(PreviousResultTest, EveryPrefixOfARestartsWritesKeepsTheOperatorAndMixesNoArithmetics) {
  for (size_t durable_count = 0, write_count = 0; durable_count <= write_count; ++durable_count) {
    SCOPED_TRACE(durable_count);
    SimulatedCluster cluster(2, 1, 1'000'000'000);
    JobRecord updated = store_earlier_job(cluster);
    const std::vector<FileReference> files = find_checkpoint(cluster.state, updated.id, 0)->files;
    ++updated.settings.repeat;
    restart_job(cluster.state, updated);
    write_count = cluster.state.writes.size();
    for (size_t index = 0; index < durable_count; ++index) {
      const MetadataWrite& write = cluster.state.writes[index];
      cluster.etcd.erase(write.key);
      if (write.value) cluster.etcd[write.key] = *write.value;
    }
    cluster.replace_leader();

    const JobRecord& record = cluster.state.jobs.at(updated.id).record;
    const bool has_restarted = is_active(record.state);
    const CheckpointRecord* kept = find_kept_operator(cluster.state, has_restarted ? record.previous.at(0) : record, 0);
    ASSERT_NE(kept, nullptr);
    EXPECT_EQ(kept->files, files);
    EXPECT_EQ(record.arithmetic_version == kArithmeticVersion, has_restarted);
    EXPECT_EQ(cluster.state.checkpoints.size(), 1);
    EXPECT_TRUE(has_restarted || durable_count < write_count);
  }
}

}  // namespace
}  // namespace paulimesh
