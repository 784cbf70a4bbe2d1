#include "compiler/passes/gate_rewriting.h"

#include "compiler/resynthesis/circuit_resynthesis.h"

namespace paulimesh {
namespace {

// These limits determine the gates, so they belong to kArithmeticVersion.
constexpr size_t kMaxMergePassCount = 4;
constexpr size_t kMaxScrambledMergeSize = size_t{1} << 25;  // Gates times qubits.

struct MergeOutcome {
  bool has_merged = false;
  size_t instruction_count = SIZE_MAX;  // Unknown for a large circuit that scrambles.
};

// Merges the rotations of `circuit.layers`, and sets `circuit.segment`.
MergeOutcome merge_and_lower(LoweredCircuit& circuit, uint32_t qubit_count, std::span<const double> parameter_values,
                             const MergeOptions& options) {
  std::vector<const Gate*>& gates = circuit.layers.gates;
  bool may_merge = true;
  for (size_t pass = 0;; ++pass) {
    circuit.segment = try_lower_gates(gates, qubit_count, parameter_values);
    std::optional<Segment> scrambled_segment;
    if (!circuit.segment) {
      if (gates.size() * qubit_count > kMaxScrambledMergeSize) return {};
      scrambled_segment = lower_gates(gates, qubit_count, parameter_values);
    }
    const Segment& segment = circuit.segment ? *circuit.segment : *scrambled_segment;
    MergedGates merged = may_merge ? merge_rotations(segment, parameter_values, options) : MergedGates{};
    circuit.merged_ranges.insert(circuit.merged_ranges.end(), merged.ranges.begin(), merged.ranges.end());
    may_merge = merged.has_new_clifford_gate && pass + 1 < kMaxMergePassCount;
    if (merged.replacements.empty()) return {pass > 0, segment.instructions.size()};
    for (auto& [index, gate] : merged.replacements)
      gates[index] = &circuit.rewritten_gates.emplace_back(std::move(gate));
  }
}

LoweredCircuit convert_to_gates(std::vector<Rotation> rotations) {
  LoweredCircuit circuit{{{}, {0, rotations.size()}}, {}, {}};
  for (; !rotations.empty(); rotations.pop_back()) {
    std::get<UnitaryGate>(circuit.rewritten_gates.emplace_back()).rotations.push_back(std::move(rotations.back()));
    circuit.layers.gates.push_back(&circuit.rewritten_gates.back());
  }
  return circuit;
}

}  // namespace

LoweredCircuit lower_circuit(const Circuit& circuit, uint32_t qubit_count, std::span<const double> parameter_values) {
  LoweredCircuit lowered{reverse_circuit(circuit), {}, {}};
  lowered.segment = try_lower_gates(lowered.layers.gates, qubit_count, parameter_values);
  return lowered;
}

LoweredCircuit rewrite_circuit(const Circuit& circuit, uint32_t qubit_count, std::span<const double> parameter_values,
                               const MergeOptions& options) {
  std::optional<LoweredCircuit> recovered;
  MergeOutcome recovered_outcome;
  if (!circuit.has_layers && !circuit.layers.empty()) {
    if (std::optional<std::vector<Rotation>> rotations = undo_synthesis(circuit.layers.front(), qubit_count)) {
      recovered = convert_to_gates(std::move(*rotations));
      recovered_outcome = merge_and_lower(*recovered, qubit_count, parameter_values, options);
      if (!recovered_outcome.has_merged) return std::move(*recovered);
    }
  }
  // The two halves of a mirror circuit may be recovered as different rotations, so that only the original ones cancel.
  LoweredCircuit original{reverse_circuit(circuit), {}, {}};
  const MergeOutcome outcome = merge_and_lower(original, qubit_count, parameter_values, options);
  if (recovered && recovered_outcome.instruction_count <= outcome.instruction_count) return std::move(*recovered);
  return original;
}

}  // namespace paulimesh
