#pragma once

#include <cstddef>
#include <memory>

#include "accuracy/cumulants/reference_state.h"
#include "base/memory_budget.h"
#include "base/thread_pool.h"
#include "compiler/program.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh::cumulants {

// Returns the initial state with `state_index` as cumulants of one and two qubits, evolved by the schedule's period.
// `program` has a term budget. Returns null unless it has a Pauli basis and a period of small angles, such
// cumulants describe the state, and select_pairs accepts their cost. The result holds a reservation of `budget`, and
// depends on neither the thread count nor the repetition count. The values fade to 0 as correlations become too strong
// for such cumulants. Throws LimitExceeded or Interrupted.
std::unique_ptr<ReferenceState> create_spin_reference(const Program& program, const matrix::LayerSchedule& schedule,
                                                      size_t state_index, ThreadPool& pool, MemoryBudget& budget);

}  // namespace paulimesh::cumulants
