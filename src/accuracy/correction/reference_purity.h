#pragma once

#include <cstddef>

#include "accuracy/correction/reference_tables.h"
#include "compiler/program.h"

namespace paulimesh::correction {

// The reference of an entangled state is less pure than that state, however many qubits its correlations have. Returns
// the magnitude, from 0 to 1, of a correlation that would explain the largest such difference over the initial states.
// `basis` is that of the end of the reference's repetition.
double measure_missing_entanglement(const ReferenceTables& reference, const Program& program, const Basis& basis);

}  // namespace paulimesh::correction
