#pragma once

#include <string>

#include "engine/correction/reference_model.h"

namespace paulimesh::correction {

// `state` has one symbol of "01+-rl" for each qubit.
ModeSignatures compute_mode_signatures(const Basis& basis, const std::string& state);

// Returns the expectation values of the entries of `model` in `state`. `signatures` belong to `basis` and `state`.
ReferenceState compute_initial_reference(const ReferenceModel& model, const Basis& basis, const std::string& state,
                                         const ModeSignatures& signatures);

}  // namespace paulimesh::correction
