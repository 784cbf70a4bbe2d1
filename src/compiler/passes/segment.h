#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "pauli/tableau.h"

namespace paulimesh {

// Gates in the order of application, which is the reverse of circuit order.
using GateSequence = std::span<const Gate* const>;

// A rotation that is not a constant quarter turn, or one string of a noise channel.
struct Instruction {
  uint32_t gate_index = 0;  // In the GateSequence of the segment.
  uint32_t generator = 0;   // Index into Segment::generators, or for noise into Segment::noise_strings.
  double sign = 1;          // The gate's string is `sign` times that generator.
  double angle = 0;
  const Rotation* rotation = nullptr;  // Null for noise: the errors of a Pauli channel, or X and Z of a damped qubit.
};

// A gate sequence whose Clifford gates have been commuted to its end. The strings of all instructions refer to the
// user's qubits at the start of the sequence.
struct Segment {
  GateSequence gates;
  std::vector<BlockString> generators;     // Distinct, with phase 0 or 1.
  std::vector<BlockString> noise_strings;  // Likewise. Their length does not matter to the engine.
  std::vector<Instruction> instructions;
  Tableau frame;  // Maps strings at the end of the sequence to strings at its start.

  [[nodiscard]] const BlockString& get_string(const Instruction& instruction) const {
    return (instruction.rotation != nullptr ? generators : noise_strings)[instruction.generator];
  }
};

// Throws InvalidInput.
Segment lower_gates(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values);

// Like lower_gates, but returns nothing once the Clifford gates have scrambled the generators, that is, once these have
// several times as many factors as the gates so far. The cost of a scrambled segment is quadratic in the qubit count.
std::optional<Segment> try_lower_gates(GateSequence gates, uint32_t qubit_count,
                                       std::span<const double> parameter_values);

}  // namespace paulimesh
