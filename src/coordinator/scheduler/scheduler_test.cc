#include <cmath>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "circuit/job_file/job_reader.h"
#include "coordinator/scheduler/control_loop.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/scheduler/promise_checker.h"
#include "coordinator/scheduler/resizing.h"
#include "coordinator/state/job_lifecycle.h"

namespace paulimesh {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;
using testing::Not;
using testing::SizeIs;

constexpr uint64_t kMemoryBytes = 25'000'000'000;

SimulatedJob make_job(const std::string& user, double thread_seconds) {
  return {.user = user,
          .term_count = static_cast<uint64_t>(thread_seconds * 3e5),
          .thread_seconds = thread_seconds,
          .step_count = 40,
          .save_interval_seconds = 60};
}

uint32_t get_max_resize_count(const SimulatedCluster& cluster) {
  uint32_t count = 0;
  for (const auto& [attempt_id, attempt] : cluster.state.attempts) count = std::max(count, attempt.plan->resize_count);
  return count;
}

TEST(PlanTest, ALargeRunEndsAlthoughJobsWithAPriorityArriveFasterThanItRestores) {
  SimulatedCluster cluster(2, 1, kMemoryBytes);
  cluster.costs = {.completes_steps = true, .saved_bytes_per_second = kMemoryBytes / 5.0};
  const std::string job_id = cluster.submit_job(
      {.term_count = 3 * kMemoryBytes / 2 / kSimulatedBytesPerTerm, .thread_seconds = 100, .growth_exponent = 0.1});
  cluster.advance_time(20);
  for (int index = 0; index < 600 && cluster.get_status(job_id).state != JobState::kSucceeded; ++index) {
    cluster.submit_job({.user = fmt::format("user{}", index),
                        .term_count = kMemoryBytes / 2 / kSimulatedBytesPerTerm,
                        .thread_seconds = 0.5,
                        .priority = 1});
    cluster.advance_time(3);
  }
  EXPECT_EQ(cluster.get_status(job_id).state, JobState::kSucceeded);
}

TEST(PlanTest, ALongRunSpreadsWhileAJobWithAHigherPriorityIsPaused) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  cluster.advance_time(10);
  cluster.kill_worker("w0");
  const std::string paused_id = cluster.submit_job(
      {.term_count = 7 * kMemoryBytes / 2 / kSimulatedBytesPerTerm, .thread_seconds = 100, .priority = 1});
  ASSERT_TRUE(cluster.run_until_state(paused_id, JobState::kPaused));
  const std::string job_id = cluster.submit_job(make_job("ada", 600));
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 400));
  EXPECT_EQ(cluster.get_status(paused_id).state, JobState::kPaused);
}

TEST(PlanTest, AStalledJobDoesNotRaiseItsUsersTopPriority) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  cluster.advance_time(10);
  SimulatedJob stalled_job{.thread_seconds = 1e5, .priority = 1};
  stalled_job.settings.worker_count = 1;
  const std::string stalled_id = cluster.submit_job(stalled_job);
  cluster.submit_job(make_job("ada", 600));
  ASSERT_TRUE(cluster.run_until_state(stalled_id, JobState::kRunning));
  const auto get_top_priority = [&] { return Plan(cluster.state).users.at("ada").top_priority; };
  EXPECT_EQ(get_top_priority(), 1);
  ActiveJob& job = cluster.state.active_jobs.at(stalled_id);
  ActiveRun& run = job.runs.at(0);
  run.recovery.stall_reason = "stalled";
  EXPECT_EQ(get_top_priority(), 0);
  run.recovery.stall_reason.clear();
  job.task_error = "no worker can store the result";
  EXPECT_EQ(get_top_priority(), 1);
  run.attempt_id = 0;
  EXPECT_EQ(get_top_priority(), 0);
}

TEST(PlanTest, ASweepStartsNoRunWhileADiskRejectsAFinalWrite) {
  SimulatedCluster cluster(2, 1, kMemoryBytes);
  SimulatedJob sweep{.thread_seconds = 100};
  sweep.settings.run_count = 40;
  const std::string job_id = cluster.submit_job(sweep);
  cluster.advance_time(20);
  ASSERT_THAT(cluster.state.attempts, SizeIs(2));
  for (auto& [attempt_id, attempt] : cluster.state.attempts)
    attempt.members.front().report.value().obstacle = StallCause::kFinalWrite;
  update_cluster(cluster.state);
  EXPECT_EQ(cluster.state.attempts.size(), 2);
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 3000));
}

