#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "circuit/model/job.h"
#include "circuit/model/linear_expression.h"

namespace paulimesh {

class GateDecomposer;

// A gate with Qiskit's name, operand order and matrix.
struct NamedGate {
  std::string_view name;
  uint32_t qubit_count = 0;
  uint32_t angle_count = 0;
  uint32_t max_rotation_count = 0;
  void (*decompose)(const GateDecomposer&) = nullptr;

  // Appends the gate's rotations to `gate`. The qubits are distinct, and both counts match. If `phase` is not null, the
  // angle of the global phase that the rotations lack is added to it.
  void append_rotations(std::span<const uint32_t> qubits, std::span<const LinearExpression> angles, UnitaryGate& gate,
                        LinearExpression* phase = nullptr) const;
};

std::span<const NamedGate> list_named_gates();

// The gates of Amazon Braket that Qiskit lacks, with Braket's names and matrices.
std::span<const NamedGate> list_braket_gates();

// The native gates of Quantinuum's hqslib1.inc that Qiskit lacks, with pytket's matrices.
std::span<const NamedGate> list_quantinuum_gates();

// Returns nullptr for an unknown name.
const NamedGate* find_named_gate(std::string_view name);

}  // namespace paulimesh
