#pragma once

#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// Returns `terms` after a random walk through the gates of `step`, or nothing if the walk would change few of them.
// With large angles the operator after a step is unlike the one before it, and a map should be balanced on both.
std::vector<CompiledTerm> simulate_drift(const Program& program, const GrowthStep& step,
                                         std::span<const CompiledTerm> terms);

}  // namespace paulimesh
