#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace paulimesh::qasm {

// The qubits of a program, and what has happened to each. Methods throw QasmError.
class QubitTable {
 public:
  // Returns the index of the register's first qubit.
  uint32_t declare_register(std::string_view name, int64_t size);
  // Makes the physical qubits below `count` exist. A program cannot have both kinds.
  void add_physical_qubits(uint32_t count);

  // Requires distinct qubits.
  void check_operands(std::string_view gate_name, std::span<const uint32_t> qubits);
  void record_gate(std::string_view gate_name, uint32_t qubit);
  void record_measurement(uint32_t qubit, size_t line);
  void record_reset(uint32_t qubit);

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(qubits_.size()); }
  [[nodiscard]] bool has_declarations() const { return has_declarations_; }
  [[nodiscard]] std::vector<uint32_t> list_reset_qubits() const;

 private:
  struct Qubit {
    std::string_view register_name;  // Empty for a physical qubit.
    uint32_t index = 0;
    size_t measurement_line = 0;  // 0 if it has not been measured.
    bool has_gate = false;
    bool is_reset = false;
  };

  [[nodiscard]] std::string format_qubit(uint32_t qubit) const;

  std::vector<Qubit> qubits_;
  bool has_declarations_ = false;
  std::vector<uint32_t> sorted_operands_;
};

}  // namespace paulimesh::qasm
