#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "compiler/segment.h"

namespace paulimesh {

// Merges each rotation into the previous one with the same generator, if only commuting instructions lie between them.
// Rotations that cancel no longer separate others, so a circuit followed by its inverse leaves only Clifford gates.
// Returns a replacement for each gate that changes, by its index in `segment.gates`. The replacements have the same
// derivatives as the gates, and are valid at `parameter_values` only.
std::map<uint32_t, UnitaryGate> merge_rotations(const Segment& segment, std::span<const double> parameter_values);

}  // namespace paulimesh
