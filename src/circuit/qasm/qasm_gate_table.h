#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "circuit/model/named_gates.h"
#include "circuit/qasm/qasm_expression.h"

namespace paulimesh {

// An invalid statement. The reader adds the file and the line.
class QasmError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct QasmGate {
  struct Call {
    const QasmGate* gate = nullptr;
    std::vector<QasmInstruction> angles;
    std::vector<uint32_t> operands;  // Indices into the qubits of the enclosing gate.
  };

  std::string_view name;
  uint32_t qubit_count = 0;
  uint32_t angle_count = 0;
  const NamedGate* named_gate = nullptr;  // Null for a gate from the file.
  bool is_opaque = false;
  std::vector<Call> body;
  // The cost of one application, known before it is expanded. The counts saturate just above their limits.
  uint64_t max_rotation_count = 0;
  uint64_t expansion_step_count = 1;
  uint32_t depth = 0;

  // Throws QasmError if definitions nest too deeply.
  void append_call(Call call);
};

// The predefined gates and those of a file. Names refer to the source text. Methods throw QasmError.
class QasmGateTable {
 public:
  QasmGateTable();

  void define_gate(QasmGate gate);
  // The reference stays valid as long as the table.
  [[nodiscard]] const QasmGate& get_gate(std::string_view name) const;

 private:
  std::unordered_map<std::string_view, QasmGate> predefined_gates_;
  std::unordered_map<std::string_view, QasmGate> defined_gates_;
};

// Expands gate definitions into rotations.
class QasmGateExpander {
 public:
  QasmGateExpander();

  // Appends one application of `gate`, whose operand and angle counts match. Throws QasmError.
  void append_gate(const QasmGate& gate, std::span<const uint32_t> qubits, std::span<const double> angles);
  std::vector<Gate> release_gates() { return std::move(gates_); }

 private:
  struct Arguments {
    std::vector<uint32_t> qubits;
    std::vector<double> angles;
  };

  // Appends to `unitary`, or starts new gates if it is null.
  void expand_gate(const QasmGate& gate, std::span<const uint32_t> qubits, std::span<const double> angles,
                   UnitaryGate* unitary);
  void expand_named_gate(const NamedGate& gate, std::span<const uint32_t> qubits, std::span<const double> angles,
                         UnitaryGate& unitary);

  std::vector<Gate> gates_;
  // Indexed by the depth of the calling gate, which decreases along a chain of calls.
  std::vector<Arguments> arguments_by_depth_;
  std::vector<LinearExpression> named_gate_angles_;
};

}  // namespace paulimesh