TEST(PlanTest, ANightEndsNearItsBoundWithFewResizesAndDisjointSpreadRuns) {
  SimulatedCluster cluster(24, 4, kMemoryBytes);
  cluster.message_faults = {.max_delay_seconds = 0.1, .loss_probability = 0.01};
  std::mt19937_64 generator(1);
  double thread_seconds = 0;
  for (int index = 0; index < 100; ++index) {
    SimulatedJob job = make_job(fmt::format("user{}", generator() % (index % 2 == 0 ? 3 : 15)),
                                index % 25 == 9 ? 1000 + 30 * index : 5 + generator() % 100);
    job.forecast_factor = 0.7 + 0.1 * static_cast<double>(generator() % 8);
    thread_seconds += job.thread_seconds;
    cluster.submit_job(job);
  }
  const double start_time = cluster.state.now;
  PromiseChecker checker;
  ASSERT_TRUE(cluster.run_until([&] {
    EXPECT_THAT(checker.list_violations(cluster), IsEmpty());
    EXPECT_LE(get_max_resize_count(cluster), kMaxResizeCount);
    return cluster.state.active_jobs.empty() || testing::Test::HasFailure();
  }));
  EXPECT_LT((cluster.state.now - start_time) / (thread_seconds / 96), 1.3);
  EXPECT_EQ(cluster.count_events("capacity_exceeded"), 0);
}

TEST(PlanTest, GivesALargeRunTheFewestWholeWorkersThatEndItWithTheQueue) {
  SimulatedCluster cluster(16, 4, kMemoryBytes);
  SimulatedJob sweep = make_job("bob", 10);
  sweep.settings.run_count = 1000;
  cluster.submit_job(sweep);
  const std::string job_id = cluster.submit_job(make_job("ada", 1500));
  cluster.advance_time(30);
  // The queue takes about 190 s, in which two workers are too few.
  const JobStatus status = cluster.get_status(job_id);
  EXPECT_THAT(status.workers, SizeIs(AllOf(Ge(3), Le(4))));
  EXPECT_EQ(status.thread_count, 4 * status.workers.size());
  for (const std::string& name : status.workers) {
    ASSERT_THAT(cluster.workers.at(name).orders, SizeIs(1));
    EXPECT_TRUE(cluster.workers.at(name).orders.front().saves_early);
  }
}

TEST(PlanTest, GivesTheOnlyRunAllWorkersThatShortenIt) {
  for (const uint32_t worker_count : {16, 64}) {
    SimulatedCluster cluster(worker_count, 8, 10 * kMemoryBytes);
    const std::string job_id = cluster.submit_job(make_job("ada", 50'000));
    cluster.advance_time(30);
    EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(worker_count));
  }
}

TEST(PlanTest, GivesAShortRunWithTheLayerRuleAllWorkers) {
  SimulatedCluster cluster(16, 8, kMemoryBytes);
  SimulatedJob job = make_job("ada", 600);
  job.step_count = 80;
  job.layers_per_step = 5;
  job.has_layer_rule = true;
  const std::string job_id = cluster.submit_job(job);
  cluster.advance_time(2);
  EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(16));
}

TEST(PlanTest, AfterAPowerLossASpreadRunRestartsOnceOnTheReturningWorkers) {
  SimulatedCluster cluster(8, 4, 10 * kMemoryBytes);
  SimulatedJob job = make_job("ada", 10'000);
  job.pilot_seconds = 4;
  const std::string job_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.count_events("checkpoint_committed") > 1; }));
  const std::vector<std::string> names = cluster.get_status(job_id).workers;
  ASSERT_THAT(names, SizeIs(8));
  for (const std::string& name : names) cluster.kill_worker(name);
  cluster.replace_leader();
  cluster.advance_time(10);
  const size_t resize_count = cluster.count_events("attempt_resized");
  for (const std::string& name : names) {
    cluster.restart_worker(name);
    cluster.advance_time(0.3);
  }
  cluster.advance_time(1);
  EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(8));
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.count_events("attempt_resized"), resize_count);
}

