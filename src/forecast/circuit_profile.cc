#include "forecast/circuit_profile.h"

#include <algorithm>
#include <vector>

#include "compiler/angle.h"

namespace paulimesh {
namespace {

bool is_clifford_rotation(const Rotation& rotation) {
  return rotation.parameter_terms.empty() && !needs_instruction(rotation, reduce_angle(rotation, {}));
}

uint64_t compute_depth(const std::vector<Gate>& gates, uint32_t qubit_count) {
  std::vector<uint64_t> qubit_depths(qubit_count);
  const auto visit_qubits = [](const UnitaryGate& gate, const auto& visit_qubit) {
    for (const Rotation& rotation : gate.rotations) {
      for (const PauliFactor& factor : rotation.generator) visit_qubit(factor.qubit);
    }
  };
  uint64_t max_depth = 0;
  for (const Gate& gate : gates) {
    const auto* unitary = std::get_if<UnitaryGate>(&gate);
    if (unitary == nullptr) continue;
    uint64_t depth = 0;
    visit_qubits(*unitary, [&](uint32_t qubit) { depth = std::max(depth, qubit_depths[qubit]); });
    if (!std::ranges::all_of(unitary->rotations, is_clifford_rotation)) ++depth;
    visit_qubits(*unitary, [&](uint32_t qubit) { qubit_depths[qubit] = depth; });
    max_depth = std::max(max_depth, depth);
  }
  return max_depth;
}

}  // namespace

CircuitProfile profile_circuit(const Job& job) {
  const Circuit& circuit = job.circuit;
  CircuitProfile profile{.has_noise = std::ranges::any_of(circuit.layers, contains_noise)};
  for (const std::vector<Gate>& layer : circuit.layers)
    profile.layer_count += circuit.has_layers ? 1 : compute_depth(layer, job.qubit_count);
  return profile;
}

}  // namespace paulimesh
