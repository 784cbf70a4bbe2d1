// Runs budget jobs on several workers, and through saves, restores and resizes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numbers>

#include "accuracy/budget/term_evaluator.h"
#include "accuracy/saved_frame.h"
#include "engine/steps/operator_io.h"
#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Its windows have 4 steps, and it has a correction.
std::shared_ptr<const Program> compile_quench(uint64_t step_count, uint64_t max_term_count = 600) {
  return compile_with_budget(make_hubbard_job({.size = 3, .time_step = 0.05, .step_count = step_count}, 0),
                             max_term_count);
}

std::vector<std::shared_ptr<const Program>> list_programs() {
  std::vector<std::shared_ptr<const Program>> programs;
  for (const Job& job : list_small_model_jobs()) {
    for (const uint64_t max_term_count : {40, 100'000}) programs.push_back(compile_with_budget(job, max_term_count));
  }
  for (uint32_t seed = 0; seed < 8; ++seed) {
    const Job job = make_random_job({.qubit_count = 6,
                                     .repeat = 3,
                                     .use_majorana_factors = seed % 2 == 0,
                                     .max_angle = seed % 3 == 0 ? 0.75 : 0.03,
                                     .clifford_fraction = seed % 4 == 3 ? 0.3 : 0},
                                    seed);
    programs.push_back(compile_with_budget(job, 1 + 30 * seed));
  }
  return programs;
}

ChunkSource read_saved_chunks(const SavedOperator& saved) {
  return [&saved, index = std::make_shared<std::atomic<size_t>>(0)] {
    const size_t next_index = (*index)++;
    return next_index < saved.chunks.size() ? std::optional(saved.chunks[next_index]) : std::nullopt;
  };
}

TEST(BudgetClusterTest, ResultAndTermsDoNotDependOnTheWorkers) {
  uint32_t index = 0;
  for (const auto& program : list_programs()) {
    SCOPED_TRACE(index);
    ThreadCluster single_worker(program, {});
    ThreadCluster cluster(program, make_cluster_options(2 + index % 4, 1 + index % 2));
    EXPECT_EQ(cluster.finish_run(), single_worker.finish_run());
    EXPECT_EQ(cluster.collect_terms(), single_worker.collect_terms());
    ++index;
  }
}

TEST(BudgetClusterTest, SeveralRoundsAndUnequalSharesChangeNoBit) {
  const auto program = compile_with_budget(make_hubbard_job({.size = 4, .time_step = 0.2, .step_count = 2}, 0), 90'000);
  ThreadClusterOptions options = make_cluster_options(3, 2);
  options.shares = {12, 1, 3};
  ThreadCluster cluster(program, options);
  EXPECT_EQ(cluster.finish_run(), run_program(program, make_cluster_options(1, 4)));
  const Progress& progress = cluster.get_worker().get_progress();
  // The map divides the modelled work, in which terms count unequally, and its sample varies with the threads' timing.
  EXPECT_GT(progress.worker_term_counts[0], 3 * progress.worker_term_counts[1]);
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_THAT(statistics.remote_branch_count, testing::AllOf(testing::Gt(0), testing::Lt(statistics.branch_count)));
}

// Rank 0 has nearly all terms, and the last state stores no values, so the other workers steal many evaluations.
TEST(BudgetClusterTest, StolenEvaluationsChangeNoBit) {
  Job job = make_hubbard_job({.size = 3, .time_step = 0.05, .step_count = 12}, 0);
  job.initial_states.resize(TermEvaluator::kMaxStoredStateCount + 1, job.initial_states.front());
  const auto program = compile_with_budget(job, 5000);
  ThreadClusterOptions options = make_cluster_options(3, 2);
  options.shares = {30, 1, 1};
  const RunResult expected = run_program(program);
  EXPECT_EQ(expected.corrections.size(), job.initial_states.size());
  EXPECT_EQ(run_program(program, options), expected);
}

// The selection has many rounds, between which it must limit the ties.
TEST(BudgetClusterTest, EqualScoresChangeNoBitAndStayWithinTheMemory) {
  constexpr uint32_t kQubitCount = 400;
  Job job = make_empty_job(kQubitCount, {{{{0, Pauli::kX}}, 1}});
  job.use_symmetry = false;
  job.circuit.layers.resize(2);
  for (uint32_t qubit = 1; qubit < kQubitCount; ++qubit)
    job.circuit.layers[0].push_back(make_rotation({{0, Pauli::kZ}, {qubit, Pauli::kZ}}, 0.01));
  job.circuit.layers[1] = {make_rotation({{1, Pauli::kX}}, std::numbers::pi / 2)};
  const auto program = compile_with_budget(job, 1000);
  ThreadClusterOptions options = make_cluster_options(3);
  options.worker_memory_bytes = 3 << 19;
  EXPECT_EQ(run_program(program, options), run_program(program));
}

TEST(BudgetClusterTest, RelayedMessagesChangeNoBit) {
  const auto program = compile_with_budget(list_small_model_jobs()[1], 30);
  EXPECT_EQ(run_program(program, make_cluster_options(WorkerGroup::kMaxDirectPeerCount + 2)), run_program(program));
}

TEST(BudgetClusterTest, BasisChangesMoveTheTerms) {
  Job job = make_random_job({.qubit_count = 7, .layer_count = 8, .repeat = 68, .clifford_fraction = 1}, 1);
  job.circuit.layers.front().push_back(make_rotation({{0, Pauli::kX}, {1, Pauli::kZ}}, 0.01));
  const auto program = compile_with_budget(job, 50);
  ASSERT_TRUE(std::ranges::any_of(program->steps, has_basis_change));
  EXPECT_EQ(run_program(program, make_cluster_options(3)), run_program(program));
}

TEST(BudgetClusterTest, RestoreAfterEachStepOnOtherWorkersChangesNoBit) {
  std::vector<std::shared_ptr<const Program>> programs = list_programs();
  programs.push_back(compile_quench(10));
  for (size_t index = 0; index < programs.size(); index += 2) {
    SCOPED_TRACE(index);
    const auto& program = programs[index];
    SavedOperator saved = ThreadCluster(program, make_cluster_options(2)).save_operator();
    for (uint32_t step = 0; step < program->steps.size(); ++step) {
      ThreadCluster cluster(program, make_cluster_options(1 + step % 3), &saved);
      cluster.advance_steps(1);
      saved = cluster.save_operator();
    }
    EXPECT_EQ(ThreadCluster(program, {}, &saved).finish_run(), run_program(program));
  }
}

TEST(BudgetClusterTest, WorkersJoinAndLeaveWithinAWindow) {
  const auto program = compile_quench(10);
  ThreadCluster cluster(program, {});
  cluster.advance_steps(2);
  cluster.add_workers(3);
  cluster.advance_steps(2);
  cluster.remove_worker(0);
  cluster.advance_steps(3);
  cluster.remove_worker(2);
  cluster.remove_worker(0);
  const RunResult result = cluster.finish_run();
  ASSERT_EQ(result.corrections.size(), 1);
  EXPECT_EQ(result, run_program(program));
}

TEST(BudgetClusterTest, ModerateSharesBetweenWindowsWaitForTheSelection) {
  const auto program = compile_quench(10);
  ThreadCluster cluster(program, make_cluster_options(2));
  const std::vector<uint64_t>& counts = cluster.get_worker().get_progress().worker_term_counts;
  const auto moves_terms = [&](const std::vector<double>& shares) {
    const std::vector<uint64_t> previous_counts = counts;
    cluster.set_shares(shares);
    return counts != previous_counts;
  };
  cluster.advance_steps(4);
  EXPECT_FALSE(moves_terms({2, 1}));
  cluster.advance_steps(1);
  EXPECT_GT(counts[0], 3 * counts[1] / 2);
  EXPECT_TRUE(moves_terms({1, 1}));
  cluster.advance_steps(3);
  EXPECT_TRUE(moves_terms({1, 4}));
  EXPECT_EQ(cluster.finish_run(), run_program(program));
}

TEST(BudgetClusterTest, ExtendedRunEqualsAFreshOne) {
  const auto program = compile_quench(11);
  const RunResult expected = run_program(program);
  for (const uint64_t step_count : {2, 4, 7}) {
    ThreadCluster shorter(compile_quench(step_count), make_cluster_options(2));
    shorter.finish_run();
    const SavedOperator saved = shorter.save_operator();
    EXPECT_EQ(ThreadCluster(program, make_cluster_options(3), &saved).finish_run(), expected);
  }
}

TEST(BudgetClusterTest, CheckpointGivesTheDigestAndTheTermsWithoutAnImport) {
  const auto program = compile_quench(10);
  ThreadCluster cluster(program, make_cluster_options(3));
  cluster.advance_steps(6);
  const SavedOperator saved = cluster.save_operator();

  MemoryBudget budget;
  const std::unique_ptr<Propagation> reader = create_propagation(program, {}, budget);
  reader->restore_state(saved.state);
  EXPECT_EQ(reader->compute_digest(reader->hash_terms(read_saved_chunks(saved))), cluster.compute_digest());
  PauliSum terms;
  visit_chunk_pauli_terms(read_saved_chunks(saved), find_saved_frame(saved.state).value(),
                          [&](const SparsePauli& pauli, double coefficient) { terms[pauli] += coefficient; });
  EXPECT_EQ(terms, cluster.collect_terms());
}

TEST(BudgetClusterTest, DamagedCheckpointGivesNoResult) {
  const auto program = compile_quench(10);
  ThreadCluster cluster(program, make_cluster_options(3));
  cluster.advance_steps(2);
  const SavedOperator intact = cluster.save_operator();
  const auto expect_failure = [&](const std::function<void(std::vector<std::string>&)>& damage_chunks) {
    SavedOperator saved = intact;
    damage_chunks(saved.chunks);
    EXPECT_THROW(ThreadCluster(program, make_cluster_options(2), &saved).finish_run(), std::runtime_error);
  };
  expect_failure([](auto& chunks) { chunks.pop_back(); });
  expect_failure([](auto& chunks) { chunks.push_back(chunks.front()); });
  expect_failure([](auto& chunks) { chunks.back().pop_back(); });
  // A selected term of value 0 adds nothing to the norm: one mode, the orbit size 1, and two snapshots of 0.
  expect_failure([](auto& chunks) { chunks.back() += std::string_view("\1\0\0\2\2\0\0", 7); });
  EXPECT_THROW(ThreadCluster(compile_quench(10, 601), {}, &intact), std::runtime_error);
}

TEST(BudgetClusterTest, LostRepeatedOrAlteredMessageGivesNoResult) {
  const auto program = compile_with_budget(list_small_model_jobs()[1], 40);
  uint64_t message_count = 0;
  const auto run_with_fault = [&](uint64_t fault_index) {
    message_count = 0;
    ThreadClusterOptions options = make_cluster_options(2);
    options.message_filter = [&](uint32_t sender, uint32_t, std::string message) {
      if (sender != 1 || message_count++ != fault_index) return std::vector{message};
      if (fault_index % 3 == 0) return std::vector<std::string>{};
      if (fault_index % 3 == 1) return std::vector{message, message};
      message.front() ^= 1;
      return std::vector{message};
    };
    run_program(program, options);
  };
  run_with_fault(UINT64_MAX);
  const uint64_t fault_limit = message_count - 1;
  for (uint64_t fault_index = 0; fault_index < fault_limit; fault_index += 7)
    EXPECT_THROW(run_with_fault(fault_index), std::runtime_error) << fault_index;
}

TEST(BudgetClusterTest, WorkersShareTheMemoryOfTheBudget) {
  Job job = make_hubbard_job({.size = 4, .time_step = 0.2, .step_count = 2}, 0);
  job.truncations.front().max_term_count = 100'000;
  const auto program = std::make_shared<const Program>(compile_program(job, {}));
  ThreadCluster single_worker(program, {});
  single_worker.finish_run();
  ThreadClusterOptions options = make_cluster_options(4);
  options.worker_memory_bytes = single_worker.get_budget(0).get_peak_bytes() * 2 / 3;
  EXPECT_EQ(run_program(program, options), single_worker.get_worker().get_result());
  options.worker_count = 1;
  EXPECT_THROW(run_program(program, options), CapacityExceeded);
}

}  // namespace
}  // namespace paulimesh
