#include "forecast/budget_forecaster.h"

#include "accuracy/propagation_factory.h"
#include "forecast/budget_tracker.h"
#include "job/metered_compiler.h"

namespace paulimesh {
namespace {

constexpr uint64_t kProbeBudget = 1 << 15;
constexpr uint64_t kProbeBudgetRatio = 4;
// A smaller run takes too few resources to pay for the probes.
constexpr double kMinProbedTermCount = 1 << 20;

// Returns the matrix entries that the first step applies.
uint64_t count_first_step_entries(Program program, uint64_t term_budget, const EngineOptions& options,
                                  MemoryBudget& budget) {
  program.truncation.max_term_count = term_budget;
  program.computes_corrections = false;
  const auto propagation = create_propagation(std::make_shared<const Program>(std::move(program)), options, budget);
  propagation->load_observable();
  propagation->advance_step();
  return propagation->get_statistics().branch_count;
}

// Whether a periodic program reaches so few strings that kProbeBudget holds them, as that of free fermions does.
bool is_operator_closed(const Program& program, const EngineOptions& options, MemoryBudget& budget) {
  return count_first_step_entries(program, kProbeBudget / kProbeBudgetRatio, options, budget) ==
         count_first_step_entries(program, kProbeBudget, options, budget);
}

}  // namespace

std::optional<JobForecast> forecast_budget_job(const Job& job, MemoryBudget& budget,
                                               const std::atomic<bool>& is_cancelled) {
  if (!has_term_budget(job)) return std::nullopt;
  const uint64_t initial_bytes = budget.get_used_bytes();
  const auto program = compile_within_budget(job, {}, budget, &is_cancelled);
  const auto program_bytes = static_cast<double>(budget.get_used_bytes() - initial_bytes);
  const BudgetPosition position = find_budget_position(*program, {}).value();
  BudgetTracker tracker(*program);
  tracker.set_position(position);
  const BudgetCostModel& model = tracker.get_model();
  EngineOptions options;
  options.cancelled = &is_cancelled;
  if (model.is_periodic() && tracker.get_budget_progress().term_count >= kMinProbedTermCount &&
      is_operator_closed(*program, options, budget)) {
    tracker.set_max_term_count(kProbeBudget);
  }
  const BudgetProgress progress = tracker.get_budget_progress();
  const RunForecast run{.thread_seconds = tracker.predict_remaining_seconds(),
                        .peak_stored_term_count = progress.term_count,
                        .operator_bytes = model.predict_operator_bytes(progress.term_count),
                        .table_bytes = program_bytes + model.predict_table_bytes(position.term_budget),
                        .step_count = program->steps.size(),
                        .layer_count = program->steps.back().end_layer,
                        .time_fractions = {0, 1},
                        .has_term_budget = true,
                        .replicated_thread_seconds = progress.replicated_thread_seconds};
  return JobForecast{.truncations = {{run, run.thread_seconds}},
                     .point_count = static_cast<uint32_t>(job.parameter_points.size())};
}

}  // namespace paulimesh
