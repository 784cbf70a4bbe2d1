#include "coordinator/state/run_outcomes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

TEST(RunOutcomesTest, ALongSweepKeepsItsSaveIntervalShortAndItsRecordSmall) {
  constexpr uint32_t kRunCount = 2000;
  constexpr uint64_t kRunBytes = 20'000;
  SimulatedCluster cluster(1, 1, 1'000'000'000);
  SimulatedJob sweep;
  sweep.settings.run_count = kRunCount;
  ClusterState& state = cluster.state;
  ActiveJob& job = state.active_jobs.at(cluster.submit_job(sweep));
  const size_t other_blob_count = state.cached_blobs.size();
  std::map<uint32_t, uint64_t> batch_bytes;
  for (uint32_t run_index = 0; run_index < kRunCount; ++run_index) {
    job.results.final_files[run_index].content_bytes = kRunBytes;
    add_outcome(state, job, run_index, {});
    const StagedBlob batch{{fmt::format("outcomes-{}{}", run_index, kInlineSuffix), 1, 0},
                           std::make_shared<const std::string>("x")};
    add_outcome_batch(state, job, batch, select_batch_runs(job), should_extend_last_batch(job));
    const uint32_t batch_index = job.results.batch_indices.at(run_index);
    ASSERT_EQ(job.record->outcome_batches.at(batch_index).name, batch.reference.name);
    ASSERT_LE(batch_bytes[batch_index] += kRunBytes, kBatchBytes);
    ASSERT_LE(get_outcome_interval_seconds(job), 20);
  }
  EXPECT_EQ(job.saved_run_count, kRunCount);
  EXPECT_LE(job.record->outcome_batches.size(), 50);
  EXPECT_EQ(state.cached_blobs.size() - other_blob_count, job.record->outcome_batches.size());
}

TEST(RunOutcomesTest, ABatchIsNotExtendedUntilItLeavesEtcd) {
  SimulatedCluster cluster(1, 1, 1'000'000'000);
  ActiveJob& job = cluster.state.active_jobs.at(cluster.submit_job({}));
  const auto save_batch = [&](uint64_t byte_count) {
    const StagedBlob batch{
        {fmt::format("outcomes-{}{}", job.record->outcome_batches.size(), kInlineSuffix), byte_count, 0},
        std::make_shared<const std::string>(byte_count, 'x')};
    add_outcome_batch(cluster.state, job, batch, {});
  };
  while (get_outcome_interval_seconds(job) < 20) save_batch(1000);
  EXPECT_TRUE(should_extend_last_batch(job));
  save_batch(kMaxInlineBytes * 3 / 4);
  EXPECT_FALSE(should_extend_last_batch(job));
}

TEST(RunOutcomesTest, ABatchIsDue60SecondsAfterTheStartOfItsOldestRun) {
  SimulatedCluster cluster(1, 1, 1'000'000'000);
  SimulatedJob sweep{.thread_seconds = 1000};
  sweep.settings.run_count = 3;
  ClusterState& state = cluster.state;
  ActiveJob& job = state.active_jobs.at(cluster.submit_job(sweep));
  ASSERT_TRUE(cluster.run_until([&] { return job.runs.contains(0) && job.runs.at(0).attempt_id != 0; }));
  const double started_at = state.attempts.at(job.runs.at(0).attempt_id).started_at;
  const auto save_batch = [&] {
    const StagedBlob batch{{fmt::format("outcomes-{}{}", job.record->outcome_batches.size(), kInlineSuffix), 1, 0},
                           std::make_shared<const std::string>("x")};
    add_outcome_batch(state, job, batch, select_batch_runs(job));
  };
  const auto is_due_after = [&](double seconds) {
    state.now = started_at + seconds;
    return is_outcome_batch_due(state, job);
  };
  state.now = started_at + 55;
  while (get_outcome_interval_seconds(job) < 20) save_batch();
  add_outcome(state, job, 0, {});
  EXPECT_FALSE(is_due_after(59));
  EXPECT_TRUE(is_due_after(60));

  // The deadline of a saved run does not apply to the next batch.
  save_batch();
  add_outcome(state, job, 2, {});
  EXPECT_FALSE(is_due_after(79));
  EXPECT_TRUE(is_due_after(81));
}

}  // namespace
}  // namespace paulimesh
