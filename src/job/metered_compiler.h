#pragma once

#include <atomic>
#include <memory>

#include "base/heap_meter.h"
#include "compiler/compiler.h"

namespace paulimesh {

// Like compile_program, but charges the compiler's memory to `budget`, and then the program's until it is destroyed.
// Throws HeapLimitExceeded before an allocation that the budget has no room for, and Interrupted soon after
// `cancelled`, which may be null, is set.
std::shared_ptr<const Program> compile_within_budget(const Job& job, const RunSelection& selection,
                                                     MemoryBudget& budget, const std::atomic<bool>* cancelled);

// Whether a later run may differ from `run_index` in more than its parameters' values, and so need less memory.
bool has_other_later_program(const Job& job, size_t run_index);

}  // namespace paulimesh
