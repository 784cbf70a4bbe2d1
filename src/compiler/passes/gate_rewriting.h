#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "compiler/passes/layering.h"
#include "compiler/passes/rotation_merging.h"

namespace paulimesh {

struct LoweredCircuit {
  LayeredGates layers;
  std::deque<Gate> rewritten_gates;  // Those of `layers.gates` that are not part of the job's circuit.
  std::optional<Segment> segment;    // try_lower_gates of `layers.gates`.
  std::vector<MergedRange> merged_ranges{};
};

// Returns the gates of `circuit` as they are. Throws InvalidInput.
LoweredCircuit lower_circuit(const Circuit& circuit, uint32_t qubit_count, std::span<const double> parameter_values);

// Returns gates with the same product, without a transpiler's synthesis and with merged rotations. Throws InvalidInput.
LoweredCircuit rewrite_circuit(const Circuit& circuit, uint32_t qubit_count, std::span<const double> parameter_values,
                               const MergeOptions& options);

}  // namespace paulimesh
