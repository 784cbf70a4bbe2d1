#include "circuit/qasm/qubit_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "circuit/model/text.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {
namespace {

[[noreturn]] void throw_mixed_qubits() { throw QasmError("a program cannot have both declared and physical qubits"); }

}  // namespace

uint32_t QubitTable::declare_register(std::string_view name, int64_t size) {
  if (!has_declarations_ && !qubits_.empty()) throw_mixed_qubits();
  has_declarations_ = true;
  const uint32_t first_qubit = get_qubit_count();
  if (size < 0) throw QasmError(fmt::format("register {} has the negative size {}", quote_text(name), size));
  if (size > kMaxQubitCount - first_qubit) {
    throw QasmError(fmt::format("register {} of size {} exceeds the limit of {} qubits in total", quote_text(name),
                                size, kMaxQubitCount));
  }
  for (uint32_t index = 0; index < size; ++index) qubits_.push_back({name, index});
  return first_qubit;
}

void QubitTable::add_physical_qubits(uint32_t count) {
  if (count != 0 && has_declarations_) throw_mixed_qubits();
  while (qubits_.size() < count) qubits_.push_back({{}, get_qubit_count()});
}

std::string QubitTable::format_qubit(uint32_t qubit) const {
  const Qubit& entry = qubits_[qubit];
  return has_declarations_ ? fmt::format("{}[{}]", entry.register_name, entry.index) : fmt::format("${}", entry.index);
}

void QubitTable::check_operands(std::string_view gate_name, std::span<const uint32_t> qubits) {
  if (qubits.size() < 2 || (qubits.size() == 2 && qubits[0] != qubits[1])) return;
  sorted_operands_.assign(qubits.begin(), qubits.end());
  std::ranges::sort(sorted_operands_);
  if (const auto repeated = std::ranges::adjacent_find(sorted_operands_); repeated != sorted_operands_.end()) {
    throw QasmError(fmt::format("a qubit is repeated in the operands of gate {}: {}", quote_text(gate_name),
                                format_qubit(*repeated)));
  }
}

void QubitTable::record_gate(std::string_view gate_name, uint32_t qubit) {
  if (qubits_[qubit].measurement_line != 0) {
    throw QasmError(
        fmt::format("gate {} acts on {}, which is measured on line {}; a mid-circuit measurement cannot be simulated",
                    quote_text(gate_name), format_qubit(qubit), qubits_[qubit].measurement_line));
  }
  qubits_[qubit].has_gate = true;
}

void QubitTable::record_measurement(uint32_t qubit, size_t line) { qubits_[qubit].measurement_line = line; }

void QubitTable::record_reset(uint32_t qubit) {
  if (qubits_[qubit].has_gate || qubits_[qubit].measurement_line != 0) {
    throw QasmError(fmt::format(
        "\"reset\" of {} follows a gate or measurement; a mid-circuit reset cannot be simulated", format_qubit(qubit)));
  }
  qubits_[qubit].is_reset = true;
}

std::vector<uint32_t> QubitTable::list_reset_qubits() const {
  std::vector<uint32_t> qubits;
  for (uint32_t qubit = 0; qubit < qubits_.size(); ++qubit) {
    if (qubits_[qubit].is_reset) qubits.push_back(qubit);
  }
  return qubits;
}

}  // namespace paulimesh::qasm
