// The fallbacks that precede a refusal for memory or the index ceiling.
#include <algorithm>
#include <functional>
#include <set>

#include <gtest/gtest.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

class MemoryFallbackTest : public ::testing::Test {
 protected:
  using AttemptPredicate = std::function<bool(const ActiveAttempt&)>;

  static constexpr uint64_t kWorkerBytes = 1'000'000'000;
  static constexpr uint64_t kLimitingStep = 5;
  static constexpr uint64_t kStepTermCount = 777;

  // Spreads a job over `large_count` equal workers and the worker "small".
  void submit_job(uint32_t large_count, std::optional<uint32_t> worker_count = std::nullopt,
                  double save_interval_seconds = 1000) {
    cluster_.emplace(large_count, 1, kWorkerBytes);
    cluster_->add_worker("small", 1, kWorkerBytes / 4);
    SimulatedJob job{.term_count = 1000, .thread_seconds = 400, .save_interval_seconds = save_interval_seconds};
    job.settings.worker_count = worker_count.value_or(large_count + 1);
    cluster_->advance_time(10);
    job_id_ = cluster_->submit_job(job);
  }

  ActiveAttempt* find_attempt() {
    return cluster_->state.attempts.empty() ? nullptr : &cluster_->state.attempts.begin()->second;
  }

  static bool has_small_member(const ActiveAttempt& attempt) {
    return std::ranges::any_of(attempt.members, [](auto& member) { return member.worker->get_name() == "small"; });
  }

  static bool has_single_or_small_member(const ActiveAttempt& attempt) {
    return attempt.members.size() == 1 || has_small_member(attempt);
  }

  static bool has_planned_map(const ActiveAttempt& attempt) { return !attempt.plan->has_uniform_map; }

  // The small worker is the one that fails, if it is a member.
  void fail_attempt(ActiveAttempt& attempt, uint64_t step_index, uint64_t term_count) {
    for (MemberState& member : attempt.members) {
      AttemptReport& report = member.report ? *member.report : member.report.emplace();
      const bool has_failed = member.worker->get_name() == "small" || !has_small_member(attempt);
      report.phase = has_failed ? AttemptPhase::kCapacityExceeded : AttemptPhase::kInterrupted;
      report.has_exclusive_worker = true;
      report.capacity_error = {
          .kind = failure_kind_, .message = "", .step_index = step_index, .term_count = term_count};
    }
    update_runs(cluster_->state);
  }

  // Runs until `is_done`, while the attempts that match `fails_step` cannot pass kLimitingStep, and those that match
  // `fails_restore` cannot restore their checkpoint.
  bool run_with_failures(const std::function<bool()>& is_done, const AttemptPredicate& fails_step,
                         const AttemptPredicate& fails_restore = {}) {
    return cluster_->run_until([&] {
      ActiveAttempt* attempt = find_attempt();
      if (is_done() || attempt == nullptr) return is_done();
      const std::optional<AttemptReport>& report = attempt->members.front().report;
      if (attempt->plan->checkpoint && fails_restore && fails_restore(*attempt)) {
        fail_attempt(*attempt, attempt->plan->checkpoint->step_index, 0);
      } else if (report && report->step_index == kLimitingStep && !attempt->plan->stop_step_index &&
                 fails_step(*attempt)) {
        fail_attempt(*attempt, kLimitingStep, kStepTermCount);
      }
      return false;
    });
  }

  JobState finish_job(const AttemptPredicate& fails_step, const AttemptPredicate& fails_restore = {}) {
    EXPECT_TRUE(run_with_failures([&] { return cluster_->state.active_jobs.empty(); }, fails_step, fails_restore));
    return cluster_->get_status(job_id_).state;
  }

  bool run_until_single_member() {
    return run_with_failures([&] { return find_attempt() != nullptr && find_attempt()->members.size() == 1; },
                             has_small_member);
  }

