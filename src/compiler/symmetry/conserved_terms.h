#pragma once

#include <optional>
#include <span>

#include "compiler/program.h"

namespace paulimesh {

// Returns `program` with a part of its observable moved to Program::conserved_terms, if some but not all terms qualify.
// `lists` are the distinct operations of all repetitions, and hold only rounds.
//
// The gates only connect strings of one coset of the group that their generators form. If the observable's terms in
// one coset commute with every layer as a sum, then they are the operator's only terms in that coset at all times. The
// particle number in a Hubbard energy is such a sum, and it has fewer symmetries than the remaining terms.
std::optional<Program> separate_conserved_terms(const Program& program, std::span<const OperationList> lists);

}  // namespace paulimesh
