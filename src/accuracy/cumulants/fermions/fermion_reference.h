#pragma once

#include <cstddef>
#include <memory>

#include "accuracy/cumulants/reference_state.h"
#include "base/memory_budget.h"
#include "base/thread_pool.h"
#include "compiler/program.h"
#include "engine/matrix/layer_schedule.h"
#include "engine/state/engine_options.h"

namespace paulimesh::cumulants {

// Evolves the cumulants of 2 and 4 Majorana operators of one initial state forward. Their number grows with
// `program.truncation.max_term_count`. The result and its evaluators are charged to `budget`, which must outlive them,
// and the result must outlive its evaluators. Throws LimitExceeded and Interrupted.
//
// Returns null unless the program has the Majorana basis, a period of gates of 2 or 4 modes with small angles, and an
// observable of even strings.
std::unique_ptr<ReferenceState> create_fermion_reference(const Program& program, const matrix::LayerSchedule& schedule,
                                                         size_t state_index, ThreadPool& pool, MemoryBudget& budget,
                                                         InstructionSet instruction_set = detect_instruction_set());

}  // namespace paulimesh::cumulants
