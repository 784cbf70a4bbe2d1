// Moves slices of an operator under the layer rule between its periods.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <numeric>

#include "compiler/compiler.h"
#include "engine/layers/layer_operator.h"
#include "engine/layers/term_transfer.h"
#include "reference/hubbard_quench.h"
#include "reference/thread_cluster.h"

namespace paulimesh::layers {
namespace {

// The workers of one operator, each in a thread of its own during a collective call.
class LayerOperatorGroup {
 public:
  LayerOperatorGroup(const Program& program, const SavedOperator& saved, uint32_t worker_count,
                     uint32_t thread_count = 1)
      : plan_(plan_layers(program).value()),
        orbits_(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size()),
        hasher_(orbits_),
        evaluator_(*program.initial_basis, program, &orbits_),
        network_(worker_count, {}, {}) {
    for (uint32_t rank = 0; rank < worker_count; ++rank) members_.emplace_back(*this, rank, thread_count);
    for (const std::string& chunk : saved.chunks) append_chunk_terms(members_.front().terms.get_context(), chunk, 0);
    run_collective([&](LayerOperator& terms) { terms.join_workers(std::vector<double>(worker_count, 1)); });
  }

  void run_collective(const std::function<void(LayerOperator&)>& action) {
    for (const std::exception_ptr& error : network_.run_workers([&](uint32_t rank) { action(members_[rank].terms); })) {
      if (error) std::rethrow_exception(error);
    }
  }

  PeriodTotals run_period(uint64_t period_index) {
    PeriodTotals result;
    run_collective([&](LayerOperator& terms) {
      const PeriodTotals totals = terms.run_period(period_index, true);
      if (&terms == &get_root()) result = totals;
    });
    return result;
  }

  LayerOperator& get_root() { return members_.front().terms; }

  matrix::DigestSum hash_terms() {
    matrix::DigestSum sum{};
    for (Member& member : members_) add_fields(sum, hash_store_terms(member.terms.get_context()));
    return sum;
  }

 private:
  struct Member {
    Member(LayerOperatorGroup& group, uint32_t rank, uint32_t thread_count)
        : workers(&group.network_.get_communicator(rank)),
          terms({group.hasher_, pool, budget, workers}, group.plan_, group.evaluator_, UINT32_MAX) {
      pool.set_thread_count(thread_count);
      terms.get_context().store->reserve_threads(pool.get_thread_count());
    }

    ThreadPool pool;
    MemoryBudget budget;
    WorkerGroup workers;
    LayerOperator terms;
  };

  LayerPlan plan_;
  OrbitMap orbits_;
  matrix::OrbitHasher hasher_;
  Evaluator evaluator_;
  MemoryNetwork network_;
  std::deque<Member> members_;
};

// Compares each period of four workers with that of one.
class SliceMoveTest : public testing::Test {
 protected:
  void start_workers(uint32_t thread_count) {
    Job job = make_hubbard_job({.size = 8, .step_count = 44}, 4e-5);
    job.truncations[0].rule = CutoffRule::kLayers;
    program_ = std::make_shared<Program>(compile_program(job, {}));
    program_->min_layer_term_count = 30'000;
    ThreadCluster cluster(program_, {});
    while (cluster.get_worker().get_result().rule_norm_changes.empty()) cluster.advance_steps(1);
    const SavedOperator saved = cluster.save_operator();
    group_ = std::make_unique<LayerOperatorGroup>(*program_, saved, 4, thread_count);
    single_worker_ = std::make_unique<LayerOperatorGroup>(*program_, saved, 1);
    run_and_compare_period();
  }

  PeriodTotals run_and_compare_period() {
    const PeriodTotals totals = group_->run_period(period_index_);
    const PeriodTotals expected = single_worker_->run_period(period_index_++);
    EXPECT_EQ(totals.stages.entry_count, expected.stages.entry_count);
    EXPECT_EQ(totals.sweep.after.stored_count, expected.sweep.after.stored_count);
    EXPECT_EQ(group_->get_root().get_values(), single_worker_->get_root().get_values());
    EXPECT_EQ(group_->hash_terms(), single_worker_->hash_terms());
    return totals;
  }

  void set_root_share(double share) {
    const std::array shares = {share, (1 - share) / 3, (1 - share) / 3, (1 - share) / 3};
    group_->run_collective([&](LayerOperator& terms) { EXPECT_TRUE(terms.shift_shares(shares)); });
  }

  std::vector<double> list_last_loads(uint64_t WorkerLoad::*field) {
    return list_loads(group_->get_root().get_loads(), field);
  }

 private:
  std::shared_ptr<Program> program_;
  std::unique_ptr<LayerOperatorGroup> group_;
  std::unique_ptr<LayerOperatorGroup> single_worker_;
  uint64_t period_index_ = 0;
};

// With one thread for each worker, the samples and so the maps are deterministic.
TEST_F(SliceMoveTest, MoveSendsTheSurplusAndKeepsMostGhosts) {
  start_workers(1);
  run_and_compare_period();
  set_root_share(0.2);
  const PeriodTotals totals = run_and_compare_period();
  const std::vector<double> moved_counts = list_last_loads(&WorkerLoad::moved_count);
  const auto term_count = static_cast<double>(totals.sweep.after.stored_count);
  EXPECT_THAT(std::reduce(moved_counts.begin(), moved_counts.end()) / term_count,
              testing::AllOf(testing::Gt(0.005), testing::Lt(0.15)));
  EXPECT_LT(totals.stages.new_ghost_count, totals.stages.ghost_count / 2);

  run_and_compare_period();
  set_root_share(0.5);
  run_and_compare_period();
  run_and_compare_period();
  const std::vector<double> works = list_last_loads(&WorkerLoad::work);
  EXPECT_NEAR(works[0] / std::reduce(works.begin(), works.end()), 0.5, 0.08);
}

// The first move overfills the index of rank 0, and the later ones return terms to their old slots.
TEST_F(SliceMoveTest, LargeAndRepeatedMovesChangeNoBit) {
  start_workers(2);
  for (const double share : {0.9, 0.1, 0.5, 0.25}) {
    set_root_share(share);
    run_and_compare_period();
  }
  run_and_compare_period();
}

TEST(LayerHandoverTest, ResizeShortlyBeforeTheSwitchPlansNoMapForSingleGates) {
  Job job = make_hubbard_job({.size = 8, .step_count = 64}, 4e-5);
  job.truncations[0].rule = CutoffRule::kLayers;
  const auto program = std::make_shared<Program>(compile_program(job, {}));
  program->min_layer_term_count = 30'000;
  ThreadClusterOptions options;
  options.engine.min_spread_term_count = 20'000;
  ThreadCluster cluster(program, options);
  ThreadCluster single_worker(program, {});
  const auto advance_step = [&] {
    cluster.advance_steps(1);
    single_worker.advance_steps(1);
  };
  while (cluster.get_worker().get_progress().stored_term_count < options.engine.min_spread_term_count) advance_step();
  cluster.add_workers(2);
  EXPECT_THAT(cluster.get_worker().get_progress().worker_term_counts, testing::Contains(0).Times(2));

  while (cluster.get_worker().get_result().rule_norm_changes.empty()) advance_step();
  EXPECT_THAT(cluster.get_worker().get_progress().worker_term_counts, testing::Each(testing::Gt(0)));
  EXPECT_EQ(cluster.get_worker().get_result(), single_worker.get_worker().get_result());
}

}  // namespace
}  // namespace paulimesh::layers
