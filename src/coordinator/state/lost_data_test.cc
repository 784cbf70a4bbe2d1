#include "coordinator/state/lost_data.h"

#include <gmock/gmock.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class LostDataTest : public testing::Test {
 protected:
  void submit_job(double thread_seconds) {
    SimulatedJob job{.thread_seconds = thread_seconds};
    job.settings.worker_count = 1;
    job.settings.keep_operator = true;
    job_id = cluster.submit_job(job);
  }

  void kill_holders() {
    for (const auto& [name, worker] : cluster.workers) {
      if (!worker.files.empty()) holder_names.push_back(name);
    }
    ASSERT_EQ(holder_names.size(), 2);
    for (const std::string& name : holder_names) cluster.kill_worker(name);
    cluster.advance_time(5);
  }

  void store_operator_and_kill_holders() {
    submit_job(1);
    ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
    cluster.advance_time(2);
    kill_holders();
  }

  void forget_holders() {
    for (const std::string& name : holder_names) forget_worker(cluster.state, name);
    cluster.advance_time(1);
  }

  [[nodiscard]] std::vector<std::string> get_lost_data() const { return cluster.get_status(job_id).lost_data; }

  SimulatedCluster cluster{4, 1, 1'000'000'000};
  std::string job_id;
  std::vector<std::string> holder_names;
};

TEST_F(LostDataTest, AFileIsLostOnlyOnceNoKnownWorkerMayHaveIt) {
  store_operator_and_kill_holders();
  forget_worker(cluster.state, holder_names[0]);
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());

  SimulatedWorker& worker = cluster.workers.at(holder_names[1]);
  const std::set<std::string> file_names = std::exchange(worker.files, {});
  worker.base_report.unreadable_file_count = file_names.size();
  cluster.restart_worker(holder_names[1]);
  cluster.advance_time(2);
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());

  worker.base_report.unreadable_file_count = 0;
  cluster.advance_time(2);
  EXPECT_THAT(get_lost_data(), testing::ElementsAre("operator"));
  EXPECT_THAT(cluster.get_status(job_id).message, testing::HasSubstr("`resume` recomputes it"));
}

TEST_F(LostDataTest, ANewLeaderReportsTheLossOnlyAfterItsAdoption) {
  store_operator_and_kill_holders();
  forget_holders();
  cluster.replace_leader();
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());
  cluster.advance_time(6);
  EXPECT_THAT(get_lost_data(), testing::ElementsAre("operator"));
}

TEST_F(LostDataTest, AForgottenWorkerThatReturnsEndsTheLoss) {
  store_operator_and_kill_holders();
  forget_holders();
  cluster.restart_worker(holder_names[0]);
  cluster.advance_time(2);
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());
}

TEST_F(LostDataTest, ARestartRecomputesALostOperator) {
  store_operator_and_kill_holders();
  forget_holders();
  restart_job(cluster.state, cluster.state.jobs.at(job_id).record);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 20));
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());
}

TEST_F(LostDataTest, APausedJobReportsItsLostSavedLayer) {
  submit_job(100);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }));
  kill_holders();
  forget_holders();
  EXPECT_EQ(cluster.get_status(job_id).state, JobState::kPaused);
  EXPECT_THAT(get_lost_data(), testing::ElementsAre("saved_layer"));
}

TEST_F(LostDataTest, ALostBatchOfARefusedJobIsListedUntilItsRestart) {
  SimulatedJob job;
  job.settings.partition_capacity = 500;
  job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kRefused));
  JobRecord& record = cluster.state.jobs.at(job_id).record;
  record.outcome_batches.push_back({make_file_name(cluster.state, job_id, "batch")});
  store_job(cluster.state, record);
  cluster.advance_time(2);
  EXPECT_THAT(get_lost_data(), testing::ElementsAre("finished_runs"));
  restart_job(cluster.state, record);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kRefused));
  cluster.advance_time(2);
  EXPECT_THAT(get_lost_data(), testing::IsEmpty());
  EXPECT_THAT(cluster.state.under_replicated_jobs, testing::IsEmpty());
}

TEST_F(LostDataTest, ALostPreviousResultIsListedAndGivenUpWithoutItsIntactOperator) {
  for (const bool has_operator : {false, true}) {
    SimulatedJob job;
    job.settings.keep_operator = has_operator;
    job_id = cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
    JobRecord& record = cluster.state.jobs.at(job_id).record;
    record.result = FileReference{make_file_name(cluster.state, job_id, "result")};
    JobRecord extended = record;
    ++extended.settings.repeat;
    restart_job(cluster.state, extended);
    EXPECT_THAT(get_lost_data(), testing::ElementsAre("previous_result"));
    remove_lost_results(cluster.state, record);
    EXPECT_THAT(get_lost_data(), testing::IsEmpty());
    ASSERT_EQ(record.previous.size(), has_operator ? 1 : 0);
    EXPECT_TRUE(!has_operator || find_kept_operator(cluster.state, record.previous[0], 0) != nullptr);
  }
}

}  // namespace
}  // namespace paulimesh
