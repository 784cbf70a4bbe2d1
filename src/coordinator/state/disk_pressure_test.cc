#include "coordinator/state/disk_pressure.h"

#include <gmock/gmock.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class DiskPressureTest : public testing::Test {
 protected:
  static constexpr uint64_t kLayerBytes = 10'000'000;

  // Only w0 computes. Each value is in units of a saved layer.
  void set_disk_sizes(const std::vector<double>& layer_counts, std::string_view domains = {}) {
    for (size_t index = 0; index < layer_counts.size(); ++index) {
      const std::string name = "w" + std::to_string(index);
      cluster.add_worker(name, index == 0 ? 2 : 1, index == 0 ? 1'000'000'000 : 1000);
      cluster.workers.at(name).disk_bytes = static_cast<uint64_t>(layer_counts[index] * kLayerBytes);
      if (!domains.empty()) cluster.workers.at(name).identity.failure_domain = domains.substr(index, 1);
    }
    cluster.advance_time(1);
  }

  std::string submit_job(const std::string& user, double layer_count, double thread_seconds) {
    SimulatedJob job{.user = user,
                     .term_count = static_cast<uint64_t>(layer_count * kLayerBytes) / (kSimulatedBytesPerTerm / 2),
                     .thread_seconds = thread_seconds,
                     .step_count = static_cast<uint64_t>(thread_seconds),
                     .growth_exponent = 1e-9};
    job.settings.worker_count = 1;
    job.settings.keep_operator = true;
    return cluster.submit_job(job);
  }

  [[nodiscard]] bool has_two_copies(const std::string& job_id) const {
    const CheckpointRecord* checkpoint = find_checkpoint(cluster.state, job_id, 0);
    return checkpoint == nullptr || std::ranges::all_of(checkpoint->files, [&](const FileReference& file) {
             return std::ranges::count_if(cluster.workers, [&](const auto& entry) {
                      return entry.second.files.contains(file.name);
                    }) >= 2;
           });
  }

  [[nodiscard]] bool is_in_two_domains(const std::string& job_id) const {
    const CheckpointRecord* checkpoint = find_checkpoint(cluster.state, job_id, 0);
    return checkpoint == nullptr || std::ranges::all_of(checkpoint->files, [&](const FileReference& file) {
             std::set<std::string> domains;
             for (const auto& [name, worker] : cluster.workers) {
               if (worker.files.contains(file.name)) domains.insert(worker.identity.failure_domain);
             }
             return domains.size() == 2;
           });
  }

  SimulatedCluster cluster{0, 1, 1};
};

TEST_F(DiskPressureTest, ADiskThatHoldsOneLayerKeepsSavingToOthers) {
  set_disk_sizes({1.5, 10, 10});
  cluster.message_faults = {.max_delay_seconds = 0.2, .loss_probability = 0.02};
  const std::string job_id = submit_job("ada", 1, 1000);
  EXPECT_FALSE(cluster.run_until([&] { return !has_two_copies(job_id); }, 100));
  const JobStatus status = cluster.get_status(job_id);
  EXPECT_GT(status.saved_layer.value_or(0) + 25, status.layer);
  EXPECT_GT(status.layer, 90);
  EXPECT_EQ(status.recovery_count, 0);
}

TEST_F(DiskPressureTest, ALayerMovesWithinTheDomainOfTheFullDisk) {
  set_disk_sizes({1.5, 10, 10, 10}, "baab");
  cluster.workers.at("w3").received_bytes_per_second = kLayerBytes;
  const std::string job_id = submit_job("ada", 1, 1000);
  EXPECT_FALSE(cluster.run_until([&] { return !is_in_two_domains(job_id); }, 100));
  EXPECT_GT(cluster.count_events("checkpoint_committed"), 10);
}

TEST_F(DiskPressureTest, AFullDiskGetsNoCopyBackUntilItIsEmptied) {
  set_disk_sizes({1.5, 100, 100}, "baa");
  const std::string job_id = submit_job("ada", 1, 1000);
  const WorkerState& worker = cluster.state.workers.at("w0");
  EXPECT_FALSE(cluster.run_until([&] { return !worker.files_to_copy.empty(); }, 50));
  ASSERT_TRUE(worker.disk_pressure.is_full);
  cluster.workers.at("w0").disk_bytes = 8 * kLayerBytes;
  cluster.advance_time(3);
  EXPECT_FALSE(cluster.run_until([&] { return !is_in_two_domains(job_id); }, 50));
}