  bool run_until_paused(const AttemptPredicate& fails_step) {
    return run_with_failures([&] { return cluster_->get_status(job_id_).state == JobState::kPaused; }, fails_step);
  }

  void expect_refusal_with_operator() {
    const RunOutcome& outcome = *cluster_->outcomes.at(job_id_).at(0);
    EXPECT_EQ(outcome.error.value().step_index, kLimitingStep);
    EXPECT_EQ(outcome.error.value().term_count, kStepTermCount);
    EXPECT_EQ(outcome.result.operator_digest, format_simulated_digest(job_id_, 0, kLimitingStep));
  }

  std::optional<SimulatedCluster> cluster_;
  std::string job_id_;
  CapacityKind failure_kind_ = CapacityKind::kMemory;
};

TEST_F(MemoryFallbackTest, AStepIsTriedFromItsOwnCheckpoint) {
  submit_job(1);
  const auto fails_step = [](const ActiveAttempt& attempt) {
    return !attempt.plan->checkpoint || attempt.plan->checkpoint->step_index != kLimitingStep ||
           attempt.members.size() == 1;
  };
  EXPECT_EQ(finish_job(fails_step), JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, ASpreadRunIsTriedOnOneWorker) {
  submit_job(3);
  EXPECT_EQ(finish_job([](const ActiveAttempt& attempt) { return attempt.members.size() > 1; }), JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, ASpreadRunIsTriedWithoutTheSmallWorker) {
  submit_job(3);
  EXPECT_EQ(
      finish_job([](const ActiveAttempt& attempt) { return attempt.members.size() < 3 || has_small_member(attempt); }),
      JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, AStepThatFitsNowhereIsRefused) {
  submit_job(3);
  std::set<size_t> member_counts;
  const auto fails_step = [&](const ActiveAttempt& attempt) {
    member_counts.insert(attempt.members.size());
    return true;
  };
  ASSERT_EQ(finish_job(fails_step), JobState::kRefused);
  expect_refusal_with_operator();
  EXPECT_EQ(member_counts, std::set<size_t>({1, 3, 4}));
}

TEST_F(MemoryFallbackTest, AFailedRestoreTakesNeitherTheCountsNorTheDigestOfARefusal) {
  submit_job(1);
  ASSERT_EQ(finish_job([](const ActiveAttempt&) { return true; }, has_small_member), JobState::kRefused);
  expect_refusal_with_operator();
}

TEST_F(MemoryFallbackTest, ARefusalThatNoReplayReachesMovesToTheSavedLayer) {
  submit_job(1, std::nullopt, 8.5);
  const auto has_failed = [&] {
    const auto& runs = cluster_->state.active_jobs.at(job_id_).runs;
    return !runs.empty() && runs.at(0).fallbacks.error;
  };
  ASSERT_TRUE(run_with_failures(has_failed, [](const ActiveAttempt&) { return true; }));
  const uint64_t saved_step_index = cluster_->state.checkpoints.at(job_id_).at(0).step_index;
  ASSERT_LT(saved_step_index, kLimitingStep);
  ASSERT_TRUE(cluster_->run_until([&] {
    if (ActiveAttempt* attempt = find_attempt())
      fail_attempt(*attempt, attempt->plan->checkpoint ? saved_step_index : 0, 0);
    const auto job = cluster_->state.active_jobs.find(job_id_);
    if (job == cluster_->state.active_jobs.end() || job->second.runs.empty()) return true;
    return job->second.runs.at(0).refusal.value_or(CapacityError()).step_index == saved_step_index;
  }));
  ASSERT_TRUE(cluster_->run_until_state(job_id_, JobState::kRefused));
  const RunOutcome& outcome = *cluster_->outcomes.at(job_id_).at(0);
  EXPECT_EQ(outcome.error.value().step_index, saved_step_index);
  EXPECT_EQ(outcome.result.operator_digest, format_simulated_digest(job_id_, 0, saved_step_index));
}

TEST_F(MemoryFallbackTest, AFallbackWaitsForItsWorker) {
  for (const bool is_killed : {false, true}) {
    SCOPED_TRACE(::testing::Message() << "is_killed " << is_killed);
    submit_job(1);
    ASSERT_TRUE(run_until_single_member());
    is_killed ? cluster_->kill_worker("w0") : set_worker_draining(cluster_->state, "w0", true);
    ASSERT_TRUE(run_until_paused(has_small_member));
    is_killed ? cluster_->restart_worker("w0") : set_worker_draining(cluster_->state, "w0", false);
    EXPECT_EQ(finish_job(has_small_member), JobState::kSucceeded);
  }
}

TEST_F(MemoryFallbackTest, AFallbackWithoutItsWorkerSpreadsOverAddedWorkers) {
  submit_job(1);
  ASSERT_TRUE(run_until_single_member());
  cluster_->kill_worker("w0");
  ASSERT_TRUE(run_until_paused(has_small_member));
  for (const char* name : {"added0", "added1"}) cluster_->add_worker(name, 1, kWorkerBytes * 3 / 4);
  EXPECT_EQ(finish_job(has_single_or_small_member), JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, AFallbackWithoutItsWorkerOmitsTheSmallWorker) {
  submit_job(1, 4);
  ASSERT_TRUE(run_until_single_member());
  cluster_->kill_worker("w0");
  for (const char* name : {"added0", "added1"}) cluster_->add_worker(name, 1, kWorkerBytes * 3 / 4);
  EXPECT_EQ(finish_job(has_single_or_small_member), JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, ADeferredFallbackTakesNoMoreWorkersThanTheJobAllows) {
  submit_job(1);
  ASSERT_TRUE(run_until_single_member());
  cluster_->kill_worker("w0");
  const std::vector<std::string> names = {"added0", "added1", "added2"};
  for (const std::string& name : names) {
    cluster_->add_worker(name, 1, kWorkerBytes * 3 / 4);
    --cluster_->workers.at(name).identity.arithmetic_version;
  }
  cluster_->add_worker("small2", 1, kWorkerBytes / 4);
  size_t max_member_count = 0;
  const auto fails_step = [&](const ActiveAttempt& attempt) {
    max_member_count = std::max(max_member_count, attempt.members.size());
    return true;
  };
  ASSERT_TRUE(run_until_paused(fails_step));
  for (const std::string& name : names) {
    ++cluster_->workers.at(name).identity.arithmetic_version;
    cluster_->restart_worker(name);
  }
  ASSERT_TRUE(cluster_->run_until_state(job_id_, JobState::kRunning));
  ASSERT_TRUE(run_until_paused(fails_step));
  EXPECT_EQ(max_member_count, 2);
}

TEST_F(MemoryFallbackTest, AFallbackResumesOnItsWorkerWhileAnotherIsDown) {
  submit_job(1);
  ASSERT_TRUE(run_until_single_member());
  cluster_->kill_worker("w0");
  cluster_->add_worker("added", 1, kWorkerBytes / 2);
  const auto fails_step = [](const ActiveAttempt& attempt) {
    return attempt.members.size() > 1 || attempt.members.front().worker->get_name() != "w0";
  };
  ASSERT_TRUE(run_until_paused(fails_step));
  EXPECT_TRUE(cluster_->get_status(job_id_).message.starts_with("the 2 live workers lack the memory"));
  cluster_->kill_worker("added");
  cluster_->restart_worker("w0");
  EXPECT_EQ(finish_job(fails_step), JobState::kSucceeded);
}

TEST_F(MemoryFallbackTest, ANewLeaderRefusesNoStepBeforeTheCheckpoint) {
  submit_job(0);
  const auto is_recomputing = [&] {
    const ActiveAttempt* attempt = find_attempt();
    if (attempt == nullptr || attempt->plan->checkpoint) return false;
    const std::optional<AttemptReport>& report = attempt->members.front().report;
    return find_checkpoint(cluster_->state, job_id_, 0) != nullptr && report && report->step_index == kLimitingStep - 1;
  };
  ASSERT_TRUE(run_with_failures(is_recomputing, has_small_member, has_small_member));
  cluster_->replace_leader();
  ASSERT_TRUE(cluster_->run_until(is_recomputing));
  fail_attempt(*find_attempt(), kLimitingStep - 1, kStepTermCount);
  ASSERT_EQ(finish_job(has_small_member, has_small_member), JobState::kRefused);
  expect_refusal_with_operator();
  EXPECT_NE(find_kept_operator(cluster_->state, cluster_->state.jobs.at(job_id_).record, 0), nullptr);
}

// Bugs 1138, 1139 and 1140.
TEST_F(MemoryFallbackTest, AStepIsTriedWithAUniformMapOnAllWorkers) {
  for (const CapacityKind kind : {CapacityKind::kMemory, CapacityKind::kIndexCeiling}) {
    failure_kind_ = kind;
    submit_job(3);
    const auto fails_step = [](const ActiveAttempt& attempt) {
      return has_planned_map(attempt) || attempt.members.size() < 4;
    };
    EXPECT_EQ(finish_job(fails_step), JobState::kSucceeded) << nlohmann::json(kind);
  }
}

TEST_F(MemoryFallbackTest, AUniformMapIsTriedBeforeTheRunWaitsForAWorker) {
  for (const CapacityKind kind : {CapacityKind::kMemory, CapacityKind::kIndexCeiling}) {
    failure_kind_ = kind;
    submit_job(3);
    cluster_->kill_worker("w0");
    EXPECT_EQ(finish_job(has_planned_map), JobState::kSucceeded) << nlohmann::json(kind);
  }
}

TEST_F(MemoryFallbackTest, ARunThatHasWaitedForAWorkerPlansItsMapAgain) {
  submit_job(3);
  cluster_->kill_worker("w0");
  ASSERT_TRUE(run_until_paused([](const ActiveAttempt&) { return true; }));
  cluster_->restart_worker("w0");
  ASSERT_TRUE(cluster_->run_until([&] { return find_attempt() != nullptr; }));
  EXPECT_TRUE(has_planned_map(*find_attempt()));
}

TEST_F(MemoryFallbackTest, ANewLeaderKeepsTheUniformMap) {
  submit_job(3);
  const auto has_passed_step = [&] {
    const ActiveAttempt* attempt = find_attempt();
    return attempt != nullptr && attempt->members.front().report &&
           attempt->members.front().report->step_index > kLimitingStep;
  };
  ASSERT_TRUE(run_with_failures(has_passed_step, has_planned_map));
  cluster_->replace_leader();
  cluster_->advance_time(5);
  cluster_->kill_worker("small");
  ASSERT_TRUE(cluster_->run_until([&] { return find_attempt() != nullptr && find_attempt()->members.size() == 3; }));
  EXPECT_FALSE(has_planned_map(*find_attempt()));
}

TEST_F(MemoryFallbackTest, AStepAboveTheIndexCeilingIsRefusedWithoutATryOnFewerWorkers) {
  failure_kind_ = CapacityKind::kIndexCeiling;
  submit_job(3);
  std::set<std::pair<size_t, bool>> placements;
  const auto fails_step = [&](const ActiveAttempt& attempt) {
    placements.emplace(attempt.members.size(), attempt.plan->has_uniform_map);
    return true;
  };
  ASSERT_EQ(finish_job(fails_step), JobState::kRefused);
  expect_refusal_with_operator();
  EXPECT_EQ(placements, (std::set<std::pair<size_t, bool>>{{4, false}, {4, true}}));
}

}  // namespace
}  // namespace paulimesh
