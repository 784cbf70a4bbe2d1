#include "accuracy/budget/budget_propagation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "reference/budget_jobs.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/state_vector.h"

namespace paulimesh {
namespace {

struct BudgetOutcome {
  RunResult result;
  RunStatistics statistics;
  PauliSum terms;
};

BudgetOutcome run_budget_job(const Job& job, uint64_t max_term_count, const EngineOptions& options = {},
                             uint64_t memory_bytes = UINT64_MAX) {
  MemoryBudget budget(memory_bytes);
  BudgetOutcome outcome;
  {
    BudgetPropagation propagation(compile_with_budget(job, max_term_count), options, budget);
    propagation.load_observable();
    while (!propagation.is_finished()) propagation.advance_step();
    outcome = {propagation.get_result(), propagation.get_statistics(), {}};
    propagation.visit_terms([&](const SparsePauli& pauli, double coefficient) {
      if (!pauli.empty()) outcome.terms[pauli] += coefficient;
    });
  }
  EXPECT_EQ(budget.get_used_bytes(), 0);
  return outcome;
}

Job make_small_quench(uint64_t step_count) { return make_hubbard_job({.size = 3, .step_count = step_count}, 0); }

constexpr uint64_t kAmpleTermCount = 100'000;

TEST(BudgetPropagationTest, AmpleBudgetGivesTheExactValuesOfModels) {
  for (const Job& job : list_small_model_jobs()) {
    SCOPED_TRACE(job.model_text);
    const RunResult result = run_budget_job(job, kAmpleTermCount).result;
    expect_tables_near(result.values, compute_exact_values(job), 2e-6);
    for (const std::vector<double>& corrections : result.corrections)
      EXPECT_THAT(corrections, testing::Each(testing::DoubleNear(0, 5e-6)));
  }
}

TEST(BudgetPropagationTest, AmpleBudgetGivesTheExactOperatorOfRandomCircuits) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const Job job = make_random_job({.qubit_count = 5,
                                     .layer_count = 6,
                                     .use_majorana_factors = seed % 2 == 0,
                                     .special_angle_fraction = 0.2,
                                     .clifford_fraction = 0.3},
                                    seed);
    const BudgetOutcome outcome = run_budget_job(job, kAmpleTermCount);
    expect_tables_near(outcome.result.values, compute_exact_values(job), 2e-6);
    expect_terms_near(outcome.terms, propagate_sequentially(*compile_without_orbits(job)).terms, 2e-6);
  }
}

// The compiler ends a Clifford frame that does not recur within 64 repetitions with a basis change.
TEST(BudgetPropagationTest, AmpleBudgetGivesTheExactValuesAcrossBasisChanges) {
  Job job = make_random_job({.qubit_count = 7, .layer_count = 8, .repeat = 68, .clifford_fraction = 1}, 1);
  job.circuit.layers.front().push_back(make_rotation({{0, Pauli::kX}, {1, Pauli::kZ}}, 0.01));
  ASSERT_TRUE(std::ranges::any_of(compile_with_budget(job, 1)->steps, has_basis_change));
  expect_tables_near(run_budget_job(job, kAmpleTermCount).result.values, compute_exact_values(job), 2e-6);
}

TEST(BudgetPropagationTest, TalliesBalanceTheNormAndBoundTheError) {
  for (uint32_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    const Job job = make_random_job({.qubit_count = 6, .repeat = 3, .max_angle = seed % 2 == 0 ? 0.05 : 0.7}, seed);
    const BudgetOutcome outcome = run_budget_job(job, 2 + 20 * seed);
    const SequentialResult exact = propagate_sequentially(*compile_without_orbits(job));
    for (const StepRecord& step : outcome.result.steps)
      EXPECT_NEAR(step.retained_norm_squared + step.truncated_norm_squared, exact.steps[0].retained_norm_squared,
                  1e-12);
    double norm_squared = 0;
    PauliSum difference = exact.terms;
    for (const auto& [pauli, coefficient] : outcome.terms) {
      difference[pauli] -= coefficient;
      norm_squared += coefficient * coefficient;
    }
    double distance = 0;
    for (const auto& [pauli, coefficient] : difference) distance += std::abs(coefficient);
    const StepRecord& last_step = outcome.result.steps.back();
    EXPECT_LE(distance, last_step.truncated_l1);
    EXPECT_NEAR(last_step.retained_norm_squared, norm_squared, 1e-12);
    EXPECT_EQ(last_step.term_count, outcome.terms.size());
  }
}

TEST(BudgetPropagationTest, ResultDependsOnNeitherThreadsNorInstructionSet) {
  const Job job = make_small_quench(18);
  constexpr uint64_t kTermCount = 17'000;
  const auto run_with_options = [&](uint32_t thread_count, InstructionSet instruction_set) {
    EngineOptions options;
    options.thread_count = thread_count;
    options.instruction_set = std::min(instruction_set, detect_instruction_set());
    return run_budget_job(job, kTermCount, options);
  };
  const BudgetOutcome expected = run_with_options(1, InstructionSet::kBaseline);
  EXPECT_THAT(expected.statistics.peak_stored_term_count,
              testing::AllOf(testing::Gt(kTermCount / 2), testing::Le(kTermCount)));
  EXPECT_EQ(run_with_options(3, InstructionSet::kAvx2).result, expected.result);
  EXPECT_EQ(run_with_options(7, InstructionSet::kAvx512).result, expected.result);
}

