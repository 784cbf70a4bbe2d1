#include <gmock/gmock.h>

#include "accuracy/propagation_factory.h"
#include "circuit/job_file/job_reader.h"
#include "job/job_result.h"
#include "worker/operator_export.h"
#include "worker/test_cluster.h"
#include "worker/test_reference_run.h"

namespace paulimesh {
namespace {

using testing::HasSubstr;

constexpr uint64_t kStopStep = 4;

// A kicked Ising chain that grows to tens of thousands of terms.
std::string make_job_text(const nlohmann::json& extra_fields = nlohmann::json::object()) {
  constexpr int kQubitCount = 8;
  nlohmann::json fields;
  nlohmann::json couplings;
  for (int qubit = 0; qubit < kQubitCount; ++qubit) {
    fields.push_back({{"pauli", fmt::format("X{}", qubit)}, {"angle", 0.7}});
    fields.push_back({{"pauli", fmt::format("Z{}", qubit)}, {"angle", 0.4}});
    couplings.push_back({{"pauli", fmt::format("Z{} Z{}", qubit, (qubit + 1) % kQubitCount)}, {"angle", 0.6}});
  }
  nlohmann::json job{{"qubits", kQubitCount},
                     {"circuit", {{"layers", {fields, couplings}}, {"repeat", 6}}},
                     {"observable", {{{"pauli", "Z4"}, {"coefficient", 1}}, {{"pauli", "I"}, {"coefficient", 2}}}},
                     {"initial_states", {std::string(kQubitCount, '0')}},
                     {"truncation", {{"cutoff", 3e-4}}}};
  job.update(extra_fields);
  return job.dump();
}

void expect_reference_result(const AttemptReport& report) {
  static const RunResult kExpected = ReferenceRun(make_job_text()).propagation->get_result();
  ASSERT_EQ(report.phase, AttemptPhase::kFinished) << report.message;
  EXPECT_EQ(nlohmann::json(report.result.value()), nlohmann::json(kExpected));
}

CheckpointSource run_to_stop_step(TestCluster& cluster, const std::vector<size_t>& indices) {
  AttemptOrder order = cluster.make_order(indices);
  order.plan.stop_step_index = kStopStep;
  order.plan.refusal.emplace().step_index = kStopStep;
  cluster.send_order(order);
  return cluster.collect_checkpoint(indices);
}

// The attempt waits for memory at its first step boundary.
AttemptOrder start_waiting_attempt(TestCluster& cluster, const std::vector<size_t>& indices,
                                   const CheckpointSource& checkpoint) {
  AttemptOrder order = cluster.make_order(indices);
  order.plan.checkpoint = checkpoint;
  order.memory_bytes = 0;
  cluster.send_order(order);
  for (const size_t index : indices) {
    const auto is_waiting = [](const AttemptReport& report) { return report.phase == AttemptPhase::kWaitingForMemory; };
    EXPECT_EQ(cluster.wait_for_report(index, is_waiting).step_index, checkpoint.step_index);
  }
  return order;
}

ForecastReport run_pilot(const std::string& job_text) {
  TestCluster cluster(1, job_text);
  Worker& worker = *cluster.nodes[0].worker;
  DesiredState state;
  state.pilots = {{"job", 1}};
  worker.apply_desired_state(state);
  TestCluster::wait_until([&] { return !worker.get_report().pilots.empty(); });
  ForecastReport report = worker.get_report().pilots.at(0);
  worker.apply_desired_state({});
  EXPECT_THAT(worker.get_report().pilots, testing::IsEmpty());
  return report;
}

TEST(WorkerTest, PilotForecastsTheRunWithTheFinestCutoff) {
  const auto term_count =
      static_cast<double>(ReferenceRun(make_job_text()).propagation->get_statistics().peak_stored_term_count);
  const ForecastReport report = run_pilot(make_job_text({{"truncation", {{"cutoff", {3e-2, 3e-4}}}}}));
  EXPECT_EQ(report.order.job_id, "job");
  ASSERT_EQ(report.forecast.truncations.size(), 2);
  EXPECT_LT(report.forecast.get_truncation(0).largest_run.peak_stored_term_count, term_count / 2);
  EXPECT_THAT(report.forecast.get_truncation(1).largest_run.peak_stored_term_count,
              testing::AllOf(testing::Gt(term_count / 2), testing::Lt(term_count * 2)));
}

TEST(WorkerTest, PilotOfAnInvalidJobReportsNoWork) {
  EXPECT_THAT(run_pilot("{}").forecast.truncations, testing::IsEmpty());
}

TEST(WorkerTest, AnyMemberCountGivesTheSameResultAndReleasesItsMemory) {
  TestCluster cluster(3, make_job_text());
  for (const std::vector<size_t>& indices : {std::vector<size_t>{0}, {0, 1}, {0, 2, 1}}) {
    cluster.send_order(cluster.make_order(indices));
    expect_reference_result(cluster.wait_for_end(0));
    EXPECT_EQ(cluster.wait_for_end(indices.back()).memory_bytes, 0);
  }
}

TEST(WorkerTest, ARunExtendsItsReservationInPlace) {
  TestCluster cluster(1, make_job_text());
  AttemptOrder order = cluster.make_order({0});
  order.memory_bytes = 1;
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(0));
}

TEST(WorkerTest, AReplayStopsWithTheDigestOfItsStep) {
  TestCluster cluster(2, make_job_text());
  EXPECT_EQ(run_to_stop_step(cluster, {0, 1}).step_index, kStopStep);
  const AttemptReport report = cluster.wait_for_end(0);
  EXPECT_EQ(report.phase, AttemptPhase::kStopped);
  EXPECT_EQ(report.result.value().operator_digest,
            ReferenceRun(make_job_text(), kStopStep).propagation->compute_digest());
}

TEST(WorkerTest, RestoresOnAnySetOfWorkers) {
  TestCluster cluster(4, make_job_text());
  const CheckpointSource checkpoint = run_to_stop_step(cluster, {0, 1, 2});
  for (const std::vector<size_t>& indices : {std::vector<size_t>{3}, {3, 1}, {3, 2, 1, 0}}) {
    AttemptOrder order = cluster.make_order(indices);
    order.plan.checkpoint = checkpoint;
    cluster.send_order(order);
    expect_reference_result(cluster.wait_for_end(3));
  }
}

TEST(WorkerTest, RestoresFromTheOtherCopyAndDiscardsACorruptOne) {
  TestCluster cluster(2, make_job_text());
  AttemptOrder order = cluster.make_order({0});
  order.plan.checkpoint = run_to_stop_step(cluster, {0});
  FileLocation& location = order.plan.checkpoint->term_files[0];
  cluster.copy_file(location, 1);
  const auto corrupt_copy = [&](size_t index) {
    std::string contents = cluster.nodes[index].disk.get_contents(location.file.name);
    contents[contents.size() - 20] ^= 1;
    cluster.nodes[index].disk.set_contents(location.file.name, contents);
  };
  corrupt_copy(0);
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(0));
  EXPECT_FALSE(cluster.nodes[0].store.has_file(location.file.name));

