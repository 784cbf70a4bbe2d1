#pragma once

#include <optional>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "compiler/resynthesis/two_qubit_unitary.h"

namespace paulimesh {

// A maximal run of rotations on two qubits, with the single-qubit gates before it.
struct TwoQubitBlock {
  std::array<uint32_t, 2> qubits{};
  uint32_t form = 0;  // Index into BlockCircuit::forms.
};

// A rotation that has parameters or more than two qubits, with the single-qubit gate before it on each qubit.
struct OpaqueRotation {
  const Rotation* rotation = nullptr;
  std::vector<Quaternion> before;
};

struct BlockCircuit {
  std::vector<std::variant<TwoQubitBlock, OpaqueRotation>> blocks;  // In circuit order.
  std::vector<Quaternion> final_gates;                              // For each qubit.
  std::vector<CanonicalForm> forms;
};

Axis convert_to_axis(Pauli pauli);
Pauli convert_to_pauli(Axis axis);

// All `gates` are unitary, and their constant angles are valid. Returns nothing if a decomposition fails.
std::optional<BlockCircuit> collect_blocks(std::span<const Gate> gates, uint32_t qubit_count);

}  // namespace paulimesh