TEST(BudgetPropagationTest, FurtherRepetitionsChangeNoEarlierValue) {
  const RunResult shorter = run_budget_job(make_small_quench(11), 500).result;
  RunResult longer = run_budget_job(make_small_quench(19), 500).result;
  ASSERT_EQ(shorter.corrections.size(), 1);
  longer.values[0].resize(11);
  longer.corrections[0].resize(11);
  longer.steps.resize(11);
  EXPECT_EQ(longer.values, shorter.values);
  EXPECT_EQ(longer.corrections, shorter.corrections);
  EXPECT_EQ(longer.steps, shorter.steps);
}

TEST(BudgetPropagationTest, CorrectionRemovesMostOfTheError) {
  const Job job =
      parse_model_job(R"({"type": "hubbard", "size": [2, 3], "interaction": 4, "time_step": 0.025, "steps": 32})",
                      R"({"quantity": "spin", "site": 1})");
  const RunResult result = run_budget_job(job, 1500).result;
  const std::vector<double> exact = compute_exact_values(job)[0];
  ASSERT_EQ(result.corrections.size(), 1);
  double plain_error = 0;
  double corrected_error = 0;
  for (size_t step = 0; step < exact.size(); ++step) {
    plain_error = std::max(plain_error, std::abs(result.values[0][step] - exact[step]));
    corrected_error =
        std::max(corrected_error, std::abs(result.values[0][step] + result.corrections[0][step] - exact[step]));
  }
  EXPECT_LT(corrected_error, plain_error / 5);
}

TEST(BudgetPropagationTest, TinyAnglesNeedNoMemoryForTheirHorizon) {
  for (const double time_step : {1e-12, 1e-8, 1e-4}) {
    const Job job = make_hubbard_job({.size = 2, .time_step = time_step, .step_count = 3}, 0);
    expect_tables_near(run_budget_job(job, 100, {}, 16 << 20).result.values, compute_exact_values(job), 2e-6);
  }
}

TEST(BudgetPropagationTest, NearlyCliffordGatesAreNotAbsorbed) {
  Job job = make_empty_job(1, {{{{0, Pauli::kZ}}, 1}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kX}}, 1.570796326795)}};
  job.circuit.repeat = 400;
  expect_tables_near(run_budget_job(job, 100).result.values, compute_exact_values(job), 2e-6);
}

TEST(BudgetPropagationTest, AmpleBudgetKeepsStringsThatManySmallPathsReach) {
  constexpr uint32_t kQubitCount = 7;
  Job job = make_empty_job(kQubitCount, {{{{0, Pauli::kZ}}, 1}});
  job.initial_states = {"0+r01+0"};
  job.circuit.repeat = 6;
  for (const Pauli pauli : {Pauli::kX, Pauli::kY, Pauli::kZ}) {
    std::vector<Gate>& layer = job.circuit.layers.emplace_back();
    for (uint32_t first = 0; first < kQubitCount; ++first) {
      for (uint32_t second = first + 1; second < kQubitCount; ++second)
        layer.push_back(make_rotation({{first, pauli}, {second, pauli}}, 0.02 * static_cast<int>(pauli)));
    }
  }
  expect_tables_near(run_budget_job(job, kAmpleTermCount).result.values, compute_exact_values(job), 2e-6);
}

TEST(BudgetPropagationTest, EqualScoresDoNotExceedTheMemoryOfTheBudget) {
  constexpr uint32_t kQubitCount = 700;
  Job job = make_empty_job(kQubitCount, {{{{0, Pauli::kX}}, 1}});
  job.use_symmetry = false;
  job.circuit.layers.resize(2);
  for (uint32_t qubit = 1; qubit < kQubitCount; ++qubit)
    job.circuit.layers[0].push_back(make_rotation({{0, Pauli::kZ}, {qubit, Pauli::kZ}}, 0.01));
  job.circuit.layers[1] = {
      make_rotation({{1, Pauli::kX}}, std::numbers::pi / 2)};  // Without a period, there is no reference.
  EXPECT_THAT(run_budget_job(job, 1000, {}, 4 << 20).statistics.peak_stored_term_count, testing::Gt(900));
}

TEST(BudgetPropagationTest, BudgetBeyondTheMemoryIsRefusedWithTheCounts) {
  try {
    run_budget_job(make_hubbard_job({.size = 4, .step_count = 20}, 0), 10'000'000, {}, 4 << 20);
    FAIL() << "expected a refusal";
  } catch (const CapacityExceeded& refusal) {
    EXPECT_EQ(refusal.error.kind, CapacityKind::kMemory);
    EXPECT_THAT(refusal.error.message, testing::HasSubstr("10000000 stored terms"));
  }
}

}  // namespace
}  // namespace paulimesh
