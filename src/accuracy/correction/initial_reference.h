#pragma once

#include <string>

#include "accuracy/correction/reference_model.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::correction {

// `state` has one symbol of "01+-rl" for each qubit.
ModeSignatures compute_mode_signatures(const Basis& basis, const std::string& state);

// Returns the expectation values of the entries of `model` in a state of `evaluator`. Entries whose `signatures` do not
// cancel are 0.
ReferenceState compute_initial_reference(const ReferenceModel& model, const Evaluator& evaluator, size_t state_index,
                                         const ModeSignatures& signatures);

}  // namespace paulimesh::correction
