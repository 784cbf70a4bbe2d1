// Moves slices of an operator under the layer rule between its periods.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <numeric>

#include "engine/layers/layer_operator.h"
#include "engine/layers/term_transfer.h"
#include "reference/hubbard_quench.h"
#include "reference/thread_cluster.h"

namespace paulimesh::layers {
namespace {

// The workers of one operator, each in a thread of its own during a collective call.
class LayerOperatorGroup {
 public:
  LayerOperatorGroup(const Program& program, const SavedOperator& saved, uint32_t worker_count)
      : plan_(plan_layers(program).value()),
        orbits_(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size()),
        hasher_(orbits_),
        evaluator_(*program.initial_basis, program, &orbits_),
        network_(worker_count, {}, {}) {
    for (uint32_t rank = 0; rank < worker_count; ++rank) members_.emplace_back(*this, rank);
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
    Member(LayerOperatorGroup& group, uint32_t rank)
        : workers(&group.network_.get_communicator(rank)),
          terms({group.hasher_, pool, budget, workers}, group.plan_, group.evaluator_, UINT32_MAX) {
      pool.set_thread_count(1 + rank % 2);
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

double get_work_fraction(const LayerOperator& terms, uint32_t rank) {
  const std::vector<double> works = list_loads(terms.get_loads(), &WorkerLoad::work);
  return works[rank] / std::reduce(works.begin(), works.end());
}

TEST(SliceMoveTest, MovesFollowTheSharesAndKeepBitsAndEntries) {
  Job job = make_hubbard_job({.size = 8, .step_count = 44}, 4e-5);
  job.truncations[0].rule = CutoffRule::kLayers;
  const auto program = std::make_shared<Program>(compile_program(job, {}));
  program->min_layer_term_count = 30'000;
  ThreadCluster cluster(program, {});
  while (cluster.get_worker().get_result().rule_norm_changes.empty()) cluster.advance_steps(1);
  const SavedOperator saved = cluster.save_operator();
  LayerOperatorGroup group(*program, saved, 4);
  LayerOperatorGroup single_worker(*program, saved, 1);
  uint64_t period_index = 0;
  const auto run_and_compare_period = [&] {
    const PeriodTotals totals = group.run_period(period_index);
    const PeriodTotals expected = single_worker.run_period(period_index++);
    EXPECT_EQ(totals.stages.entry_count, expected.stages.entry_count);
    EXPECT_EQ(totals.sweep.after.stored_count, expected.sweep.after.stored_count);
    EXPECT_EQ(group.get_root().get_values(), single_worker.get_root().get_values());
    EXPECT_EQ(group.hash_terms(), single_worker.hash_terms());
    return totals;
  };
  const auto shift_shares = [&](const std::array<double, 4>& shares) {
    group.run_collective([&](LayerOperator& terms) { EXPECT_TRUE(terms.shift_shares(shares)); });
  };
  run_and_compare_period();
  run_and_compare_period();

  shift_shares({0.21, 0.25, 0.25, 0.29});
  const PeriodTotals totals = run_and_compare_period();
  const std::vector<double> moved_counts = list_loads(group.get_root().get_loads(), &WorkerLoad::moved_count);
  EXPECT_THAT(
      std::reduce(moved_counts.begin(), moved_counts.end()) / static_cast<double>(totals.sweep.after.stored_count),
      testing::AllOf(testing::Gt(0.005), testing::Lt(0.15)));
  EXPECT_LT(totals.stages.new_ghost_count, totals.stages.ghost_count / 2);

  // The slices of the second move return to their old slots in the third.
  for (const double share : {0.55, 0.1, 0.4}) {
    shift_shares({share, (1 - share) / 3, (1 - share) / 3, (1 - share) / 3});
    run_and_compare_period();
    run_and_compare_period();
    EXPECT_NEAR(get_work_fraction(group.get_root(), 0), share, 0.08);
  }
}

}  // namespace
}  // namespace paulimesh::layers
