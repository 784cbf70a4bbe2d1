#include <gmock/gmock.h>

#include "accuracy/refinement/budget_refiner.h"
#include "accuracy/refinement/error_estimate.h"
#include "reference/budget_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::Gt;
using ::testing::Lt;
using ::testing::Not;
using ::testing::SizeIs;

constexpr uint64_t kSeriesStepCount = 32;

// Cutoffs reach few steps within these limits.
Job make_series_job(double tolerance, uint64_t max_term_count) {
  Job job = parse_model_job(R"({"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 1})",
                            R"({"quantity": "spin", "site": 1})");
  job.circuit.repeat = kSeriesStepCount;
  job.computes_corrections = true;
  job.accuracy = {.tolerance = tolerance, .max_work = {}};
  set_term_limit(*job.accuracy, max_term_count);
  set_cutoffs(job, 1, 1);
  return job;
}

std::shared_ptr<const Program> compile_series(const Job& job) {
  return std::make_shared<const Program>(compile_program(job, {}));
}

size_t count_trusted_steps(const RunResult& result, double tolerance) {
  return count_trusted_repetitions(result.refinement.error_estimates, tolerance);
}

TEST(BudgetSeriesTest, ReportsTheLastBudgetAndHasEstimatesBeyondIt) {
  Job job = make_series_job(1e-2, 5000);
  RunResult result = run_program(compile_series(job));
  const Refinement refinement = std::exchange(result.refinement, {});
  EXPECT_EQ(refinement.max_term_count, 5000);
  EXPECT_EQ(refinement.stop_reason, "max_terms");
  EXPECT_THAT(refinement.error_estimates.estimates, Each(SizeIs(kSeriesStepCount)));
  EXPECT_LT(result.steps.size(), kSeriesStepCount);

  job.accuracy.reset();
  set_cutoffs(job, 0, 0);
  job.circuit.repeat = result.steps.size();
  EXPECT_EQ(result, run_program(compile_with_budget(job, refinement.max_term_count)));
}

TEST(BudgetSeriesTest, TrustsMoreStepsThanCutoffsAlone) {
  const auto program = compile_series(make_series_job(1e-2, 5000));
  auto cutoff_program = std::make_shared<Program>(*program);
  cutoff_program->allows_term_budget = false;
  const RunResult cutoff_result = run_program(cutoff_program);
  EXPECT_EQ(cutoff_result.refinement.max_term_count, 0);
  EXPECT_THAT(cutoff_result.refinement.error_estimates.errors, Each(SizeIs(kSeriesStepCount)));
  EXPECT_GT(count_trusted_steps(run_program(program), 1e-2), count_trusted_steps(cutoff_result, 1e-2));
}

TEST(BudgetSeriesTest, WithoutAToleranceTheLastBudgetCompletesAllSteps) {
  const RunResult result = run_program(compile_series(make_series_job(0, 5000)));
  EXPECT_EQ(result.refinement.max_term_count, 5000);
  EXPECT_THAT(result.steps, SizeIs(kSeriesStepCount));
}

TEST(BudgetSeriesTest, WorkLimitEndsABudget) {
  Job job = make_series_job(0, 5000);
  const auto program = compile_series(job);
  ThreadCluster cluster(program, {});
  double work = 0;
  while (cluster.get_worker().get_progress().next_term_budget != 5000) {
    cluster.advance_steps(1);
    work += static_cast<double>(cluster.get_worker().get_progress().stored_term_count);
  }
  job.accuracy->max_work = work + 1;
  const RunResult result = run_program(compile_series(job));
  EXPECT_EQ(result.refinement.stop_reason, "max_work");
  EXPECT_LT(result.steps.size(), kSeriesStepCount);
}