  corrupt_copy(1);
  order.plan.attempt_id = order.plan.epoch = ++cluster.last_epoch;
  cluster.send_order(order);
  const AttemptReport report = cluster.wait_for_end(0);
  EXPECT_EQ(report.phase, AttemptPhase::kInterrupted);
  EXPECT_THAT(report.message, HasSubstr("no valid copy of " + location.file.name));
}

TEST(WorkerTest, ResizesWithoutARestart) {
  TestCluster cluster(4, make_job_text());
  AttemptOrder order = start_waiting_attempt(cluster, {0}, run_to_stop_step(cluster, {0}));
  const auto resize_attempt = [&](const std::vector<std::tuple<size_t, double, bool>>& members) {
    order.plan.epoch = ++cluster.last_epoch;
    order.plan.members.clear();
    for (const auto& [index, share, is_joining] : members) {
      order.plan.members.push_back({cluster.nodes[index].address, share, is_joining});
    }
    cluster.send_order(order);
    for (const auto& [index, share, is_joining] : members) {
      const auto has_entered_epoch = [&](const AttemptReport& report) { return report.epoch == order.plan.epoch; };
      const auto report = share > 0 ? cluster.wait_for_report(index, has_entered_epoch) : cluster.wait_for_end(index);
      EXPECT_EQ(report.phase == AttemptPhase::kLeft, share == 0) << report.message;
      EXPECT_EQ(report.epoch, order.plan.epoch);
    }
  };
  resize_attempt({{0, 1, false}, {1, 2, true}, {2, 1, true}});
  resize_attempt({{0, 0, false}, {1, 1, false}, {2, 1, false}, {3, 1, true}});
  resize_attempt({{1, 0, false}, {2, 0, false}, {3, 0, false}, {0, 1, true}});
  resize_attempt({{0, 1, false}, {2, 1, true}});
  order.ignore_memory_estimate = true;
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(0));
}

