// Compares the matrix engine with the sequential implementation of its rule, bit for bit.

#include <gtest/gtest.h>

#include <set>

#include "accuracy/budget/budget_stepper.h"
#include "reference/budget_jobs.h"
#include "reference/memory_network.h"
#include "reference/sequential_budget.h"

namespace paulimesh {
namespace {

SequentialBudget::ValueMap expand_orbits(const matrix::TermList& terms, const OrbitMap& orbits) {
  SequentialBudget::ValueMap values;
  StringMapper mapper(orbits);
  for (size_t index = 0; index < terms.size(); ++index) {
    if (terms.values[index] == 0) continue;
    for (const auto& [modes, is_negative] : mapper.list_orbit(terms.get_modes(index)))
      EXPECT_TRUE(values.emplace(modes, is_negative ? -terms.values[index] : terms.values[index]).second);
  }
  return values;
}

// Returns the absorbed squared norm.
double compare_with_sequential_rule(const Program& program, uint32_t thread_count,
                                    const std::function<void(matrix::SelectionRule&)>& change_rule = nullptr) {
  const OrbitMap orbits(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size());
  const matrix::OrbitHasher hasher(orbits);
  ThreadPool pool;
  pool.set_thread_count(thread_count);
  MemoryBudget budget;
  matrix::SelectionRule rule = matrix::make_selection_rule(program);
  rule.min_source_count = 1;
  if (change_rule) change_rule(rule);
  WorkerGroup workers;
  matrix::MatrixOperator terms(program, {hasher, pool, budget, workers}, rule);
  terms.load_observable();
  SequentialBudget expected(program, hasher, rule);
  matrix::LayerSchedule schedule(program);
  for (size_t step_count = 0; step_count < program.steps.size();) {
    const matrix::Window window = schedule.take_next_window();
    terms.begin_window(window);
    expected.begin_window(window);
    EXPECT_LE(terms.get_terms().size(), rule.max_term_count);
    for (size_t index = 0; index < window.segments.size() * window.repeat_count && step_count < program.steps.size();
         ++index) {
      const matrix::Segment& segment = window.segments[index % window.segments.size()];
      for (const matrix::Layer& layer : segment.layers) {
        terms.apply_layer(layer);
        expected.apply_layer(layer);
      }
      terms.apply_absorption(segment.absorption_share);
      expected.apply_absorption(segment.absorption_share);
      terms.verify_terms();
      if (expand_orbits(terms.get_terms(), orbits) != expected.list_nonzero_values()) {
        ADD_FAILURE() << "the operators differ in step " << step_count;
        return 0;
      }
      step_count += segment.ends_step ? 1 : 0;
    }
  }
  return terms.get_state().tallies.absorbed_norm_squared;
}

TEST(BudgetRuleTest, SymmetricModelsHaveTheBitsOfTheSequentialRule) {
  for (const Job& job : list_small_model_jobs()) {
    SCOPED_TRACE(job.model_text);
    const auto program = compile_with_budget(job, 24);
    EXPECT_GT(program->symmetry.get_order(), 1);
    EXPECT_GT(compare_with_sequential_rule(*program, 2), 0);
  }
}

TEST(BudgetRuleTest, SeveralShardsHaveTheBitsOfTheSequentialRule) {
  Job job = parse_model_job(R"({"type": "ising", "size": [2, 3], "field": 1.5, "time_step": 0.1, "steps": 6})",
                            R"({"quantity": "spin", "site": 0})", "000000");
  job.use_symmetry = false;
  EXPECT_GT(compare_with_sequential_rule(*compile_with_budget(job, 1100), 3), 0);
}

TEST(BudgetRuleTest, UnresolvedScoresHaveTheBitsOfTheSequentialRule) {
  const auto program = compile_with_budget(list_small_model_jobs()[3], 150);
  std::set<double> absorbed_norms;
  for (const int octave : {12, 18, 21, 24, 30}) {
    absorbed_norms.insert(compare_with_sequential_rule(*program, 2, [&](matrix::SelectionRule& rule) {
      rule.min_resolved_score = matrix::kUnitPriority + octave * matrix::kBinsPerOctave;
      rule.max_unresolved_count = 12;
    }));
  }
  EXPECT_GE(absorbed_norms.size(), 3);
}

TEST(BudgetRuleTest, RoundedOperandsHaveTheBitsOfTheSequentialRule) {
  for (const Job& job : list_small_model_jobs()) {
    SCOPED_TRACE(job.model_text);
    const auto program = compile_with_budget(job, 24);
    EXPECT_NE(compare_with_sequential_rule(*program, 1, [](auto& rule) { rule.min_rounding_term_count = 0; }),
              compare_with_sequential_rule(*program, 1));
  }
}

TEST(BudgetRuleTest, RoundedOperandsDoNotDependOnTheWorkers) {
  const auto program = compile_with_budget(list_small_model_jobs()[0], 60);
  const auto compute_results = [&](uint32_t worker_count) {
    const OrbitMap orbits(program->symmetry, program->initial_basis->algebra, program->initial_basis->modes.size());
    const matrix::OrbitHasher hasher(orbits);
    matrix::SelectionRule rule = matrix::make_selection_rule(*program);
    rule.min_rounding_term_count = 0;
    std::vector<RunResult> results(worker_count);
    MemoryNetwork network(worker_count, nullptr, {});
    const auto run_worker = [&](uint32_t rank) {
      ThreadPool pool;
      MemoryBudget budget;
      WorkerGroup workers(&network.get_communicator(rank));
      BudgetStepper stepper(*program, {hasher, pool, budget, workers}, rule);
      stepper.get_operator().load_observable(rank == 0);
      stepper.join_workers({});
      stepper.prepare_references();
      results[rank].values.resize(1);
      std::vector<uint64_t> term_counts;
      for (size_t step = 0; step < program->steps.size(); ++step) stepper.run_step(step, results[rank], term_counts);
      EXPECT_GT(stepper.get_operator().get_operand_rounding().get_divisor(), 1);
    };
    for (const std::exception_ptr& error : network.run_workers(run_worker)) EXPECT_FALSE(error);
    return results.back();
  };
  const RunResult expected = compute_results(1);
  ASSERT_EQ(expected.corrections.size(), 1);
  EXPECT_EQ(compute_results(3), expected);
}

TEST(BudgetRuleTest, RandomCircuitsHaveTheBitsOfTheSequentialRule) {
  uint32_t absorbing_count = 0;
  constexpr uint32_t kSeedCount = 24;
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    const Job job = make_random_job({.qubit_count = 5,
                                     .repeat = 3,
                                     .use_majorana_factors = seed % 2 == 0,
                                     .max_angle = seed % 3 == 0 ? 0.75 : 0.15},
                                    seed);
    absorbing_count += compare_with_sequential_rule(*compile_with_budget(job, 1 + 4 * seed), 1 + seed % 3) > 0 ? 1 : 0;
  }
  EXPECT_GT(absorbing_count, kSeedCount / 2);
}

}  // namespace
}  // namespace paulimesh
