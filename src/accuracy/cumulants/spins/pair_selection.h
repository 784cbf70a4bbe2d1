#pragma once

#include <optional>
#include <vector>

#include "accuracy/cumulants/spins/evolution_schedule.h"
#include "compiler/program.h"

namespace paulimesh::cumulants::spins {

// Returns the pairs of qubits whose cumulants a reference of `program` stores. The work of their evolution and that of
// all means is at most a constant plus a multiple of the term budget. Short pairs near the observable are preferred,
// and the set has the symmetries of the gates and the observable. Returns nullopt if that limit excludes the means, or
// the observable's pairs of distance 1. Throws LimitExceeded.
std::optional<std::vector<QubitPair>> select_pairs(const Program& program, const SpinGates& period_gates,
                                                   const EvolutionSchedule& schedule, MemoryBudget& budget);

}  // namespace paulimesh::cumulants::spins
