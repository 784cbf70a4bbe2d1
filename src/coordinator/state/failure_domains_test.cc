#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

// The workers that are opposite each other in the order of names share a rack.
class FailureDomainsTest : public testing::Test {
 protected:
  FailureDomainsTest() {
    for (const int index : {0, 1, 2, 3}) {
      const std::string name = fmt::format("w{}", index);
      cluster.add_worker(name, 1, 1'000'000'000);
      cluster.workers.at(name).identity.failure_domain = index % 2 == 0 ? "even" : "odd";
    }
    cluster.advance_time(20);
  }

  void submit_job(double thread_seconds) {
    SimulatedJob job{.thread_seconds = thread_seconds, .step_count = 100};
    job.settings.worker_count = 4;
    job.settings.keep_operator = true;
    job_id = cluster.submit_job(job);
  }

  void kill_odd_rack() {
    for (const char* name : {"w1", "w3"}) cluster.kill_worker(name);
  }

  [[nodiscard]] bool is_checkpoint_in_both_racks() const {
    return std::ranges::all_of(find_checkpoint(cluster.state, job_id, 0)->files, [&](const FileReference& file) {
      std::set<std::string> racks;
      for (const auto& [name, worker] : cluster.workers) {
        if (worker.is_alive && worker.files.contains(file.name)) racks.insert(worker.identity.failure_domain);
      }
      return racks.size() == 2;
    });
  }

  [[nodiscard]] nlohmann::json get_single_domain_job_count() const {
    return build_cluster_status(cluster.state).at("single_domain_job_count");
  }

  SimulatedCluster cluster{0, 1, 0};
  std::string job_id;
};

TEST_F(FailureDomainsTest, AJobSurvivesARackAndKeepsSavingInTheOther) {
  submit_job(400);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }));
  EXPECT_TRUE(is_checkpoint_in_both_racks());
  EXPECT_EQ(get_single_domain_job_count(), 0);
  kill_odd_rack();
  cluster.advance_time(5);
  const std::optional<uint64_t> saved_layer = cluster.get_status(job_id).saved_layer;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer > saved_layer; }, 20));
  EXPECT_EQ(get_single_domain_job_count(), 1);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
}

TEST_F(FailureDomainsTest, AReturningRackGetsCopiesUnderANewLeader) {
  kill_odd_rack();
  cluster.advance_time(5);
  submit_job(2);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.replace_leader();
  cluster.advance_time(10);
  EXPECT_EQ(get_single_domain_job_count(), 1);
  EXPECT_EQ(build_cluster_status(cluster.state).at("under_replicated_job_count"), 0);
  for (const char* name : {"w1", "w3"}) cluster.restart_worker(name);
  cluster.advance_time(10);
  EXPECT_TRUE(is_checkpoint_in_both_racks());
  EXPECT_EQ(get_single_domain_job_count(), 0);
  EXPECT_EQ(cluster.count_files(), 3 * find_checkpoint(cluster.state, job_id, 0)->files.size());
}

TEST_F(FailureDomainsTest, ARepairGoesToTheRackThatHasLostItsCopy) {
  submit_job(2);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  cluster.kill_worker("w1");
  cluster.advance_time(10);
  EXPECT_TRUE(is_checkpoint_in_both_racks());
  EXPECT_EQ(cluster.workers.at("w0").files.size() + cluster.workers.at("w2").files.size(),
            cluster.workers.at("w3").files.size());
}

TEST_F(FailureDomainsTest, ARackWithFullDisksDelaysNoSave) {
  for (const char* name : {"w1", "w3"}) cluster.workers.at(name).has_disk_error = true;
  SimulatedJob job{.thread_seconds = 100, .step_count = 100};
  job.settings.worker_count = 1;
  job_id = cluster.submit_job(job);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }, 10));
}

}  // namespace
}  // namespace paulimesh
