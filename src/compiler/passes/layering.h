#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "compiler/passes/segment.h"

namespace paulimesh {

struct LayeredGates {
  std::vector<const Gate*> gates;  // In the order of application.
  std::vector<size_t> boundaries;  // The number of gates in the first k layers, for k from 0 to the layer count.
};

// A gate that is not a Clifford gate, and the round that it reaches, counted from 1 at the start of the repetition.
// Noise belongs to the round before it.
struct GateRound {
  uint32_t gate_index = 0;
  uint32_t round = 0;
};

LayeredGates reverse_circuit(const Circuit& circuit);

// Returns the rounds, in gate order, that result if gates move only past gates on other qubits.
std::vector<GateRound> schedule_by_qubits(GateSequence gates, uint32_t qubit_count,
                                          std::span<const double> parameter_values);

// Moves gates past gates on other qubits, to form one layer for each round, and one for the gates between two rounds.
LayeredGates form_layers_by_qubits(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values);

}  // namespace paulimesh
