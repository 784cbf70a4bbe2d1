// EngineOptions::use_random_hash under the layer rule and under a term budget.

#include <gtest/gtest.h>

#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Continues a run under a planned map on other workers with the uniform one.
void expect_uniform_continuation(const std::shared_ptr<const Program>& program, uint64_t planned_step_count) {
  ThreadCluster planned(program, make_cluster_options(2));
  planned.advance_steps(planned_step_count);
  const SavedOperator saved = planned.save_operator();
  const RunStatistics early = planned.get_worker().get_statistics();
  ThreadClusterOptions options = make_cluster_options(4);
  ThreadCluster replanned(program, options, &saved);
  options.engine.use_random_hash = true;
  ThreadCluster uniform(program, options, &saved);
  EXPECT_EQ(uniform.finish_run(), replanned.finish_run());

  const auto count_remote_branches = [&](ThreadCluster& cluster) {
    return static_cast<double>(cluster.get_worker().get_statistics().remote_branch_count - early.remote_branch_count);
  };
  EXPECT_GT(count_remote_branches(uniform), 1.7 * count_remote_branches(replanned));
}

TEST(UniformMapTest, TheLayerRuleUsesNoLabels) {
  Job job = make_hubbard_job({.size = 8, .step_count = 29}, 0);
  job.truncations = {{.cutoff = 4e-5, .branch_cutoff = 4e-5, .limits = {}, .rule = CutoffRule::kLayers}};
  auto program = std::make_shared<Program>(compile_program(job, {}));
  program->min_layer_term_count = 10'000;
  expect_uniform_continuation(program, 24);
}

TEST(UniformMapTest, ATermBudgetUsesNoLabels) {
  expect_uniform_continuation(
      compile_with_budget(make_hubbard_job({.size = 4, .time_step = 0.1, .step_count = 4}, 0), 40'000), 3);
}

}  // namespace
}  // namespace paulimesh
