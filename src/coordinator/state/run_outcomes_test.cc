#include "coordinator/state/run_outcomes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/state/membership.h"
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

// One worker finishes the runs of a sweep, and exchanges heartbeats with the leader.
class EndedAttemptsTest : public testing::Test {
 protected:
  static constexpr uint32_t kRunCount = 2000;
  static constexpr size_t kValueCount = 3000;

  EndedAttemptsTest() {
    SimulatedJob sweep;
    sweep.settings.run_count = kRunCount;
    job = &state.active_jobs.at(cluster.submit_job(sweep));
    state.durable_write_count = state.write_count;
  }

  void finish_run(uint32_t run_index, double step_seconds = 1e-3) {
    AttemptOrder order;
    order.plan.job_id = job->record->id;
    order.plan.run_index = run_index;
    AttemptReport report;
    report.attempt_id = order.plan.attempt_id = run_index + 1;
    report.phase = AttemptPhase::kFinished;
    report.step_index = 1;
    report.step_seconds = step_seconds;
    report.result.emplace().values = {std::vector<double>(kValueCount, 1.0 / 3)};
    ended_attempts.add_reports({order}, {report});
    add_outcome(state, *job, run_index, {});
  }

  void save_batch() {
    add_outcome_batch(state, *job, {}, select_batch_runs(*job));
    state.durable_write_count = state.write_count;
  }

  void exchange_heartbeat() {
    Heartbeat heartbeat;
    ended_attempts.fill_heartbeat(heartbeat);
    bool needs_update = false;
    const nlohmann::json reply = apply_heartbeat(state, encode_heartbeat(heartbeat), needs_update);
    ended_attempts.remove_saved(heartbeat, reply);
  }

  [[nodiscard]] Heartbeat make_registration() const {
    Heartbeat heartbeat;
    heartbeat.registration.emplace();
    ended_attempts.fill_heartbeat(heartbeat);
    return heartbeat;
  }

  [[nodiscard]] std::vector<uint32_t> list_kept_runs() const {
    const Heartbeat heartbeat = make_registration();
    std::vector<uint32_t> run_indices;
    for (const EndedAttempt& ended : heartbeat.registration->ended_attempts)
      run_indices.push_back(ended.order.plan.run_index);
    return run_indices;
  }

  SimulatedCluster cluster{1, 1, 1'000'000'000};
  ClusterState& state = cluster.state;
  ActiveJob* job = nullptr;
  EndedAttempts ended_attempts;
};

TEST_F(EndedAttemptsTest, DurableOutcomesLeaveTheWorkerInAnyOrder) {
  for (const uint32_t run_index : {5, 1, 3}) finish_run(run_index);
  add_outcome_batch(state, *job, {}, select_batch_runs(*job));
  finish_run(2);
  exchange_heartbeat();
  EXPECT_EQ(list_kept_runs(), (std::vector<uint32_t>{1, 2, 3, 5}));
  state.durable_write_count = state.write_count;
  store_job(state, *job->record);  // A later write that is not durable.
  exchange_heartbeat();
  EXPECT_EQ(list_kept_runs(), std::vector<uint32_t>{2});
}

TEST_F(EndedAttemptsTest, ARegistrationIsBoundedAndKeepsTheLongestRun) {
  finish_run(0, 100);
  for (uint32_t run_index = 1; run_index < 300; ++run_index) finish_run(run_index);
  EXPECT_LE(dump_json(encode_heartbeat(make_registration())).size(), (8 << 20) + 10'000);
  EXPECT_EQ(list_kept_runs().front(), 0);
  EXPECT_EQ(list_kept_runs().back(), 299);
}

TEST_F(EndedAttemptsTest, TheLeaderSavesBeforeAWorkerHasToDropAReport) {
  while (get_outcome_interval_seconds(*job) < 20) save_batch();
  uint32_t batch_count = 0;
  for (uint32_t run_index = 1; run_index < 300; ++run_index) {
    state.now += 0.05;
    finish_run(run_index);
    exchange_heartbeat();
    ASSERT_EQ(list_kept_runs(), job->unsaved_outcomes);
    if (!is_outcome_batch_due(state, *job)) continue;
    save_batch();
    ++batch_count;
  }
  EXPECT_LE(batch_count, 5);
}

TEST(RunOutcomesTest, NoRunStartsWhileTooManyOutcomesWaitForACopy) {
  SimulatedCluster cluster(1, 1, 1'000'000'000);
  SimulatedJob sweep;
  sweep.settings.run_count = 2000;
  ActiveJob& job = cluster.state.active_jobs.at(cluster.submit_job(sweep));
  constexpr size_t kResultBytes = 30'000;
  while (const std::optional<uint32_t> run_index = find_new_run(job))
    job.runs[*run_index].pending_outcome.emplace().result.values = {std::vector<double>(kResultBytes / sizeof(double))};
  EXPECT_LE((job.runs.size() - 1) * kResultBytes, kMaxUnsavedBytes);
  EXPECT_GE(job.runs.size() * kResultBytes, kMaxUnsavedBytes / 2);
  job.runs.begin()->second.pending_outcome.reset();
  EXPECT_TRUE(find_new_run(job));
}

}  // namespace
}  // namespace paulimesh