TEST(WorkerTest, ALongPartialResultIsPublishedWithASave) {
  constexpr size_t kStateCount = 4096;
  TestCluster cluster(1, make_job_text({{"initial_states", std::vector<std::string>(kStateCount, "00000000")}}));
  AttemptOrder order = start_waiting_attempt(cluster, {0}, run_to_stop_step(cluster, {0}));
  order.directive = Directive::kSuspend;
  cluster.send_order(order);
  const AttemptReport report = cluster.wait_for_end(0);
  ASSERT_EQ(report.phase, AttemptPhase::kStopped) << report.message;
  ASSERT_TRUE(report.result_file.has_value());
  EXPECT_FALSE(report.result_file.value().is_final);
}

TEST(WorkerTest, AMovedRunKeepsTheTimeOfItsLastSave) {
  constexpr std::chrono::seconds kSaveInterval{3};
  TestCluster cluster(2, make_job_text({{"checkpoint", {{"interval_seconds", kSaveInterval.count()}}}}));
  AttemptOrder order = start_waiting_attempt(cluster, {0}, run_to_stop_step(cluster, {0}));
  std::this_thread::sleep_for(kSaveInterval);
  order.plan.epoch = ++cluster.last_epoch;
  order.plan.members = {{cluster.nodes[0].address, 0, false}, {cluster.nodes[1].address, 1, true}};
  order.ignore_memory_estimate = true;
  cluster.send_order(order);
  const AttemptReport report = cluster.wait_for_end(1);
  expect_reference_result(report);
  EXPECT_EQ(report.saved_part.value().step_index, kStopStep + 1);
}

TEST(WorkerTest, TheDigestOfASavedRefusedOperatorEqualsThatOfTheTerms) {
  TestCluster cluster(3, make_job_text());
  const CheckpointSource checkpoint = run_to_stop_step(cluster, {0, 1});
  ReferenceRun reference(make_job_text(), kStopStep);
  RunResult expected = reference.propagation->get_result();
  expected.operator_digest = reference.propagation->compute_digest();
  for (const std::vector<size_t>& indices : {std::vector<size_t>{2}, {2, 1, 0}}) {
    AttemptOrder order = cluster.make_order(indices);
    order.plan.checkpoint = checkpoint;
    order.plan.stop_step_index = order.plan.refusal.emplace().step_index = kStopStep;
    cluster.send_order(order);
    for (const size_t index : indices) EXPECT_EQ(cluster.wait_for_end(index).phase, AttemptPhase::kStopped);
    const AttemptReport report = cluster.wait_for_end(2);
    EXPECT_EQ(report.step_index, kStopStep);
    EXPECT_EQ(nlohmann::json(report.result.value()), nlohmann::json(expected));
  }
}

TEST(WorkerTest, ASuspensionSavesTheCurrentStep) {
  TestCluster cluster(2, make_job_text());
  AttemptOrder order = start_waiting_attempt(cluster, {0, 1}, run_to_stop_step(cluster, {0}));
  order.directive = Directive::kSuspend;
  cluster.nodes[1].worker->apply_desired_state({{order}, {}, {}});
  order = cluster.make_order({1});
  order.plan.checkpoint = cluster.collect_checkpoint({0, 1});
  EXPECT_EQ(order.plan.checkpoint->step_index, kStopStep);
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(1));
}

// Member 1 has a full disk, and the run cannot advance.
AttemptOrder suspend_on_full_disk(TestCluster& cluster) {
  AttemptOrder order = start_waiting_attempt(cluster, {0, 1}, run_to_stop_step(cluster, {0}));
  cluster.nodes[1].disk.is_full = true;
  order.directive = Directive::kSuspend;
  cluster.send_order(order);
  const auto has_message = [](const AttemptReport& report) { return !report.message.empty(); };
  EXPECT_THAT(cluster.wait_for_report(1, has_message).message, HasSubstr("No space left"));
  return order;
}

TEST(WorkerTest, ASuspensionOnAFullDiskLetsTheRunContinue) {
  TestCluster cluster(2, make_job_text());
  AttemptOrder order = suspend_on_full_disk(cluster);
  order.ignore_memory_estimate = true;
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(0));
}

TEST(WorkerTest, ASuspensionCompletesOnceTheDiskHasSpace) {
  TestCluster cluster(2, make_job_text());
  suspend_on_full_disk(cluster);
  // The leader would ignore the repeated save after a part without a file.
  EXPECT_FALSE(cluster.nodes[1].worker->get_report().attempts.at(0).saved_part);
  cluster.nodes[1].disk.is_full = false;
  AttemptOrder order = cluster.make_order({1});
  order.plan.checkpoint = cluster.collect_checkpoint({0, 1});
  EXPECT_EQ(order.plan.checkpoint->step_index, kStopStep);
  cluster.send_order(order);
  expect_reference_result(cluster.wait_for_end(1));
}

