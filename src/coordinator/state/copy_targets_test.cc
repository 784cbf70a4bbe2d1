#include "coordinator/state/copy_targets.h"

#include <fmt/format.h>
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
      worker.record.identity.worker.name = worker.record.identity.machine = name;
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
      WorkerState* source = &state_.workers.at({source_name});
      FileState file;
      file.holders = {source};
      WorkerState* target = choose_copy_target(state_, record, {"file", kFileBytes}, file,
                                               [&](WorkerState& worker) { return &worker != source; });
      target->files_to_copy[{source_name}].file.size = kFileBytes;
      target_names += target->get_name();
    }
    return target_names;
  }

  // Each character of `domains` is the failure domain of one worker, in the order of names.
  void set_domains(std::string_view domains) {
    size_t index = 0;
    for (auto& [name, worker] : state_.workers) worker.record.identity.failure_domain = domains.at(index++);
  }

  // Returns the name of the target for a finished job's file, or an empty string.
  std::string choose_target(std::string_view holder_names, std::string_view failed_names = "") {
    JobRecord record;
    record.state = JobState::kSucceeded;
    FileState file;
    for (const char name : holder_names) file.holders.push_back(&state_.workers.at({name}));
    for (const char name : failed_names) file.failed_targets.insert(&state_.workers.at({name}));
    const WorkerState* target =
        choose_copy_target(state_, record, {"file", kFileBytes}, file, [&](WorkerState& worker) {
          return std::ranges::count(file.holders, &worker) == 0 && !file.failed_targets.contains(&worker);
        });
    return target == nullptr ? "" : target->get_name();
  }

  std::vector<WorkerAddress> choose_upload(int file_index, uint32_t count) {
    return choose_initial_targets(state_, std::to_string(file_index), kFileBytes, count,
                                  [](WorkerState&) { return true; });
  }

  ClusterState state_;
};

TEST_F(CopyTargetsTest, EquallyBusyMembersGetOneCopyEach) {
  add_workers("abcd", "job");
  EXPECT_EQ(order_copies("cadb"), "acbd");
}

TEST_F(CopyTargetsTest, IdleWorkersComeFirstAndMembersOfOtherRunsLast) {
  add_workers("abcd", "job");
  add_workers("ef", "other");
  add_workers("g", "small");
  add_workers("h", "");
  set_domains("12345678");
  EXPECT_EQ(order_copies("abcd"), "hgha");
}

TEST_F(CopyTargetsTest, AnAlmostFullDiskIsAvoided) {
  add_workers("ac", "job");
  add_workers("b", "");
  state_.workers.at("b").report.disk_free_bytes = 4 * kFileBytes;
  EXPECT_EQ(order_copies("ac"), "ba");
}

TEST_F(CopyTargetsTest, FilesOfFinishedJobsGoToTheFixedPartner) {
  add_workers("ac", "other");
  add_workers("bd", "");
  set_domains("1234");
  EXPECT_EQ(order_copies("a", JobState::kSucceeded), "c");
}

TEST_F(CopyTargetsTest, WithoutDomainsAnIdleNeighborIsAvoided) {
  add_workers("acdefg", "job");
  add_workers("bh", "");
  EXPECT_EQ(order_copies("a"), "e");
}

TEST_F(CopyTargetsTest, NamesAreInNaturalOrder) {
  for (int index = 0; index < 16; ++index) {
    WorkerIdentity& identity = state_.workers[fmt::format("n{}", index)].record.identity;
    identity.worker.name = identity.machine = fmt::format("n{}", index);
  }
  for (int file_index = 0; file_index < 50; ++file_index) {
    const std::vector<WorkerAddress> targets = choose_upload(file_index, 2);
    EXPECT_EQ(std::abs(std::stoi(targets.at(0).name.substr(1)) - std::stoi(targets.at(1).name.substr(1))), 8);
  }
}

TEST_F(CopyTargetsTest, AnotherDomainPrecedesDistanceAndCost) {
  add_workers("ab", "other");
  add_workers("cdef", "");
  set_domains("121111");
  EXPECT_EQ(order_copies("acdef"), "bbbbb");
}

TEST_F(CopyTargetsTest, AnAlmostFullDomainGetsNoCopy) {
  add_workers("abc", "");
  set_domains("121");
  state_.workers.at("b").report.disk_free_bytes = 2 * kFileBytes;
  EXPECT_EQ(choose_target("a"), "c");
  EXPECT_EQ(choose_target("ac"), "");
}

TEST_F(CopyTargetsTest, AnExtraCopyGoesOnlyToAnotherDomain) {
  add_workers("abcd", "");
  set_domains("1112");
  EXPECT_EQ(choose_target("ab"), "d");
  EXPECT_EQ(choose_target("ab", "d"), "");
}

TEST_F(CopyTargetsTest, TwoFailedCopiesMakeTheOwnDomainPreferable) {
  add_workers("abcdef", "");
  set_domains("112222");
  EXPECT_EQ(choose_target("a", "d"), "e");
  EXPECT_EQ(choose_target("a", "de"), "b");
}

TEST_F(CopyTargetsTest, UploadsAndTheirSparesAreSpreadOverTheDomains) {
  add_workers("abcdef", "");
  set_domains("121212");
  for (int file_index = 0; file_index < 20; ++file_index) {
    std::string domains;
    for (const WorkerAddress& target : choose_upload(file_index, 4)) {
      domains += state_.workers.at(target.name).get_identity().failure_domain;
    }
    ASSERT_EQ(domains.size(), 4);
    EXPECT_NE(domains[0], domains[1]);
    EXPECT_NE(domains[2], domains[3]);
  }
}

}  // namespace
}  // namespace paulimesh
