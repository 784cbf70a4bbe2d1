#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "compiler/passes/segment.h"

namespace paulimesh {

// A rotation of the gate `last_gate` was merged into one of `first_gate`. The gates before a boundary between the two
// then no longer have the product of the circuit's gates.
struct MergedRange {
  uint32_t first_gate = 0;
  uint32_t last_gate = 0;
  bool cancels = false;  // The sum is 0.
};

struct MergeOptions {
  std::span<const size_t> barriers{};  // In ascending order. No rotation merges across the start of these gates.
  uint32_t arithmetic_version = kArithmeticVersion;
};

struct MergedGates {
  std::vector<MergedRange> ranges;

  // For each gate that changes, its index in Segment::gates and its replacement.
  std::vector<std::pair<uint32_t, UnitaryGate>> replacements;
  // Some rotations add up to a Clifford gate, after whose removal further generators may be equal.
  bool has_new_clifford_gate = false;
};

// Merges each rotation into the previous one with the same generator, if only commuting instructions lie between them.
// Rotations that cancel no longer separate others, so a circuit followed by its inverse leaves only Clifford gates.
// The replacements have the same derivatives as the gates, and are valid at `parameter_values` only.
MergedGates merge_rotations(const Segment& segment, std::span<const double> parameter_values,
                            const MergeOptions& options = {});

}  // namespace paulimesh