TEST(PlanTest, ARunWithoutAForecastReachesTheWholeClusterInFourResizes) {
  SimulatedCluster cluster(32, 1, kMemoryBytes);
  const std::string job_id = cluster.submit_job({.term_count = 26 * kMemoryBytes / kSimulatedBytesPerTerm,
                                                 .thread_seconds = 1,
                                                 .step_count = 200,
                                                 .forecast_factor = 0});
  ASSERT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.count_events("attempt_started"), 1);
  EXPECT_LE(cluster.count_events("attempt_resized"), kMaxResizeCount);
}

TEST(PlanTest, ARunOnAllWorkersGivesHalfToAnotherUser) {
  SimulatedCluster cluster(8, 4, 10 * kMemoryBytes);
  const std::string first_id = cluster.submit_job(make_job("ada", 10'000));
  cluster.advance_time(20);
  ASSERT_THAT(cluster.get_status(first_id).workers, SizeIs(Ge(7)));
  const std::string second_id = cluster.submit_job(make_job("bob", 10'000));
  cluster.advance_time(100);
  EXPECT_THAT(cluster.get_status(first_id).workers, SizeIs(AllOf(Ge(3), Le(5))));
  EXPECT_THAT(cluster.get_status(second_id).workers, SizeIs(AllOf(Ge(3), Le(5))));
}

TEST(PlanTest, OnASlowNetworkARunGathersAgainAndTheNextOneDoesNotSpread) {
  SimulatedCluster cluster(4, 4, 10 * kMemoryBytes);
  SimulatedJob job = make_job("ada", 2000);
  job.spread_work_fraction = 5;
  for (int job_index = 0; job_index < 2; ++job_index) {
    const double start_time = cluster.state.now;
    cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_LT(cluster.state.now - start_time, 1.15 * 2000 / 4);
    EXPECT_EQ(cluster.count_events("attempt_resized") + cluster.count_events("attempt_discarded"), 2) << job_index;
  }
}

TEST(PlanTest, ARunWaitsForTheWorkersThatItsForecastMemoryNeeds) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  SimulatedJob sweep{.term_count = 2 * kMemoryBytes / kSimulatedBytesPerTerm, .thread_seconds = 30};
  sweep.settings.run_count = 8;
  cluster.submit_job(sweep);
  cluster.advance_time(5);
  cluster.events.clear();
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_GE(cluster.count_events("attempt_started"), 4);
  for (const ControlEvent& event : cluster.events) {
    if (event.name != "attempt_started" && event.name != "attempt_resized") continue;
    EXPECT_GE(event.fields.at("worker_count"), 3) << event.name;
  }
}

TEST(PlanTest, ALightUserStartsBesideARunOnAllWorkers) {
  SimulatedCluster cluster(4, 4, 10 * kMemoryBytes);
  cluster.submit_job(make_job("ada", 10'000));
  cluster.advance_time(20);
  const std::string job_id = cluster.submit_job({.user = "light", .thread_seconds = 0.1, .step_count = 1});
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1));
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 0);
}

TEST(PlanTest, EstimatesTheEndOfALargeRunAfterATenthOfItsTime) {
  for (const double forecast_factor : {0.6, 1.0, 1.7}) {
    SimulatedCluster cluster(16, 4, kMemoryBytes);
    SimulatedJob job = make_job("ada", 10'000);
    job.forecast_factor = forecast_factor;
    const std::string job_id = cluster.submit_job(job);
    const double start_time = cluster.state.now;
    std::map<double, double> estimated_seconds;
    ASSERT_TRUE(cluster.run_until([&] {
      const std::optional<double> end_time = cluster.get_status(job_id).estimated_end_at;
      estimated_seconds[cluster.state.now - start_time] = end_time.value_or(start_time) - start_time;
      return cluster.state.active_jobs.empty();
    }));
    const double seconds = cluster.state.now - start_time;
    EXPECT_THAT(estimated_seconds.lower_bound(seconds / 10)->second / seconds, AllOf(Ge(1 / 1.5), Le(1.5)))
        << forecast_factor;
  }
}

TEST(PlanTest, ALargeRunStartsAmidAStreamOfSmallerSpreadRuns) {
  for (const double forecast_factor : {0.7, 1.0}) {
    SimulatedCluster cluster(6, 1, kMemoryBytes);
    constexpr uint64_t kWorkerTermCount = kMemoryBytes / kSimulatedBytesPerTerm;
    const auto refill_queue = [&] {
      while (cluster.state.active_jobs.size() < 8) {
        cluster.submit_job({.term_count = kWorkerTermCount * 13 / 10,
                            .thread_seconds = 20 + 3 * static_cast<double>(cluster.jobs.size() % 5),
                            .forecast_factor = forecast_factor});
      }
      return false;
    };
    cluster.run_until(refill_queue, 40);
    const std::string job_id =
        cluster.submit_job({.user = "bob", .term_count = 4 * kWorkerTermCount, .thread_seconds = 100});
    const auto has_all_workers = [&] { return refill_queue() || cluster.get_status(job_id).workers.size() == 6; };
    EXPECT_TRUE(cluster.run_until(has_all_workers, 35)) << forecast_factor;
  }
}

TEST(PlanTest, SmallerRunsBackfillTheWorkersThatABlockedRunClaims) {
  SimulatedCluster cluster(3, 1, kMemoryBytes);
  constexpr uint64_t kWorkerTermCount = kMemoryBytes / kSimulatedBytesPerTerm;
  SimulatedJob first{.term_count = kWorkerTermCount * 7 / 10, .thread_seconds = 100};
  first.settings.worker_count = 1;
  const std::string first_id = cluster.submit_job(first);
  cluster.advance_time(20);
  const std::string large_id =
      cluster.submit_job({.user = "bob", .term_count = kWorkerTermCount * 22 / 10, .thread_seconds = 60});
  cluster.advance_time(2);
  const std::string short_id = cluster.submit_job({.term_count = kWorkerTermCount / 2, .thread_seconds = 10});
  const std::string long_id = cluster.submit_job(first);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_LT(cluster.get_status(short_id).finished_at, cluster.get_status(first_id).finished_at);
  EXPECT_LT(cluster.get_status(large_id).finished_at, cluster.get_status(long_id).finished_at);
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 0);
}

TEST(PlanTest, ASpreadRunThatIsBlockedBehindAnotherClaimPermitsBackfilling) {
  SimulatedCluster cluster(2, 4, kMemoryBytes);
  constexpr uint64_t kWorkerTermCount = kMemoryBytes / kSimulatedBytesPerTerm;
  SimulatedJob long_job{.user = "bob", .term_count = kWorkerTermCount * 7 / 10, .thread_seconds = 10000};
  long_job.settings.worker_count = 1;
  cluster.submit_job(long_job);
  cluster.advance_time(20);
  const SimulatedJob spread_job{.term_count = kWorkerTermCount * 14 / 10, .thread_seconds = 60};
  cluster.submit_job(spread_job);
  cluster.advance_time(2);
  SimulatedJob short_job{.term_count = kWorkerTermCount * 7 / 10, .thread_seconds = 30};
  short_job.settings.worker_count = 1;
  cluster.submit_job(short_job);
  const std::string second_short_id = cluster.submit_job(short_job);
  cluster.advance_time(2);
  cluster.submit_job(spread_job);
  ASSERT_TRUE(cluster.run_until_state(second_short_id, JobState::kSucceeded, 200));
  short_job.user = "bob";
  EXPECT_TRUE(cluster.run_until_state(cluster.submit_job(short_job), JobState::kSucceeded, 200));
}

TEST(PlanTest, ALightUserPrefersFreeMemoryToThatOfASuspendedRun) {
  SimulatedCluster cluster(2, 2, kMemoryBytes);
  cluster.costs.completes_steps = true;
  SimulatedJob job{.term_count = kMemoryBytes / kSimulatedBytesPerTerm * 97 / 100,
                   .thread_seconds = 100,
                   .step_count = 1,
                   .forecast_factor = 0};
  job.settings.worker_count = 1;
  cluster.submit_job(job);
  cluster.advance_time(1);
  cluster.submit_job({.user = "bob", .thread_seconds = 1000});
  cluster.advance_time(1);
  suspend_attempt(cluster.state, cluster.state.attempts.begin()->second, "by the test", nlohmann::json::object());
  const std::string job_id = cluster.submit_job({.user = "light", .thread_seconds = 0.05, .step_count = 1});
  EXPECT_TRUE(cluster.run_until_state(job_id, JobState::kSucceeded, 1));
}

TEST(PlanTest, EqualRunsGetSimilarSizesDespiteTheirPilotsTimings) {
  SimulatedCluster cluster(16, 4, 10 * kMemoryBytes);
  SimulatedJob job = make_job("ada", 5000);
  job.timing_factor = 0.7;
  const std::string job_id = cluster.submit_job(job);
  job.timing_factor = 1.5;
  cluster.submit_job(job);
  cluster.advance_time(2);
  EXPECT_THAT(cluster.get_status(job_id).workers, SizeIs(AllOf(Ge(7), Le(8))));
}

TEST(PlanTest, ARunThatWaitsForMemoryEvictsASpreadRunLast) {
  SimulatedCluster cluster(4, 1, kMemoryBytes);
  constexpr uint64_t kWorkerTermCount = kMemoryBytes / kSimulatedBytesPerTerm;
  cluster.state.options.critical_thread_fraction = 1;
  SimulatedJob job{.term_count = kWorkerTermCount * 6 / 10, .thread_seconds = 2000};
  job.settings.worker_count = 1;
  const std::string growing_id = cluster.submit_job(job);
  cluster.advance_time(1);
  const std::string single_id = cluster.submit_job(job);
  cluster.advance_time(1);
  const std::string spread_id = cluster.submit_job(make_job("ada", 2000));
  cluster.advance_time(20);
  ASSERT_THAT(cluster.get_status(spread_id).workers, SizeIs(2));
  ActiveJob& growing_job = cluster.state.active_jobs.at(growing_id);
  growing_job.record->settings.worker_count.reset();
  AttemptReport& report = *cluster.state.attempts.at(growing_job.runs.at(0).attempt_id).members.front().report;
  report.phase = AttemptPhase::kWaitingForMemory;
  report.required_memory_bytes = kMemoryBytes * 11 / 10;
  cluster.advance_time(kSimulatedTickSeconds / 2);
  EXPECT_THAT(cluster.get_status(single_id).message, HasSubstr("suspended"));
  EXPECT_EQ(cluster.get_status(spread_id).message, "");
  EXPECT_THAT(cluster.get_status(spread_id).workers, SizeIs(2));
}

TEST(PlanTest, ALargeRunDoesNotEvictAJobOfHigherPriority) {
  SimulatedCluster cluster(4, 4, kMemoryBytes);
  constexpr uint64_t kWorkerTermCount = kMemoryBytes / kSimulatedBytesPerTerm;
  SimulatedJob job{.term_count = kWorkerTermCount * 7 / 10, .thread_seconds = 400, .step_count = 2};
  job.settings.worker_count = 1;
  cluster.submit_job(job);
  cluster.advance_time(10);
  cluster.submit_job({.user = "bob", .term_count = 3 * kWorkerTermCount, .thread_seconds = 3000, .priority = -1});
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_events("attempt_suspended"), 0);
}

TEST(PlanTest, TheLongestRunGetsTheFastestWorker) {
  SimulatedCluster cluster(0, 1, kMemoryBytes);
  for (const auto& [name, speed] : {std::pair("w0", 0.7), std::pair("w1", 1.4), std::pair("w2", 1.0)}) {
    cluster.add_worker(name, 1, kMemoryBytes);
    cluster.workers.at(name).speed = cluster.workers.at(name).identity.machine_speed = speed;
  }
  cluster.advance_time(1);
  for (int index = 0; index < 5; ++index) cluster.submit_job({.thread_seconds = 20});
  const std::string job_id = cluster.submit_job({.thread_seconds = 100});
  cluster.advance_time(2);
  EXPECT_THAT(cluster.get_status(job_id).workers, testing::ElementsAre("w1"));
}

SimulatedJob make_sweep(const std::string& user, const std::vector<std::string>& run_digests) {
  SimulatedJob job{.user = user, .thread_seconds = 5, .step_count = 10, .run_digests = run_digests};
  job.settings.run_count = run_digests.size();
  return job;
}

TEST(IdenticalRunsTest, AreComputedOnceForEachUser) {
  for (const uint32_t thread_count : {1, 8}) {
    SimulatedCluster cluster(1, thread_count, kMemoryBytes);
    const std::string first_id = cluster.submit_job(make_sweep("ada", {"a", "b", "a"}));
    const std::string second_id = cluster.submit_job(make_sweep("ada", {"b", "c"}));
    cluster.submit_job(make_sweep("bob", {"a"}));
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_EQ(cluster.count_events("attempt_started"), 4);
    EXPECT_EQ(cluster.outcomes.at(first_id).at(2)->result, cluster.outcomes.at(first_id).at(0)->result);
    EXPECT_EQ(cluster.outcomes.at(second_id).at(0)->result, cluster.outcomes.at(first_id).at(1)->result);
    EXPECT_EQ(cluster.outcomes.at(second_id).at(1)->result.operator_digest, format_simulated_digest(second_id, 1, 10));
    cluster.advance_time(1);
    EXPECT_THAT(cluster.state.scheduler.identical_runs, IsEmpty());
  }
}

TEST(IdenticalRunsTest, ARunIsComputedAfterAllIfItsSourceIsCancelled) {
  SimulatedCluster cluster(1, 2, kMemoryBytes);
  const std::string first_id = cluster.submit_job(make_sweep("ada", {"a"}));
  const std::string second_id = cluster.submit_job(make_sweep("ada", {"a"}));
  cluster.advance_time(1);
  EXPECT_THAT(cluster.get_status(second_id).message, HasSubstr("identical run"));
  finish_job(cluster.state, cluster.state.active_jobs.at(first_id), JobState::kCancelled, nullptr);
  ASSERT_TRUE(cluster.run_until_state(second_id, JobState::kSucceeded));
  EXPECT_EQ(cluster.outcomes.at(second_id).at(0)->result.operator_digest, format_simulated_digest(second_id, 0, 10));
}

TEST(IdenticalRunsTest, ARunDoesNotWaitForAPausedSource) {
  SimulatedCluster cluster(3, 1, kMemoryBytes);
  SimulatedJob job = make_sweep("ada", {"a"});
  job.thread_seconds = 30;
  const std::string first_id = cluster.submit_job(job);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(first_id).saved_layer.has_value(); }));
  for (const auto& [name, worker] : cluster.workers) {
    if (!worker.files.empty()) cluster.kill_worker(name);
  }
  ASSERT_TRUE(cluster.run_until_state(first_id, JobState::kPaused));
  EXPECT_TRUE(cluster.run_until_state(cluster.submit_job(job), JobState::kSucceeded, 35));
}