TEST_F(DiskPressureTest, ALayerLeavesTwoFullDisksThatHoldBothCopies) {
  for (const char* name : {"w0", "w2"}) cluster.add_worker(name, 1, 1'000'000'000);
  for (const char* name : {"w1", "w3"}) cluster.add_worker(name, 1, 1000);
  cluster.advance_time(1);
  SimulatedJob job{.term_count = kLayerBytes / (kSimulatedBytesPerTerm / 2),
                   .thread_seconds = 1000,
                   .step_count = 1000,
                   .growth_exponent = 1e-9};
  job.settings.worker_count = 2;
  cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("checkpoint_committed") == 1; }));
  ASSERT_TRUE(cluster.workers.at("w1").files.empty() && cluster.workers.at("w3").files.empty());
  for (const char* name : {"w0", "w2"}) cluster.workers.at(name).disk_bytes = kLayerBytes + 1000;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.count_events("checkpoint_committed") > 3; }, 40));
}

TEST_F(DiskPressureTest, AFullDiskKeepsACopyThatNoOtherCanTake) {
  set_disk_sizes({1.5, 10});
  const std::string job_id = submit_job("ada", 1, 1000);
  EXPECT_FALSE(cluster.run_until([&] { return !has_two_copies(job_id); }, 100));
  EXPECT_TRUE(cluster.get_status(job_id).saved_layer);
}

TEST_F(DiskPressureTest, AnIncompleteSaveYieldsToTheResultOfAnotherJob) {
  set_disk_sizes({2.05, 1.5});
  const std::string job_id = submit_job("ada", 1, 1000);
  cluster.advance_time(30);
  const std::optional<uint64_t> saved_layer = cluster.get_status(job_id).saved_layer;
  ASSERT_TRUE(cluster.state.active_jobs.at(job_id).runs.at(0).pending_checkpoint);
  const std::string other_id = submit_job("bob", 0.2, 2);
  ASSERT_TRUE(cluster.run_until_state(other_id, JobState::kSucceeded, 10));
  EXPECT_EQ(cluster.count_events("recovery_started"), 0);
  EXPECT_EQ(cluster.get_status(job_id).saved_layer, saved_layer);
  EXPECT_THAT(cluster.get_status(job_id).message, testing::HasSubstr("another job needs their space"));

  for (auto& [name, worker] : cluster.workers) worker.disk_bytes = 10 * kLayerBytes;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer > saved_layer; }, 40));
}

TEST_F(DiskPressureTest, ASavedLayerMovesInsteadOfRestartingAnotherJob) {
  set_disk_sizes({1.1, 10, 10});
  submit_job("ada", 1, 1000);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("checkpoint_committed") > 0; }));
  ASSERT_TRUE(cluster.run_until_state(submit_job("bob", 0.2, 2), JobState::kSucceeded, 10));
  EXPECT_EQ(cluster.count_events("recovery_started"), 0);
}

TEST_F(DiskPressureTest, ARefusedRunIsNotReplayedWhileAllDisksAreFull) {
  set_disk_sizes({0, 0});
  cluster.state.workers.at("w0").health.write_paused_at = cluster.state.now;
  SimulatedJob job;
  job.settings.partition_capacity = 10;
  const std::string job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kPaused, 5));
  EXPECT_THAT(cluster.get_status(job_id).message, testing::HasSubstr("all disks are too full"));
  EXPECT_EQ(cluster.count_events("attempt_started"), 1);
  for (auto& [name, worker] : cluster.workers) worker.disk_bytes = kLayerBytes;
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kRefused, 10));
}

TEST_F(DiskPressureTest, TheForecastWarnsBeforeTheFirstSave) {
  set_disk_sizes({1, 1});
  const std::string job_id = submit_job("ada", 1, 1000);
  const std::string small_id = submit_job("bob", 0.1, 1000);
  cluster.advance_time(1);
  EXPECT_THAT(cluster.get_status(job_id).message,
              testing::HasSubstr("forecast to need 0.0225 GB, but the workers' disks have 0.02 GB"));
  EXPECT_THAT(cluster.get_status(small_id).message, testing::Not(testing::HasSubstr("forecast to need")));
}

}  // namespace
}  // namespace paulimesh
