#include <gmock/gmock.h>

#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// One worker, whose disk rejects the final write of a long run that has reserved most of its memory.
class RejectedWriteTest : public testing::TestWithParam<SchedulingPolicy> {
 protected:
  static constexpr uint64_t kWorkerBytes = 25'000'000'000;

  std::string submit_large_job(bool keep_operator) {
    SimulatedJob job{.term_count = kWorkerBytes / 2 / kSimulatedBytesPerTerm, .thread_seconds = 100};
    job.settings.keep_operator = keep_operator;
    return cluster.submit_job(job);
  }

  // The simulated workers do not report this obstacle, so it lasts until the next heartbeat.
  void reject_final_writes() {
    for (auto& [attempt_id, attempt] : cluster.state.attempts) {
      AttemptReport& report = attempt.members.front().report.value();
      report.obstacle = StallCause::kFinalWrite;
      report.reserved_memory_bytes = kWorkerBytes;
      cluster.state.active_jobs.at(attempt.plan->job_id).runs.at(0).recovery.blocked_since = cluster.state.now - 60;
    }
    for (int pass = 0; pass < 3; ++pass) update_cluster(cluster.state);
  }

  [[nodiscard]] std::vector<std::string> list_started_jobs() const {
    std::vector<std::string> job_ids;
    job_ids.reserve(cluster.state.attempts.size());
    for (const auto& [attempt_id, attempt] : cluster.state.attempts) job_ids.push_back(attempt.plan->job_id);
    return job_ids;
  }

  SimulatedCluster cluster{1, 1, kWorkerBytes, {.policy = GetParam()}};
};

TEST_P(RejectedWriteTest, AJobWithoutKeepOperatorReplacesThePausedRunOnce) {
  const std::string paused_id = submit_large_job(false);
  cluster.advance_time(30);
  const std::string keeping_id = submit_large_job(true);
  const std::string later_id = submit_large_job(false);
  cluster.advance_time(10);
  ASSERT_THAT(list_started_jobs(), testing::ElementsAre(paused_id));
  reject_final_writes();
  ASSERT_THAT(list_started_jobs(), testing::ElementsAre(later_id));
  cluster.advance_time(30);
  reject_final_writes();
  EXPECT_THAT(list_started_jobs(), testing::ElementsAre(later_id));
  for (const std::string& job_id : {later_id, paused_id, keeping_id})
    EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1000));
}

TEST_P(RejectedWriteTest, AJobWithKeepOperatorDiscardsNoPausedRun) {
  const std::string paused_id = submit_large_job(true);
  cluster.advance_time(30);
  submit_large_job(true);
  cluster.advance_time(10);
  reject_final_writes();
  EXPECT_THAT(list_started_jobs(), testing::ElementsAre(paused_id));
  EXPECT_EQ(cluster.get_status(paused_id).state, JobState::kPaused);
}

INSTANTIATE_TEST_SUITE_P(Policies, RejectedWriteTest,
                         testing::Values(SchedulingPolicy::kFairShare, SchedulingPolicy::kFirstInFirstOut));

}  // namespace
}  // namespace paulimesh
