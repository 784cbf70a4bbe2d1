#include <algorithm>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/orbits/string_mapper.h"
#include "partition/planner.h"
#include "reference/engine_paths.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

using ::testing::HasSubstr;

struct Refusal {
  CapacityError error;
  size_t failed_worker_count = 0;
};

class RefusalTest : public ::testing::TestWithParam<EnginePath> {
 protected:
  static constexpr uint32_t kPartitionCount = 8;

  static ThreadClusterOptions make_capacity_options(uint32_t worker_count, uint64_t capacity) {
    ThreadClusterOptions options = make_cluster_options(worker_count, worker_count % 2 + 1);
    options.engine.partition_count = kPartitionCount;
    options.engine.partition_capacity = capacity;
    return options;
  }

  [[nodiscard]] Refusal run_until_refused(const ThreadClusterOptions& options) const {
    ThreadCluster cluster(program_, options);
    Refusal refusal;
    EXPECT_THROW(cluster.finish_run(), CapacityExceeded);
    for (uint32_t rank = 0; rank < options.worker_count; ++rank) {
      try {
        if (cluster.get_errors()[rank]) std::rethrow_exception(cluster.get_errors()[rank]);
      } catch (const CapacityExceeded& exception) {
        refusal.error = exception.error;
        ++refusal.failed_worker_count;
        if (exception.error.kind != CapacityKind::kMemory) continue;
        // A worker that refuses with most of its memory unused has refused too early.
        EXPECT_GT(cluster.get_budget(rank).get_peak_bytes(), options.worker_memory_bytes / 2);
      } catch (const Interrupted&) {
        continue;
      }
    }
    if (refusal.error.kind != CapacityKind::kMemory) {
      EXPECT_GT(refusal.error.required_count, refusal.error.capacity);
    }
    EXPECT_THAT(refusal.error.message, HasSubstr(std::to_string(refusal.error.required_count)));
    EXPECT_THAT(refusal.error.message, HasSubstr(std::to_string(refusal.error.capacity)));
    return refusal;
  }

  // Recovers the operator before the refused step under the same limits, and resumes it without them.
  void expect_recovery(const ThreadClusterOptions& options, const CapacityError& error) const {
    ThreadCluster unlimited_cluster(program_, {});
    unlimited_cluster.advance_steps(error.step_index);
    ThreadCluster replay_cluster(program_, options);
    replay_cluster.advance_steps(error.step_index);
    EXPECT_GT(error.step_index, 0U);
    EXPECT_EQ(replay_cluster.get_worker().get_progress().layer, error.layer);
    EXPECT_EQ(replay_cluster.compute_digest(), unlimited_cluster.compute_digest());

    const SavedOperator saved = replay_cluster.save_operator();
    expect_identical_results(ThreadCluster(program_, make_cluster_options(2), &saved).finish_run(),
                             unlimited_cluster.finish_run());
  }

  [[nodiscard]] uint64_t count_partition_terms(uint64_t step_count, uint32_t partition) const {
    ThreadCluster cluster(program_, {});
    cluster.advance_steps(step_count);
    const Basis& basis = *program_->initial_basis;
    const PartitionMap map = make_random_map(basis.modes.size(), kPartitionCount, std::vector<double>{1});
    const OrbitMap orbits(program_->symmetry, basis.algebra, basis.modes.size());
    StringMapper mapper(orbits);
    return std::ranges::count_if(cluster.collect_terms(), [&](const auto& term) {
      const ModeList modes = decompose_string(basis, PauliString(basis.get_qubit_count(), term.first));
      return map.partition_of_label[map.get_label(mapper.find_representative(modes).modes)] == partition;
    });
  }

  std::shared_ptr<const Program> program_ =
      compile_for_path(make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 4}, 3e-4), GetParam());
};

TEST_P(RefusalTest, PartitionCapacityNamesTheCountsAndIsReproducible) {
  const ThreadClusterOptions options = make_capacity_options(1, 150);
  const CapacityError error = run_until_refused(options).error;
  EXPECT_EQ(error.kind, CapacityKind::kPartitionCapacity);
  EXPECT_EQ(error.capacity, 150U);
  EXPECT_EQ(error.term_count, count_partition_terms(error.step_index, error.partition));
  EXPECT_LE(error.term_count, error.capacity);
  EXPECT_GE(error.required_count, count_partition_terms(error.step_index + 1, error.partition));
  expect_recovery(options, error);

  for (const uint32_t worker_count : {2, 5}) {
    const Refusal refusal = run_until_refused(make_capacity_options(worker_count, 150));
    EXPECT_EQ(refusal.failed_worker_count, worker_count);
    EXPECT_EQ(nlohmann::json(refusal.error), nlohmann::json(error));
  }
}

