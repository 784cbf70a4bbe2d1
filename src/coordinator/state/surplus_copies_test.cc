#include "coordinator/state/surplus_copies.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/planned_stops.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;

// Workers w0 to w3 have disks of 100 to 103 MB, so among equally distant holders the first is the surplus one.
class SurplusCopiesTest : public testing::Test {
 protected:
  void store_operator(const std::vector<std::string>& domains = {"a", "b", "c", "d"}, uint32_t copy_count = 2) {
    for (size_t index = 0; index < domains.size(); ++index) {
      const std::string name = fmt::format("w{}", index);
      cluster.add_worker(name, 1, 1'000'000'000);
      cluster.workers.at(name).identity.failure_domain = domains[index];
      cluster.workers.at(name).disk_bytes = (100 + index) * 1'000'000;
    }
    cluster.advance_time(20);
    SimulatedJob job;
    job.settings.worker_count = 1;
    job.settings.copy_count = copy_count;
    job.settings.keep_operator = true;
    job_id = cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
    cluster.advance_time(2);
    file_name = find_checkpoint(cluster.state, job_id, 0)->files.back().name;
  }

  // All changes reach the leader in one tick.
  void set_holders(const std::set<std::string>& names) {
    for (auto& [name, worker] : cluster.workers) {
      worker.files.erase(file_name);
      if (names.contains(name)) worker.files.insert(file_name);
    }
  }

  [[nodiscard]] std::vector<std::string> list_intact_holders() const {
    std::vector<std::string> names;
    for (const auto& [name, worker] : cluster.workers) {
      if (worker.files.contains(file_name) && !worker.damaged_files.contains(file_name)) names.push_back(name);
    }
    return names;
  }

  // Afterwards w0 has yet to receive the order to delete its copy.
  void order_delayed_deletion() {
    store_operator();
    cluster.workers.at("w0").receives_orders = false;
    set_holders({"w0", "w1", "w2"});
    ASSERT_TRUE(cluster.run_until([&] { return is_deletion_ordered("w0"); }, 5));
  }

  [[nodiscard]] bool is_deletion_ordered(const std::string& name) const {
    return cluster.state.workers.at(name).files_to_delete.contains(file_name);
  }

  void expect_three_copies_to_stay() {
    set_holders({"w0", "w1", "w2"});
    cluster.advance_time(60);
    EXPECT_THAT(list_intact_holders(), ElementsAre("w0", "w1", "w2"));
  }

  SimulatedCluster cluster{0, 1, 1};
  std::string job_id;
  std::string file_name;
};

TEST_F(SurplusCopiesTest, OutagesAndDrainsLeaveNoSurplus) {
  store_operator();
  const size_t expected_count = cluster.count_files();
  for (const auto& [name, worker] : cluster.workers) {
    cluster.kill_worker(name);
    cluster.advance_time(10);
    cluster.restart_worker(name);
    cluster.advance_time(5);
    EXPECT_EQ(cluster.count_files(), expected_count);
    set_worker_draining(cluster.state, name, true);
    ASSERT_TRUE(cluster.run_until([&] { return is_drained(cluster.state, cluster.state.workers.at(name)); }, 10));
    set_worker_draining(cluster.state, name, false);
    cluster.advance_time(5);
    EXPECT_EQ(cluster.count_files(), expected_count);
  }
  EXPECT_TRUE(cluster.state.jobs_with_missing_copies.empty());
}

TEST_F(SurplusCopiesTest, AmpleDisksKeepTheSurplusForAWhile) {
  store_operator();
  for (auto& [name, worker] : cluster.workers) worker.disk_bytes *= 100;
  set_holders({"w0", "w1", "w2"});
  cluster.advance_time(25);
  EXPECT_EQ(list_intact_holders().size(), 3);
  cluster.advance_time(10);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w1", "w2"));
}

TEST_F(SurplusCopiesTest, TheJobsCopyCountStays) {
  store_operator({"a", "b", "c", "d"}, 3);
  set_holders({"w0", "w1", "w2", "w3"});
  cluster.advance_time(60);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w1", "w2", "w3"));
}

TEST_F(SurplusCopiesTest, TheOnlyCopyOfADomainStays) {
  store_operator({"a", "b", "b", "b"});
  set_holders({"w0", "w1", "w2", "w3"});
  cluster.advance_time(5);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w0", "w3"));
}

TEST_F(SurplusCopiesTest, WithoutDomainsDistantCopiesStay) {
  store_operator({"", "", "", ""});
  set_holders({"w0", "w1", "w2"});
  cluster.advance_time(5);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w0", "w2"));
}

TEST_F(SurplusCopiesTest, TwoCopiesOnOneMachineCountAsOne) {
  store_operator();
  cluster.kill_worker("w2");
  cluster.workers.at("w2").identity.machine = "w1";
  cluster.restart_worker("w2");
  set_holders({"w0", "w1", "w2"});
  cluster.advance_time(5);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w0", "w2"));
}

TEST_F(SurplusCopiesTest, DamagedCopiesReplaceNoIntactOne) {
  store_operator();
  for (const char* name : {"w1", "w2"}) cluster.workers.at(name).damaged_files = {file_name};
  set_holders({"w0", "w1", "w2"});
  EXPECT_FALSE(cluster.run_until([&] { return is_deletion_ordered("w0"); }, 60));
  EXPECT_EQ(list_intact_holders().size(), 2);
}

TEST_F(SurplusCopiesTest, NothingIsDeletedUntilEachRetainedCopyIsVerified) {
  store_operator();
  cluster.workers.at("w2").receives_orders = false;
  expect_three_copies_to_stay();
}

TEST_F(SurplusCopiesTest, ACopyOnADrainingWorkerReplacesNoOther) {
  store_operator();
  set_worker_draining(cluster.state, "w2", true);
  cluster.advance_time(2);
  expect_three_copies_to_stay();
}

TEST_F(SurplusCopiesTest, ADamagedRecordKeepsAllCopies) {
  store_operator();
  cluster.state.jobs.at(job_id).record.is_damaged = true;
  expect_three_copies_to_stay();
}

TEST_F(SurplusCopiesTest, AnOutdatedCatalogKeepsAllCopies) {
  store_operator();
  cluster.state.catalog.rollback_message = "etcd lacks confirmed writes";
  expect_three_copies_to_stay();
}

TEST_F(SurplusCopiesTest, AReaderDefersTheDeletion) {
  store_operator();
  set_read_pin(cluster.state, file_name, "reader", true);
  expect_three_copies_to_stay();
  set_read_pin(cluster.state, file_name, "reader", false);
  cluster.advance_time(5);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w1", "w2"));
}

TEST_F(SurplusCopiesTest, ARestoringAttemptDefersTheDeletion) {
  store_operator();
  SimulatedJob job{.thread_seconds = 1000, .step_count = 1000};
  job.settings.worker_count = 1;
  job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }));
  save_all_runs(cluster.state, "request");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.state.attempts.empty(); }, 10));
  // The next attempt's member does not receive its order, and so does not start. It has the surplus copy.
  cluster.workers.at("w0").receives_orders = false;
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.state.attempts.empty(); }, 10));
  const AttemptPlan plan = *cluster.state.attempts.begin()->second.plan;
  ASSERT_EQ(plan.members.front().worker.name, "w0");
  file_name = plan.checkpoint.value().term_files.front().file.name;
  set_holders({"w0", "w1", "w2"});
  EXPECT_FALSE(cluster.run_until([&] { return is_deletion_ordered("w0"); }, 5));
  cluster.workers.at("w0").receives_orders = true;
  EXPECT_TRUE(cluster.run_until([&] { return is_deletion_ordered("w0"); }, 2));
}