std::vector<std::string> compute_digests(const char* patch) {
  nlohmann::json document = nlohmann::json::parse(R"({"qubits": 1, "initial_states": ["0"],
      "circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}]]}, "observable": [{"pauli": "Z0", "coefficient": 1}],
      "truncation": {"cutoff": 1e-3}, "parameters": [{"a": 0.1}]})");
  document.merge_patch(nlohmann::json::parse(patch));
  const std::string text = document.dump();
  return compute_run_digests(text, parse_job(text, "job"));
}

TEST(IdenticalRunsTest, DigestsCoverEveryInputButTheLabels) {
  const std::string digest = compute_digests("{}").at(0);
  EXPECT_EQ(compute_digests(R"({"name": "other", "priority": 3})").at(0), digest);
  EXPECT_THAT(compute_digests(R"({"parameters": [{"a": 0.2}, {"a": 0.1}]})"),
              testing::ElementsAre(Not(digest), digest));
  for (const char* patch : {R"({"initial_states": ["1"]})", R"({"gradient": true})", R"({"circuit": {"repeat": 2}})",
                            R"({"symmetry": false})", R"({"truncation": {"cutoff": 1.0000001e-3}})",
                            R"({"truncation": {"branch_cutoff": 1e-4}})", R"({"truncation": {"max_weight": 1}})",
                            R"({"observable": [{"pauli": "Y0", "coefficient": 1}]})"}) {
    EXPECT_THAT(compute_digests(patch), AllOf(SizeIs(1), Each(Not(digest)))) << patch;
  }
  EXPECT_THAT(compute_digests(R"({"checkpoint": {"keep_operator": true}})"), IsEmpty());
}

}  // namespace
}  // namespace paulimesh
