#pragma once

#include <cstdint>

#include "circuit/job_file/json_field.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

// Reads a string such as "X0 Z1 X2", in any order, case and spacing. "I" and "" are the identity.
SparsePauli read_pauli(const JsonField& field, uint32_t qubit_count);

}  // namespace paulimesh
