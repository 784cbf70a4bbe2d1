#include "circuit/model/named_gates.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// tests/input/test_qiskit_gates.py compares the matrices with Qiskit's.
TEST(NamedGatesTest, RotationCountsMatchDecompositions) {
  const std::vector<uint32_t> qubits = {4, 2, 0, 3, 1};
  const std::vector<LinearExpression> angles = {0.1, 0.2, 0.3, 0.4};
  for (const NamedGate& named_gate : list_named_gates()) {
    UnitaryGate gate;
    named_gate.append_rotations(std::span(qubits).first(named_gate.qubit_count),
                                std::span(angles).first(named_gate.angle_count), gate);
    EXPECT_EQ(gate.rotations.size(), named_gate.max_rotation_count) << named_gate.name;
  }
}

}  // namespace
}  // namespace paulimesh