TEST(BudgetSeriesTest, RestoringOntoOtherWorkerCountsGivesTheSameBits) {
  const auto program = compile_series(make_series_job(1e-2, 5000));
  auto cluster = std::make_unique<ThreadCluster>(program, ThreadClusterOptions());
  uint32_t restore_count = 0;
  for (uint64_t term_budget = 0; !cluster->get_worker().is_finished(); cluster->advance_steps(1)) {
    const Progress& progress = cluster->get_worker().get_progress();
    const bool is_other_level = std::exchange(term_budget, progress.next_term_budget) != progress.next_term_budget;
    if (!is_other_level && (term_budget == 0 || progress.step_index % 11 != 0)) continue;
    const SavedOperator saved = cluster->save_operator();
    cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(1 + ++restore_count % 2), &saved);
  }
  EXPECT_GE(restore_count, 6);
  ThreadCluster single(program, make_cluster_options(1, 2));
  EXPECT_EQ(cluster->finish_run(), single.finish_run());
  // The choice of the levels depends on it.
  EXPECT_GT(single.get_worker().get_statistics().evaluation_work, 0);
  EXPECT_EQ(cluster->get_worker().get_statistics().evaluation_work,
            single.get_worker().get_statistics().evaluation_work);
}

TEST(BudgetSeriesTest, ExpensiveEvaluationsLowerTheLastBudget) {
  Job job = make_series_job(0, 200'000);
  job.circuit.repeat = 4;
  const auto program = compile_series(job);
  // Returns the budget after the first three, or 0.
  const auto select_budget = [&](uint64_t term_evaluation_work) {
    BudgetRefiner refiner = BudgetRefiner::create_refiner(*program).value();
    while (!refiner.has_estimates()) {
      refiner.start_next_level();
      const LevelKey key = refiner.get_level_key();
      const RunResult result = run_program(refiner.make_level_program(key));
      const LevelStep step{key.term_budget, job.circuit.repeat, true, true, term_evaluation_work * key.term_budget};
      refiner.record_cost(step);
      refiner.record_step(step, result, false);
      refiner.end_level(result, false);
    }
    return refiner.is_finished() ? 0 : refiner.predict_remaining_levels(0).final_budget;
  };
  EXPECT_EQ(select_budget(30'000), 200'000);
  EXPECT_THAT(select_budget(100'000), AllOf(Gt(20'000), Lt(100'000)));
  EXPECT_EQ(select_budget(1'000'000), 0);
}

TEST(BudgetSeriesTest, RefusalOfTheFirstStepCountsTheObservable) {
  Job job = make_series_job(0, 5000);
  job.accuracy.reset();
  set_cutoffs(job, 0, 0);
  ThreadClusterOptions options = make_cluster_options(2);
  options.worker_memory_bytes = 4 << 20;
  try {
    run_program(compile_with_budget(job, 1'000'000), options);
    FAIL() << "the run was not refused";
  } catch (const CapacityExceeded& refusal) {
    EXPECT_EQ(refusal.error.layer, 0);
    EXPECT_EQ(refusal.error.term_count, 1);
    EXPECT_GE(refusal.error.capacity, refusal.error.term_count);
  }
}

struct RefinementCase {
  std::string name;
  Job job;
  std::vector<uint64_t> reused_budgets;  // 0 stands for all cutoffs.
};

TEST(BudgetSeriesTest, RefinementReusesLevelsAndEqualsAFreshRun) {
  ThreadCluster first(compile_series(make_series_job(1e-2, 5000)), {});
  first.finish_run();
  const SavedOperator saved{first.save_operator().state, {}};
  std::vector<RefinementCase> cases = {
      {"higher limit", make_series_job(1e-2, 8000), {625, 2500}},
      {"smaller tolerance", make_series_job(3e-3, 5000), {625, 2500}},
      {"almost equal tolerance", make_series_job(1e-2 + 1e-12, 5000), {0, 625, 2500, 5000}},
      {"more repetitions", make_series_job(1e-2, 5000), {5000}}};
  cases.back().job.circuit.repeat += 4;
  for (const RefinementCase& refinement : cases) {
    SCOPED_TRACE(refinement.name);
    const auto program = compile_series(refinement.job);
    ThreadCluster refined(program, make_cluster_options(2), &saved);
    EXPECT_EQ(refined.get_worker().get_progress().step_index, first.get_worker().get_progress().step_index);
    // The refinement itself can be saved before its first step.
    const SavedOperator resaved = refined.save_operator();
    ThreadCluster restored(program, {}, &resaved);
    for (; !restored.get_worker().is_finished(); restored.advance_steps(1))
      EXPECT_THAT(refinement.reused_budgets, Not(Contains(restored.get_worker().get_progress().next_term_budget)));
    EXPECT_EQ(restored.finish_run(), run_program(program));
  }
}

}  // namespace
}  // namespace paulimesh
