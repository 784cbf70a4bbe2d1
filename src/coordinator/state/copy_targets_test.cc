#include "coordinator/state/copy_targets.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr uint64_t kFileBytes = 1 << 30;

class CopyTargetsTest : public testing::Test {
 protected:
  // Each character of `worker_names` names a worker. An empty `job_id` leaves them idle.
  void add_workers(std::string_view worker_names, const std::string& job_id) {
    AttemptPlan plan;
    plan.job_id = job_id;
    plan.attempt_id = state_.attempts.size() + 1;
    for (const char name : worker_names) {
      WorkerState& worker = state_.workers[{name}];
      worker.record.identity.worker.name = name;
      worker.report.disk_free_bytes = 30 * kFileBytes;
      plan.members.push_back({worker.get_identity().worker});
      if (!job_id.empty()) worker.attempt_ids.insert(plan.attempt_id);
    }
    state_.attempts[plan.attempt_id].plan = std::make_shared<AttemptPlan>(plan);
  }

  // Orders a copy of one file from each source, and returns the names of the targets.
  std::string order_copies(std::string_view source_names, JobState job_state = JobState::kRunning) {
    JobRecord record;
    record.id = "job";
    record.state = job_state;
    std::string target_names;
    for (const char source_name : source_names) {
      WorkerState* target = choose_copy_target(state_, record, kFileBytes, {source_name}, [&](WorkerState& worker) {
        return worker.get_name()[0] != source_name;
      });
      target->files_to_copy[{source_name}].file.size = kFileBytes;
      target_names += target->get_name();
    }
    return target_names;
  }

  ClusterState state_;
};

TEST_F(CopyTargetsTest, EquallyBusyMembersGetOneCopyEach) {
  add_workers("abcd", "job");
  EXPECT_EQ(order_copies("cadb"), "dbac");
}

TEST_F(CopyTargetsTest, IdleWorkersComeFirstAndMembersOfOtherRunsLast) {
  add_workers("abcd", "job");
  add_workers("ef", "other");
  add_workers("g", "small");
  add_workers("h", "");
  EXPECT_EQ(order_copies("abcd"), "hgha");
}

TEST_F(CopyTargetsTest, AnAlmostFullDiskIsAvoided) {
  add_workers("ac", "job");
  add_workers("b", "");
  state_.workers.at("b").report.disk_free_bytes = 4 * kFileBytes;
  EXPECT_EQ(order_copies("ac"), "ba");
}

TEST_F(CopyTargetsTest, FilesOfFinishedJobsGoToTheFixedPartner) {
  add_workers("ab", "other");
  add_workers("c", "");
  EXPECT_EQ(order_copies("a", JobState::kSucceeded), "b");
}

}  // namespace
}  // namespace paulimesh
