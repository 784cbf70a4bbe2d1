#pragma once

#include <optional>

#include "compiler/program.h"

namespace paulimesh {

// A symmetry has to permute modes. An exchange of X and Y does so only if these are the two modes of each qubit, and a
// translation of a spin ring only in the Pauli algebra. Returns `program` in a Pauli basis that might show such a
// symmetry, if there is another such basis with short generators. All operations are rounds.
std::optional<Program> convert_to_alternative_basis(const Program& program);

}  // namespace paulimesh
