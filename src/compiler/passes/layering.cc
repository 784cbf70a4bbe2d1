#include "compiler/passes/layering.h"

#include <algorithm>

#include "compiler/angle.h"

namespace paulimesh {
namespace {

template <typename Visitor>
void visit_qubits(const Gate& gate, const Visitor& visit_qubit) {
  const auto visit_factors = [&](const SparsePauli& pauli) {
    for (const PauliFactor& factor : pauli) visit_qubit(factor.qubit);
  };
  if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) {
    for (const Rotation& rotation : unitary->rotations) visit_factors(rotation.generator);
  } else if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
    for (const PauliChannel::Error& error : channel->errors) visit_factors(error.pauli);
  } else {
    visit_qubit(std::get<AmplitudeDamping>(gate).qubit);
  }
}

// Calls visit_gate(gate_index, round, has_round) for each gate. Without a round of its own, a gate follows `round`.
template <typename Visitor>
void visit_gate_rounds(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values,
                       const Visitor& visit_gate) {
  std::vector<uint32_t> round_of_qubit(qubit_count);
  for (uint32_t index = 0; index < gates.size(); ++index) {
    const auto* unitary = std::get_if<UnitaryGate>(gates[index]);
    const bool has_round = unitary != nullptr && std::ranges::any_of(unitary->rotations, [&](const Rotation& rotation) {
                             return needs_instruction(rotation, reduce_angle(rotation, parameter_values));
                           });
    uint32_t round = 0;
    visit_qubits(*gates[index], [&](uint32_t qubit) { round = std::max(round, round_of_qubit[qubit]); });
    if (has_round) ++round;
    visit_qubits(*gates[index], [&](uint32_t qubit) { round_of_qubit[qubit] = round; });
    visit_gate(index, round, has_round);
  }
}

}  // namespace

LayeredGates reverse_circuit(const Circuit& circuit) {
  LayeredGates result{{}, {0}};
  for (auto layer = circuit.layers.rbegin(); layer != circuit.layers.rend(); ++layer) {
    for (auto gate = layer->rbegin(); gate != layer->rend(); ++gate) result.gates.push_back(&*gate);
    result.boundaries.push_back(result.gates.size());
  }
  return result;
}

std::vector<GateRound> schedule_by_qubits(GateSequence gates, uint32_t qubit_count,
                                          std::span<const double> parameter_values) {
  std::vector<GateRound> rounds;
  visit_gate_rounds(gates, qubit_count, parameter_values, [&](uint32_t index, uint32_t round, bool has_round) {
    if (has_round || !std::holds_alternative<UnitaryGate>(*gates[index])) rounds.push_back({index, round});
  });
  return rounds;
}

LayeredGates form_layers_by_qubits(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values) {
  std::vector<std::vector<const Gate*>> layers;
  visit_gate_rounds(gates, qubit_count, parameter_values, [&](uint32_t index, uint32_t round, bool has_round) {
    const size_t layer = 2 * size_t{round} - (has_round ? 1 : 0);
    layers.resize(std::max(layers.size(), layer + 1));
    layers[layer].push_back(gates[index]);
  });
  LayeredGates result{{}, {0}};
  for (const std::vector<const Gate*>& layer : layers) {
    result.gates.insert(result.gates.end(), layer.begin(), layer.end());
    if (!layer.empty()) result.boundaries.push_back(result.gates.size());
  }
  return result;
}

}  // namespace paulimesh
