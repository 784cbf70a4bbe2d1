#pragma once

// Error bars from runs that differ only in their term budget; see docs/accuracy.md. Only correctly rounded
// operations are used, so the bits are equal on all machines.

#include <cstdint>
#include <span>

#include "compiler/program.h"
#include "engine/state/run_result.h"

namespace paulimesh {

struct BudgetLevel {
  uint64_t max_term_count = 0;
  const RunResult* result = nullptr;
};

// What the error bars need of a Program. It depends on neither the budget nor the number of repetitions.
struct BudgetErrorModel {
  double identity_coefficient = 0;
  double l1_norm = 0;  // Of the observable's other coefficients.
  // See matrix::compute_rotation. Both are 0 if the program has no period.
  double period_rotation = 0;
  double repetition_rotation = 0;
  bool has_spin_reference = false;  // If it has a reference.
};

BudgetErrorModel make_budget_error_model(const Program& program);

// Returns the number of leading repetitions that have a value and, if `result` has corrections, a correction.
size_t count_completed_repetitions(const RunResult& result);

// Returns the estimates for all repetitions that any level has completed, each from the levels that have completed it.
// `levels` is not empty and is sorted by descending budget. No estimate depends on a later repetition.
// The error is the rigorous bound if the finest of those levels has no correction, or no coarser one has.
ErrorEstimates estimate_budget_errors(std::span<const BudgetLevel> levels, const BudgetErrorModel& model);

}  // namespace paulimesh
