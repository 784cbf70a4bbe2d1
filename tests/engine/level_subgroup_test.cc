#include <gmock/gmock.h>

#include <set>

#include "accuracy/refinement/level_runner.h"
#include "reference/budget_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Gt;

Job make_subgroup_job(uint64_t step_count) {
  Job job = parse_model_job(R"({"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 1})",
                            R"({"quantity": "spin", "site": 1})");
  job.circuit.repeat = step_count;
  job.computes_corrections = true;
  return job;
}

// Its levels are cutoffs and the budgets 625, 2,500 and 5,000.
std::shared_ptr<const Program> compile_subgroup_series() {
  Job job = make_subgroup_job(12);
  job.accuracy = {.tolerance = 1e-3, .max_work = {}};
  set_term_limit(*job.accuracy, 5000);
  set_cutoffs(job, 1, 1);
  return std::make_shared<const Program>(compile_program(job, {}));
}

// A subgroup may put a sixteenth of `index_ceiling` on one worker.
ThreadClusterOptions make_subgroup_options(uint32_t worker_count, uint64_t index_ceiling = UINT32_MAX) {
  ThreadClusterOptions options;
  options.worker_count = worker_count;
  options.engine.index_ceiling = index_ceiling;
  return options;
}

TEST(SubgroupPlanTest, WorkerCountGrowsWithTheRootOfTheBudget) {
  const std::vector<double> shares(64, 1);
  std::vector<uint32_t> counts;
  for (const uint64_t term_budget : {640'000, 2'560'000, 10'240'000, 40'960'000, 163'840'000, 655'360'000})
    counts.push_back(plan_budget_subgroup(term_budget, shares, {.thread_count = 8}).worker_count);
  EXPECT_THAT(counts, ElementsAre(1, 1, 5, 11, 22, 0));
}

TEST(SubgroupPlanTest, CutoffStaysLongerOnOneOfMoreWorkers) {
  const WorkerResources resources{.thread_count = 8};
  EXPECT_EQ(plan_cutoff_subgroup(3'000'000, std::vector<double>(64, 1), resources), (SubgroupPlan{1, 32'000'000}));
  EXPECT_EQ(plan_cutoff_subgroup(3'000'000, std::vector<double>(8, 1), resources).worker_count, 0);
}

TEST(SubgroupPlanTest, NoWorkerGetsMoreTermsThanItsMemoryHolds) {
  const WorkerResources resources{.thread_count = 8, .free_bytes = 100'000 << 10};
  std::vector<double> shares(16, 1);
  EXPECT_EQ(plan_budget_subgroup(640'000, shares, resources).worker_count, 7);
  shares[2] = 4;
  EXPECT_EQ(plan_budget_subgroup(640'000, shares, resources).worker_count, 0);
  EXPECT_EQ(plan_cutoff_subgroup(20'000, shares, resources), (SubgroupPlan{1, 100'000}));
  EXPECT_EQ(plan_cutoff_subgroup(25'000, shares, resources).worker_count, 0);
}

TEST(SubgroupPlanTest, LeavingWorkerPreventsASubgroup) {
  const std::vector<double> shares = {0, 1, 1};
  EXPECT_EQ(plan_budget_subgroup(625, shares, {}).worker_count, 0);
  EXPECT_EQ(plan_cutoff_subgroup(0, shares, {}).worker_count, 0);
}

TEST(LevelSubgroupTest, SmallLevelsSendOneMessageToEachWorkerInAStep) {
  const auto program = compile_subgroup_series();
  ThreadClusterOptions options = make_subgroup_options(3);
  uint64_t message_count = 0;
  options.message_filter = [&](uint32_t, uint32_t, std::string message) {
    ++message_count;
    return std::vector{std::move(message)};
  };
  ThreadCluster cluster(program, options);
  const RunResult result = cluster.finish_run();
  EXPECT_EQ(result.refinement.max_term_count, 5000);
  EXPECT_EQ(result, run_program(program));
  // The start and the end of a level take four more.
  EXPECT_LT(message_count, 2 * 2 * cluster.get_worker().get_progress().step_index);
}

TEST(LevelSubgroupTest, SubgroupsOfEverySizeGiveTheSameBits) {
  const auto program = compile_subgroup_series();
  ThreadCluster cluster(program, make_subgroup_options(5, 32'000));
  std::set<uint32_t> sizes;
  while (!cluster.get_worker().is_finished()) {
    const uint32_t size = cluster.get_worker().get_progress().next_subgroup_size;
    cluster.advance_steps(1);
    const Progress& progress = cluster.get_worker(4).get_progress();
    ASSERT_EQ(progress.subgroup_size, size);
    ASSERT_EQ(progress.worker_term_counts, cluster.get_worker().get_progress().worker_term_counts);
    sizes.insert(size);
  }
  EXPECT_THAT(sizes, ElementsAre(0, 1, 3));
  EXPECT_EQ(cluster.finish_run(), run_program(program));
}

TEST(LevelSubgroupTest, SubgroupCanBeSavedAndResized) {
  const auto program = compile_subgroup_series();
  auto cluster = std::make_unique<ThreadCluster>(program, make_subgroup_options(5, 32'000));
  ThreadCluster single(program, {});
  std::set<uint32_t> sizes;
  for (uint32_t change_count = 0; !single.get_worker().is_finished();) {
    cluster->advance_steps(5);
    single.advance_steps(5);
    ASSERT_EQ(cluster->compute_digest(), single.compute_digest());
    const uint32_t size = cluster->get_worker().get_progress().subgroup_size;
    if (size == 0) continue;
    sizes.insert(size);
    if (++change_count % 2 == 0) {
      const SavedOperator saved = cluster->save_operator();
      cluster = std::make_unique<ThreadCluster>(program, make_subgroup_options(5, 32'000), &saved);
    } else {
      cluster->add_workers(1);
      cluster->remove_worker(0);
    }
  }
  EXPECT_THAT(sizes, ElementsAre(1, 3));
  EXPECT_EQ(cluster->finish_run(), single.finish_run());
}

class LevelRunnerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kWorkerCount = 4;

  LevelRunnerTest() {
    Job job = make_subgroup_job(8);
    set_cutoffs(job, 1e-5, 1e-5);
    program_ = std::make_shared<const Program>(compile_program(job, {}));
  }

  // Expects the result of one worker, and all workers in the last step.
  void expect_takeover(const SubgroupPlan& plan, const EngineOptions& first_worker_options) {
    const RunResult expected_result = run_program(program_);
    MemoryNetwork network(kWorkerCount, nullptr, {});
    const auto errors = network.run_workers([&](uint32_t rank) {
      MemoryBudget budget;
      EngineOptions options = rank == 0 ? first_worker_options : EngineOptions();
      options.min_spread_term_count = 0;
      LevelRunner runner(options, budget, create_propagation);
      runner.set_workers(&network.get_communicator(rank), {});
      runner.create_level(program_);
      runner.start_level(plan);
      runner.advance_step();
      EXPECT_EQ(runner.has_level(), rank == 0);
      while (!runner.is_finished()) runner.advance_step();
      EXPECT_EQ(runner.get_subgroup_size(), 0);
      EXPECT_THAT(runner.get_progress().worker_term_counts, Each(Gt(0)));
      EXPECT_EQ(runner.get_result(), expected_result);
    });
    for (const std::exception_ptr& error : errors) {
      if (error) std::rethrow_exception(error);
    }
  }

  std::shared_ptr<const Program> program_;
};

TEST_F(LevelRunnerTest, AllWorkersTakeOverAGrownOperator) { expect_takeover({1, 1000}, {}); }

TEST_F(LevelRunnerTest, AllWorkersRepeatALevelThatOneCannotHold) {
  ThreadCluster single(program_, {});
  single.finish_run();
  EngineOptions options;
  options.index_ceiling = single.get_worker().get_statistics().peak_stored_term_count - 1;
  expect_takeover({.worker_count = 1}, options);
}

}  // namespace
}  // namespace paulimesh
