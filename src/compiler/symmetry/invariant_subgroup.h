#pragma once

#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// Removes the `elements` that do not commute with each noise layer in `lists`, or that might change whether a string
// exceeds the weight limits of `program`. The rest is a subgroup. Signs are ignored: they matter only for the Z of
// amplitude damping, which make_gate_sum constrains.
void restrict_to_invariant_subgroup(const Program& program, std::span<const OperationList> lists,
                                    std::vector<ModePermutation>& elements);

}  // namespace paulimesh
