#include "forecast/budget_forecaster.h"

#include <gmock/gmock.h>

#include "accuracy/propagation_factory.h"
#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "forecast/run_tracker.h"

namespace paulimesh {
namespace {

// It selects its terms every 8 steps.
Job make_budget_hubbard_job(int side_length, double interaction, double max_term_count) {
  const nlohmann::json model{{"type", "hubbard"},
                             {"size", {side_length, side_length}},
                             {"interaction", interaction},
                             {"time_step", 0.025},
                             {"steps", 20}};
  return parse_job(nlohmann::json{{"model", model},
                                  {"observable", {{"quantity", "spin"}, {"site", {1, 1}}}},
                                  {"truncation", {{"max_terms", max_term_count}}}}
                       .dump(),
                   "test");
}

RunForecast forecast_budget_run(const Job& job) {
  MemoryBudget budget;
  return forecast_budget_job(job, budget, false).value().get_truncation(0).largest_run;
}

TEST(BudgetForecasterTest, ALargeBudgetIsForecastWhole) {
  const RunForecast forecast = forecast_budget_run(make_budget_hubbard_job(4, 4, 1e8));
  EXPECT_EQ(forecast.peak_stored_term_count, 1e8);
  EXPECT_GT(forecast.operator_bytes, 100 * forecast.peak_stored_term_count);
  EXPECT_LT(forecast.replicated_thread_seconds, forecast.thread_seconds / 10);
}

TEST(BudgetForecasterTest, AnOperatorThatCannotFillItsBudgetClaimsLittleMemory) {
  EXPECT_LT(forecast_budget_run(make_budget_hubbard_job(4, 0, 1e9)).operator_bytes, 1e8);
  EXPECT_LT(forecast_budget_run(make_budget_hubbard_job(2, 4, 1e9)).operator_bytes, 1e8);
}

TEST(RunTrackerTest, ABudgetRunIsPredictedFromItsScheduleAndNotFromItsTermCounts) {
  const Job job = make_budget_hubbard_job(4, 4, 5000);
  const RunForecast forecast = forecast_budget_run(job);
  const auto program = std::make_shared<const Program>(compile_program(job, {}));
  MemoryBudget budget;
  const auto propagation = create_propagation(program, {}, budget);
  propagation->load_observable();
  RunTracker tracker(*program, *propagation, budget);
  tracker.set_forecast(forecast);
  EXPECT_DOUBLE_EQ(tracker.predict_remaining_cost().work, forecast.thread_seconds);

  std::vector<uint64_t> cycle_ends;
  while (!propagation->is_finished()) {
    const uint64_t estimated_bytes = tracker.estimate_budget_memory(1, 1).value().next_step_bytes;
    const double fraction = tracker.get_completed_fraction().value();
    const bool is_measured = propagation->get_progress().step_index > 0;
    propagation->advance_step();
    tracker.record_step(1, budget.take_peak_required_bytes(), 1);
    // The nonzero terms grow by orders of magnitude in the first steps, and the memory does not.
    EXPECT_TRUE(!is_measured || estimated_bytes < 2 * budget.get_peak_bytes());
    EXPECT_GT(tracker.get_completed_fraction().value(), fraction);
    if (tracker.get_cycle_timing().value().ends_cycle) cycle_ends.push_back(propagation->get_progress().step_index);
  }
  EXPECT_THAT(cycle_ends, testing::ElementsAre(8, 16));
  EXPECT_EQ(tracker.get_completed_fraction(), 1);
  EXPECT_EQ(tracker.get_budget_progress().value().recent_steps.wall_seconds, 8);
}

TEST(BudgetTrackerTest, ALargeBudgetKeepsItsMemoryUntilASelectionHasFilledIt) {
  constexpr uint64_t kTermBudget = 1'000'000'000;
  BudgetTracker tracker(compile_program(make_budget_hubbard_job(4, 4, kTermBudget), {}));
  tracker.set_position({kTermBudget, 0, kTermBudget});
  const uint64_t forecast_bytes = tracker.estimate_memory(1, 1).next_step_bytes;
  for (uint64_t step_index = 1; step_index <= 16; ++step_index) {
    const uint64_t term_count = step_index <= 8 ? 10'000'000 : kTermBudget;
    tracker.record_step(150 * term_count, 1, term_count);
    tracker.set_position({kTermBudget, step_index, kTermBudget});
    EXPECT_EQ(tracker.has_typical_steps(), step_index > 8);
    EXPECT_EQ(tracker.estimate_memory(1, 1).next_step_bytes == forecast_bytes, step_index <= 8);
  }
}

}  // namespace
}  // namespace paulimesh
