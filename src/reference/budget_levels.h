#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "accuracy/budget/budget_propagation.h"
#include "accuracy/refinement/budget_error_estimate.h"
#include "reference/budget_jobs.h"

namespace paulimesh {

// Runs all repetitions of a job with each of several ascending term budgets, and estimates the errors of the last.
class BudgetLevelRunner {
 public:
  explicit BudgetLevelRunner(Job job, uint32_t thread_count = 1) : job_(std::move(job)), thread_count_(thread_count) {}

  const RunResult& run_level(uint64_t max_term_count) {
    const std::shared_ptr<const Program> program = compile_with_budget(job_, max_term_count);
    model_ = make_budget_error_model(*program);
    EngineOptions options;
    options.thread_count = thread_count_;
    MemoryBudget budget(UINT64_MAX);
    BudgetPropagation propagation(program, options, budget);
    propagation.load_observable();
    while (!propagation.is_finished()) propagation.advance_step();
    levels_.insert(levels_.begin(), {max_term_count, &results_.emplace_back(propagation.get_result())});
    return results_.back();
  }

  [[nodiscard]] ErrorEstimates estimate_errors() const { return estimate_budget_errors(levels_, model_); }

 private:
  Job job_;
  uint32_t thread_count_;
  BudgetErrorModel model_;
  std::deque<RunResult> results_;
  std::vector<BudgetLevel> levels_;
};

}  // namespace paulimesh