TEST_F(SurplusCopiesTest, ANewLeaderDoesNotRelyOnACopyThatItsPredecessorHasOrderedDeleted) {
  order_delayed_deletion();
  cluster.workers.at("w0").disk_bytes *= 2;
  cluster.replace_leader();
  cluster.advance_time(60);
  cluster.workers.at("w0").files.erase(file_name);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w1", "w2"));
}

TEST_F(SurplusCopiesTest, ALossWithdrawsTheOrderAndTheCopyCountsOnlyAfterItsVerification) {
  order_delayed_deletion();
  for (auto& [name, worker] : cluster.workers) worker.sends_files = false;
  cluster.workers.at("w1").files.erase(file_name);
  cluster.advance_time(2);
  EXPECT_FALSE(is_deletion_ordered("w0"));
  EXPECT_EQ(count_under_replicated_jobs(cluster.state), 1);
  cluster.workers.at("w0").receives_orders = true;
  cluster.advance_time(2);
  EXPECT_THAT(list_intact_holders(), ElementsAre("w0", "w2"));
  EXPECT_EQ(count_under_replicated_jobs(cluster.state), 0);
}

TEST_F(SurplusCopiesTest, ADrainDoesNotRelyOnACopyThatMayBeDeleted) {
  order_delayed_deletion();
  set_worker_draining(cluster.state, "w1", true);
  ASSERT_TRUE(cluster.run_until([&] { return is_drained(cluster.state, cluster.state.workers.at("w1")); }, 10));
  EXPECT_THAT(list_intact_holders(), testing::IsSupersetOf({"w2", "w3"}));
}

TEST_F(SurplusCopiesTest, NoScheduleOfLeadersDelaysOutagesAndDrainsLeavesOneCopy) {
  store_operator({"", "", "", "", "", ""});
  cluster.message_faults = {.max_delay_seconds = 0.6, .loss_probability = 0.05, .duplication_probability = 0.1};
  const auto has_lost_copy = [&] { return list_intact_holders().size() < 2; };
  for (int round_index = 0; round_index < 1500; ++round_index) {
    const std::string name = fmt::format("w{}", cluster.generator() % cluster.workers.size());
    SimulatedWorker& worker = cluster.workers.at(name);
    const uint64_t action_index = cluster.generator() % 12;
    if (action_index == 0) cluster.replace_leader();
    if (action_index == 1) cluster.kill_worker(name);
    if (action_index > 1 && !worker.is_alive) cluster.restart_worker(name);
    if (action_index > 1) set_worker_draining(cluster.state, name, action_index == 2);
    if (action_index > 8) worker.files.insert(file_name);
    worker.disk_bytes = 100'000'000 + cluster.generator() % 100'000'000;
    ASSERT_FALSE(cluster.run_until(has_lost_copy, 0.1 * static_cast<double>(cluster.generator() % 20))) << round_index;
  }
  for (auto& [name, worker] : cluster.workers) {
    if (!worker.is_alive) cluster.restart_worker(name);
    set_worker_draining(cluster.state, name, false);
  }
  cluster.message_faults = {};
  ASSERT_FALSE(cluster.run_until(has_lost_copy, 700));
  EXPECT_EQ(list_intact_holders().size(), 2);
}

}  // namespace
}  // namespace paulimesh