TEST(WorkerTest, ASuspendedRunThatCanNeitherSaveNorAdvanceReportsItsRestart) {
  TestCluster cluster(2, make_job_text());
  suspend_on_full_disk(cluster);
  const AttemptReport report = cluster.wait_for_end(1);
  EXPECT_EQ(report.phase, AttemptPhase::kInterrupted);
  EXPECT_THAT(report.message, testing::AllOf(HasSubstr("restarts from its last saved layer"), HasSubstr("No space")));
}

TEST(WorkerTest, APeriodicSaveWaitsForThePreviousOneAndAFullDiskDoesNotStopTheRun) {
  TestCluster cluster(2, make_job_text({{"checkpoint", {{"interval_layers", 4}}}}));
  cluster.nodes[1].disk.is_full = true;
  cluster.send_order(cluster.make_order({0, 1}));
  const AttemptReport report = cluster.wait_for_end(0);
  expect_reference_result(report);
  EXPECT_EQ(report.saved_part.value().layer, 4);
  EXPECT_EQ(cluster.nodes[0].store.list_file_names().size(), 2);
  const AttemptReport failed_report = cluster.wait_for_end(1);
  EXPECT_EQ(failed_report.saved_part.value().term_file.name, "");
  EXPECT_THAT(failed_report.message, HasSubstr("No space left"));
}

TEST(WorkerTest, AKeptOperatorIsSavedOnceTheDiskHasSpaceAndCanBeExported) {
  TestCluster cluster(2, make_job_text({{"checkpoint", {{"keep_operator", true}}}}));
  cluster.nodes[1].disk.is_full = true;
  cluster.send_order(cluster.make_order({0, 1}));
  EXPECT_EQ(cluster.wait_for_report(1, [](auto& report) { return !report.message.empty(); }).phase,
            AttemptPhase::kRunning);
  cluster.nodes[1].disk.is_full = false;
  const CheckpointSource checkpoint = cluster.collect_checkpoint({0, 1});
  expect_reference_result(cluster.wait_for_end(0));

  using Terms = std::multimap<SparsePauli, double>;
  Terms expected_terms;
  ReferenceRun(make_job_text()).propagation->visit_terms([&](const auto& pauli, double value) {
    expected_terms.emplace(pauli, value);
  });
  Terms terms;
  visit_saved_terms(nullptr, /*program=*/nullptr, checkpoint,
                    [&](const SparsePauli& pauli, double value) { terms.emplace(pauli, value); });
  EXPECT_GT(terms.size(), 1000);
  EXPECT_TRUE(terms == expected_terms);
}

TEST(WorkerTest, ReportsARefusal) {
  TestCluster cluster(2, make_job_text({{"resources", {{"partitions", 4}, {"partition_capacity", 100}}}}));
  cluster.send_order(cluster.make_order({0, 1}));
  const AttemptReport report = cluster.wait_for_end(1);
  EXPECT_EQ(report.phase, AttemptPhase::kCapacityExceeded);
  EXPECT_GT(report.capacity_error.value().required_count, 100);
}

TEST(WorkerTest, ALostPeerInterruptsTheAttempt) {
  TestCluster cluster(2, make_job_text());
  start_waiting_attempt(cluster, {0, 1}, run_to_stop_step(cluster, {0}));
  cluster.nodes[1].worker.reset();
  const AttemptReport report = cluster.wait_for_end(0);
  EXPECT_EQ(report.phase, AttemptPhase::kInterrupted);
  EXPECT_THAT(report.message, HasSubstr("worker-1"));
}

TEST(WorkerTest, DeletesOnlyTheFilesThatTheLeaderNames) {
  TestCluster cluster(1, make_job_text());
  const CheckpointSource checkpoint = run_to_stop_step(cluster, {0});
  cluster.nodes[0].worker->apply_desired_state({{}, {}, {checkpoint.state_file.file.name}});
  TestCluster::wait_until([&] { return !cluster.nodes[0].store.has_file(checkpoint.state_file.file.name); });
  EXPECT_THAT(cluster.nodes[0].store.list_file_names(), testing::ElementsAre(checkpoint.term_files[0].file.name));
}

}  // namespace
}  // namespace paulimesh
