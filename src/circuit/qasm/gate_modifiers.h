#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/model/linear_expression.h"
#include "circuit/model/parse_options.h"

namespace paulimesh::qasm {

// A power compares all pairs among at most this many rotations.
inline constexpr uint64_t kMaxLogarithmRotationCount = 256;

// A unitary with its global phase: exp(i phase) times the gates, all repeated `repeat_count` times.
struct GateBlock {
  std::vector<UnitaryGate> gates;
  LinearExpression phase;
  uint64_t repeat_count = 1;

  [[nodiscard]] uint64_t count_rotations() const;
};

struct Control {
  uint32_t qubit = 0;
  bool is_negative = false;
};

// Throws QasmError if a gate under a modifier has more than kMaxQasmModifiedRotationCount rotations.
void check_modified_rotation_count(double rotation_count);

// A power that is no constant integer is that of the principal logarithm, whose eigenphases are in (-pi, pi]. It
// requires constant angles, and rotations that commute or act on one qubit. Throws QasmError.
void raise_to_power(const LinearExpression& exponent, const ParseOptions& options, GateBlock& block);

// The controls are distinct from each other and from the block's qubits. Each doubles the number of rotations.
void add_controls(std::span<const Control> controls, GateBlock& block);

}  // namespace paulimesh::qasm
