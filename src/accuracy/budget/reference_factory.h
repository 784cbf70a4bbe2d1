#pragma once

#include <memory>

#include "accuracy/cumulants/reference_state.h"
#include "base/memory_budget.h"
#include "base/thread_pool.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh {

// Returns the reference for one initial state of a program with a period, or null if none applies.
std::unique_ptr<cumulants::ReferenceState> create_reference(const Program& program,
                                                            const matrix::LayerSchedule& schedule, size_t state_index,
                                                            ThreadPool& pool, MemoryBudget& budget);

}  // namespace paulimesh
