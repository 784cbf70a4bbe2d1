#include "circuit/qasm/qasm_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

void add_formal_name(std::string_view name, std::unordered_map<std::string_view, uint32_t>& indices) {
  if (name == "pi") throw QasmError("\"pi\" cannot be the name of an argument");
  if (!indices.emplace(name, static_cast<uint32_t>(indices.size())).second) {
    throw QasmError(fmt::format("argument {} is repeated", quote_text(name)));
  }
}

void check_argument_count(std::string_view gate_name, std::string_view kind, size_t expected_count, size_t count) {
  if (count == expected_count) return;
  throw QasmError(fmt::format("gate {} takes {} {}{}, got {}", quote_text(gate_name), expected_count, kind,
                              expected_count == 1 ? "" : "s", count));
}

}  // namespace

void QasmBuilder::declare_register(const QasmStatement& statement, bool is_quantum) {
  const std::string_view name = statement.operands[0].name;
  const uint32_t size = statement.operands[0].index.value_or(0);
  if (!registers_.emplace(name, BitRange{is_quantum ? get_qubit_count() : 0, size, is_quantum, true}).second) {
    throw QasmError(fmt::format("register {} is already declared", quote_text(name)));
  }
  if (!is_quantum) return;
  if (qubits_.size() + size > kMaxQubitCount) {
    throw QasmError(fmt::format("register {} of size {} exceeds the limit of {} qubits in total", quote_text(name),
                                size, kMaxQubitCount));
  }
  for (uint32_t index = 0; index < size; ++index) qubits_.push_back({name, index});
}

void QasmBuilder::apply_gate(const QasmStatement& statement) {
  const QasmGate& gate = gate_table_.get_gate(statement.gate_name);
  check_argument_count(statement.gate_name, "qubit", gate.qubit_count, statement.operands.size());
  check_argument_count(statement.gate_name, "angle", gate.angle_count, count_qasm_expressions(statement.angles));
  if (is_in_definition_) {
    append_to_definition(gate, statement);
  } else {
    append_to_circuit(gate, statement);
  }
}

void QasmBuilder::apply_barrier(const QasmStatement& statement) const {
  for (const QasmStatement::Operand& operand : statement.operands) {
    if (is_in_definition_) {
      std::ignore = resolve_formal_qubit(operand);
    } else {
      std::ignore = resolve_operand(operand, true);
    }
  }
}

void QasmBuilder::apply_measurement(const QasmStatement& statement) {
  const BitRange source = resolve_operand(statement.operands[0], true);
  const BitRange target = resolve_operand(statement.operands[1], false);
  if (source.size != target.size) {
    throw QasmError(fmt::format("cannot measure {} qubits into {} bits", source.size, target.size));
  }
  add_cost(0, source.size);
  for (Qubit& qubit : std::span(qubits_).subspan(source.offset, source.size)) qubit.measurement_line = statement.line;
}

void QasmBuilder::begin_definition(std::string_view name) {
  is_in_definition_ = true;
  definition_.name = name;
}

void QasmBuilder::add_formal_angle(std::string_view name) {
  add_formal_name(name, formal_angles_);
  ++definition_.angle_count;
}

void QasmBuilder::add_formal_qubit(std::string_view name) {
  add_formal_name(name, formal_qubits_);
  ++definition_.qubit_count;
}

void QasmBuilder::end_definition(bool is_opaque) {
  // Qiskit writes an idle period as the opaque gate "delay".
  definition_.is_opaque = is_opaque && definition_.name != "delay";
  gate_table_.define_gate(std::exchange(definition_, {}));
  is_in_definition_ = false;
  // clear() would take time in proportion to the largest earlier definition.
  formal_angles_ = NameIndices();
  formal_qubits_ = NameIndices();
}

uint32_t QasmBuilder::get_formal_angle_index(std::string_view name) const {
  const auto entry = formal_angles_.find(name);
  if (entry == formal_angles_.end()) throw QasmError(fmt::format("unknown name {} in an expression", quote_text(name)));
  return entry->second;
}

