#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Whether the error bars of term budgets apply to the observable and the initial states of `program`, a result of
// make_budget_program. See docs/term-budget.md.
bool has_calibrated_error_bars(const Program& program);

}  // namespace paulimesh
