#pragma once

#include <memory>

#include "base/memory_budget.h"
#include "compiler/program.h"
#include "engine/propagation.h"
#include "engine/state/engine_options.h"

namespace paulimesh {

// Returns one worker's part of a run with cutoffs or a tolerance, including its corrections and error bars. `budget`
// must outlive it. Throws LimitExceeded.
std::unique_ptr<Propagation> create_propagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                                MemoryBudget& budget);

// The same without RunResult::sampled_values, whose bounded cost a forecast must not extrapolate.
std::unique_ptr<Propagation> create_pilot_propagation(std::shared_ptr<const Program> program,
                                                      const EngineOptions& options, MemoryBudget& budget);

}  // namespace paulimesh
