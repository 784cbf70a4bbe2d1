#pragma once

#include <atomic>
#include <span>

#include "accuracy/correction/step_circuit.h"
#include "accuracy/correction/table.h"
#include "base/thread_pool.h"

namespace paulimesh::correction {

// Evolves `state` forward through a growth step, so through its last stage first. `cancelled` may be null.
void apply_circuit(const ReferenceModel& model, const StepCircuit& circuit, ReferenceState& state,
                   const std::atomic<bool>* cancelled);

// Returns the tables of a growth step whose lanes enter it in `lane_states`. Those are overwritten.
StepTables record_tables(const ReferenceModel& model, const StepCircuit& circuit, std::span<ReferenceState> lane_states,
                         ThreadPool& pool);

}  // namespace paulimesh::correction
