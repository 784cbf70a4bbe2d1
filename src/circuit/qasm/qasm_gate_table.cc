#include "circuit/qasm/qasm_gate_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

// Weight limits and sweeps apply between gates. A small definition is a decomposition, which they must not interrupt.
// A large one, such as a whole Trotter step, is a subcircuit, in which they must bound the operator's growth.
constexpr uint64_t kMaxRotationsPerGate = 256;

QasmGate make_predefined_gate(const NamedGate& named_gate) {
  QasmGate gate;
  gate.name = named_gate.name;
  gate.qubit_count = named_gate.qubit_count;
  gate.angle_count = named_gate.angle_count;
  gate.named_gate = &named_gate;
  gate.max_rotation_count = named_gate.max_rotation_count;
  return gate;
}

}  // namespace

void QasmGate::append_call(Call call) {
  depth = std::max(depth, call.gate->depth + 1);
  if (depth > kMaxQasmDepth) {
    throw QasmError(fmt::format("gate {} exceeds the limit of {} nested definitions", quote_text(name), kMaxQasmDepth));
  }
  max_rotation_count = std::min(max_rotation_count + call.gate->max_rotation_count, kMaxOperationCount + 1);
  expansion_step_count += call.gate->expansion_step_count + call.angles.size() + call.operands.size();
  expansion_step_count = std::min(expansion_step_count, kMaxQasmExpansionStepCount + 1);
  body.push_back(std::move(call));
}

QasmGateTable::QasmGateTable() {
  for (const NamedGate& gate : list_named_gates()) predefined_gates_.emplace(gate.name, make_predefined_gate(gate));
  predefined_gates_.emplace("U", predefined_gates_.at("u"));
  predefined_gates_.emplace("CX", predefined_gates_.at("cx"));
}

void QasmGateTable::define_gate(QasmGate gate) {
  const std::string_view name = gate.name;
  if (!defined_gates_.emplace(name, std::move(gate)).second) {
    throw QasmError(fmt::format("gate {} is already defined", quote_text(name)));
  }
}

const QasmGate& QasmGateTable::get_gate(std::string_view name) const {
  for (const auto* gates : {&defined_gates_, &predefined_gates_}) {
    if (const auto entry = gates->find(name); entry != gates->end()) return entry->second;
  }
  const bool has_other_case = predefined_gates_.contains(normalize_keyword(name));
  throw QasmError(
      fmt::format("unknown gate {}{}", quote_text(name), has_other_case ? "; OpenQASM gate names are lowercase" : ""));
}

QasmGateExpander::QasmGateExpander() : arguments_by_depth_(kMaxQasmDepth + 1) {}

void QasmGateExpander::append_gate(const QasmGate& gate, std::span<const uint32_t> qubits,
                                   std::span<const double> angles) {
  expand_gate(gate, qubits, angles, nullptr);
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is at most kMaxQasmDepth.
void QasmGateExpander::expand_gate(const QasmGate& gate, std::span<const uint32_t> qubits,
                                   std::span<const double> angles, UnitaryGate* unitary) {
  if (gate.is_opaque) throw QasmError(fmt::format("opaque gate {} cannot be simulated", quote_text(gate.name)));
  if (unitary == nullptr && gate.max_rotation_count <= kMaxRotationsPerGate) {
    UnitaryGate new_unitary;
    new_unitary.rotations.reserve(gate.max_rotation_count);
    expand_gate(gate, qubits, angles, &new_unitary);
    if (!new_unitary.rotations.empty()) gates_.emplace_back(std::move(new_unitary));
    return;
  }
  if (gate.named_gate != nullptr && unitary != nullptr) expand_named_gate(*gate.named_gate, qubits, angles, *unitary);
  Arguments& arguments = arguments_by_depth_[gate.depth];
  for (const QasmGate::Call& call : gate.body) {
    arguments.qubits.clear();
    for (const uint32_t operand : call.operands) arguments.qubits.push_back(qubits[operand]);
    evaluate_qasm_expressions(call.angles, angles, arguments.angles);
    expand_gate(*call.gate, arguments.qubits, arguments.angles, unitary);
  }
}

void QasmGateExpander::expand_named_gate(const NamedGate& gate, std::span<const uint32_t> qubits,
                                         std::span<const double> angles, UnitaryGate& unitary) {
  for (const double angle : angles) {
    if (std::isnan(angle) || std::abs(angle) > kMaxMagnitude) {
      throw QasmError(fmt::format("an angle of gate \"{}\" evaluates to {}; expected a magnitude of at most {}",
                                  gate.name, angle, kMaxMagnitude));
    }
  }
  named_gate_angles_.assign(angles.begin(), angles.end());
  gate.append_rotations(qubits, named_gate_angles_, unitary);
}

}  // namespace paulimesh