TEST_P(RefusalTest, RequiredCountIsTheSmallestSufficientCapacity) {
  const CapacityError error = run_until_refused(make_capacity_options(2, 150)).error;
  EXPECT_EQ(run_until_refused(make_capacity_options(2, error.required_count - 1)).error.step_index, error.step_index);
  EXPECT_GT(run_until_refused(make_capacity_options(2, error.required_count)).error.step_index, error.step_index);
}

TEST_P(RefusalTest, CapacityBeyond32BitsIsNotTruncated) {
  expect_identical_results(run_program(program_, make_capacity_options(2, (uint64_t{1} << 32) + 1)),
                           run_program(program_));
}

TEST_P(RefusalTest, IndexCeiling) {
  for (const uint32_t worker_count : {1, 3}) {
    SCOPED_TRACE(::testing::Message() << "worker_count " << worker_count);
    ThreadClusterOptions options = make_cluster_options(worker_count, 2);
    options.engine.index_ceiling = GetParam() == EnginePath::kFullOperator ? 1000 : 300;
    const CapacityError error = run_until_refused(options).error;
    EXPECT_EQ(error.kind, CapacityKind::kIndexCeiling);
    EXPECT_EQ(error.capacity, options.engine.index_ceiling);
    EXPECT_LE(error.term_count, options.engine.index_ceiling);
    expect_recovery(options, error);
  }
}

TEST_P(RefusalTest, Memory) {
  program_ = compile_for_path(make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 5}, 1e-4), GetParam());
  for (const uint32_t worker_count : {1, 2}) {
    SCOPED_TRACE(::testing::Message() << "worker_count " << worker_count);
    ThreadClusterOptions options = make_cluster_options(worker_count);
    options.engine.use_random_hash = true;
    ThreadCluster unlimited_cluster(program_, options);
    unlimited_cluster.advance_steps(2);
    const uint64_t early_bytes = unlimited_cluster.get_budget(0).get_peak_bytes();
    unlimited_cluster.finish_run();
    const uint64_t peak_bytes = unlimited_cluster.get_budget(0).get_peak_bytes();
    ASSERT_GT(peak_bytes, early_bytes);

    // Much of the peak is term batches, which shrink under a limit. The terms alone outgrow the first steps' memory.
    options.worker_memory_bytes = early_bytes;
    const CapacityError error = run_until_refused(options).error;
    EXPECT_EQ(error.kind, CapacityKind::kMemory);
    // Both counts are ones that the operator really has, and the capacity covers the completed steps.
    const auto get_peak_count = [&](uint64_t step_count) {
      ThreadCluster cluster(program_, {});
      cluster.advance_steps(step_count);
      return cluster.get_worker().get_statistics().peak_stored_term_count;
    };
    EXPECT_LE(error.term_count, std::min(error.required_count, error.capacity));
    EXPECT_LE(std::max(error.required_count, error.capacity), get_peak_count(error.step_index + 1));
    EXPECT_GE(error.capacity, worker_count == 1 ? get_peak_count(error.step_index) : 1);
    expect_recovery(options, error);
  }
}

TEST_P(RefusalTest, RefusedPropagationReleasesItsMemory) {
  MemoryBudget budget;
  EngineOptions options;
  options.thread_count = 3;
  options.index_ceiling = 1000;
  {
    const auto propagation = create_propagation(program_, options, budget);
    propagation->load_observable();
    EXPECT_THROW(while (!propagation->is_finished()) propagation->advance_step(), CapacityExceeded);
  }
  EXPECT_GT(budget.get_peak_bytes(), 0U);
  EXPECT_EQ(budget.get_used_bytes(), 0U);
}

INSTANTIATE_TEST_SUITE_P(EnginePaths, RefusalTest, ::testing::ValuesIn(kEnginePaths),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