QasmBuilder::BitRange QasmBuilder::resolve_operand(const QasmStatement::Operand& operand, bool is_quantum) const {
  const auto entry = registers_.find(operand.name);
  if (entry == registers_.end() || entry->second.is_quantum != is_quantum) {
    throw QasmError(
        fmt::format("{} is not a {} register", quote_text(operand.name), is_quantum ? "quantum" : "classical"));
  }
  const BitRange& range = entry->second;
  if (!operand.index) return range;
  if (*operand.index >= range.size) {
    throw QasmError(fmt::format("index {} is out of range for register {} of size {}", *operand.index,
                                quote_text(operand.name), range.size));
  }
  return {range.offset + *operand.index, 1, is_quantum, false};
}

uint32_t QasmBuilder::resolve_formal_qubit(const QasmStatement::Operand& operand) const {
  const auto entry = formal_qubits_.find(operand.name);
  if (entry == formal_qubits_.end() || operand.index) {
    throw QasmError(fmt::format("operand {} must be a qubit argument of gate {}, without an index",
                                quote_text(operand.name), quote_text(definition_.name)));
  }
  return entry->second;
}

void QasmBuilder::append_to_definition(const QasmGate& gate, const QasmStatement& statement) {
  QasmGate::Call call{&gate, statement.angles, {}};
  for (const auto& operand : statement.operands) call.operands.push_back(resolve_formal_qubit(operand));
  check_distinct(gate, call.operands);
  definition_.append_call(std::move(call));
}

void QasmBuilder::append_to_circuit(const QasmGate& gate, const QasmStatement& statement) {
  const uint32_t application_count = resolve_broadcast(statement);
  add_cost(application_count * gate.max_rotation_count,
           application_count * (gate.expansion_step_count + gate.qubit_count));
  evaluate_qasm_expressions(statement.angles, {}, angles_);
  for (uint32_t index = 0; index < application_count; ++index) {
    operand_qubits_.clear();
    for (const BitRange& range : operand_ranges_) {
      const Qubit& qubit = qubits_[operand_qubits_.emplace_back(range.offset + (range.is_register ? index : 0))];
      if (qubit.measurement_line != 0 && gate.max_rotation_count != 0) {
        throw QasmError(
            fmt::format("gate {} acts on {}[{}], which is measured on line {}; a mid-circuit measurement cannot be "
                        "simulated",
                        quote_text(gate.name), qubit.register_name, qubit.index, qubit.measurement_line));
      }
    }
    check_distinct(gate, operand_qubits_);
    expander_.append_gate(gate, operand_qubits_, angles_);
  }
}

uint32_t QasmBuilder::resolve_broadcast(const QasmStatement& statement) {
  std::optional<uint32_t> size;
  operand_ranges_.clear();
  for (const QasmStatement::Operand& operand : statement.operands) {
    const BitRange& range = operand_ranges_.emplace_back(resolve_operand(operand, true));
    if (!range.is_register) continue;
    if (size && *size != range.size) {
      throw QasmError(fmt::format("register {} has size {}, but an earlier operand has size {}",
                                  quote_text(operand.name), range.size, *size));
    }
    size = range.size;
  }
  return size.value_or(1);
}

void QasmBuilder::check_distinct(const QasmGate& gate, std::span<const uint32_t> qubits) {
  sorted_qubits_.assign(qubits.begin(), qubits.end());
  std::ranges::sort(sorted_qubits_);
  if (std::ranges::adjacent_find(sorted_qubits_) != sorted_qubits_.end()) {
    throw QasmError(fmt::format("a qubit is repeated in the operands of gate {}", quote_text(gate.name)));
  }
}

void QasmBuilder::add_cost(uint64_t rotation_count, uint64_t expansion_step_count) {
  rotation_count_ += rotation_count;
  expansion_step_count_ += expansion_step_count;
  if (rotation_count_ > kMaxOperationCount) {
    throw QasmError(fmt::format("the circuit exceeds the limit of {} rotations", kMaxOperationCount));
  }
  if (expansion_step_count_ > kMaxQasmExpansionStepCount) {
    throw QasmError(
        fmt::format("the expanded circuit exceeds the limit of {} gate applications, operands and "
                    "expression operations",
                    kMaxQasmExpansionStepCount));
  }
}

}  // namespace paulimesh
