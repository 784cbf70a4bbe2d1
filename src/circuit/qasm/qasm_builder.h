#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "circuit/qasm/qasm_gate_table.h"

namespace paulimesh {

// The parts of the statement that is being parsed.
struct QasmStatement {
  struct Operand {
    std::string_view name;
    std::optional<uint32_t> index;
  };

  size_t line = 1;
  std::string_view gate_name;
  std::vector<QasmInstruction> angles;
  std::vector<Operand> operands;
};

// Checks the meaning of OpenQASM statements and turns them into gates. Methods throw QasmError.
class QasmBuilder {
 public:
  void declare_register(const QasmStatement& statement, bool is_quantum);
  // Inside a definition, these two add to its body.
  void apply_gate(const QasmStatement& statement);
  void apply_barrier(const QasmStatement& statement) const;
  void apply_measurement(const QasmStatement& statement);

  void begin_definition(std::string_view name);
  void add_formal_angle(std::string_view name);
  void add_formal_qubit(std::string_view name);
  void end_definition(bool is_opaque);
  [[nodiscard]] uint32_t get_formal_angle_index(std::string_view name) const;

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(qubits_.size()); }
  std::vector<Gate> release_gates() { return expander_.release_gates(); }

 private:
  using NameIndices = std::unordered_map<std::string_view, uint32_t>;

  // A register, or one of its bits.
  struct BitRange {
    uint32_t offset = 0;
    uint32_t size = 0;
    bool is_quantum = false;
    bool is_register = false;
  };

  struct Qubit {
    std::string_view register_name;
    uint32_t index = 0;
    size_t measurement_line = 0;  // 0 if it has not been measured.
  };

  [[nodiscard]] BitRange resolve_operand(const QasmStatement::Operand& operand, bool is_quantum) const;
  [[nodiscard]] uint32_t resolve_formal_qubit(const QasmStatement::Operand& operand) const;
  void append_to_definition(const QasmGate& gate, const QasmStatement& statement);
  void append_to_circuit(const QasmGate& gate, const QasmStatement& statement);
  // Fills operand_ranges_, and returns the common size of the registers among them, or 1.
  uint32_t resolve_broadcast(const QasmStatement& statement);
  void check_distinct(const QasmGate& gate, std::span<const uint32_t> qubits);
  void add_cost(uint64_t rotation_count, uint64_t expansion_step_count);

  QasmGateTable gate_table_;
  QasmGateExpander expander_;
  std::unordered_map<std::string_view, BitRange> registers_;
  std::vector<Qubit> qubits_;
  uint64_t rotation_count_ = 0;
  uint64_t expansion_step_count_ = 0;

  bool is_in_definition_ = false;
  QasmGate definition_;
  NameIndices formal_angles_;
  NameIndices formal_qubits_;

  // Buffers that are reused from statement to statement.
  std::vector<BitRange> operand_ranges_;
  std::vector<uint32_t> operand_qubits_;
  std::vector<uint32_t> sorted_qubits_;
  std::vector<double> angles_;
};

}  // namespace paulimesh
