#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"
#include "circuit/qasm/expression_parser.h"
#include "circuit/qasm/interpreter.h"

namespace paulimesh::qasm {
namespace {

// The time for each rotation of any modifier, and of the analysis of a power, in units of other operations.
constexpr uint64_t kStepsPerModifiedRotation = 4;
constexpr uint64_t kStepsPerPowerRotation = 100;

uint32_t get_qubit(const Value& value) {
  if (value.type != Type::kQubit) {
    throw QasmError(fmt::format("expected a qubit as an operand, got {}", get_type_name(value.type)));
  }
  return static_cast<uint32_t>(value.integer);
}

// Returns the common size of the registers among the operands, or 1.
size_t count_applications(const Definition& gate, std::span<const Value> operands) {
  std::optional<size_t> count;
  for (const Value& operand : operands) {
    if (!operand.is_array()) continue;
    if (count && *count != operand.elements->size()) {
      throw QasmError(fmt::format("gate {} has registers of sizes {} and {} as operands", quote_text(gate.name), *count,
                                  operand.elements->size()));
    }
    count = operand.elements->size();
  }
  return count.value_or(1);
}

void check_angle(const Definition& gate, double angle) {
  if (!(std::abs(angle) <= kMaxMagnitude)) {
    throw QasmError(fmt::format("an angle of gate \"{}\" evaluates to {}; expected a magnitude of at most {}",
                                gate.name, angle, kMaxMagnitude));
  }
}

void check_block_angles(const Definition& gate, const GateBlock& block) {
  check_angle(gate, block.phase.constant);
  for (const ParameterTerm& term : block.phase.terms) check_angle(gate, term.scale);
  for (const UnitaryGate& unitary : block.gates) {
    for (const Rotation& rotation : unitary.rotations) {
      check_angle(gate, rotation.constant);
      for (const ParameterTerm& term : rotation.parameter_terms) check_angle(gate, term.scale);
    }
  }
}

// The steps for the time and memory of one copy of the block.
uint64_t count_block_steps(const GateBlock& block) {
  uint64_t count = 0;
  for (const UnitaryGate& gate : block.gates) {
    for (const Rotation& rotation : gate.rotations) {
      count += kStepsPerModifiedRotation * std::max<size_t>(rotation.parameter_terms.size(), 1);
    }
  }
  return count + kStepsPerModifiedRotation * block.phase.terms.size();
}

}  // namespace

LinearExpression Interpreter::get_gate_argument(const Value& value, std::string_view role) {
  if (value.division != Division::kExact && !context_->options.is_older_job()) {
    throw QasmError(fmt::format(
        "{} depends on an integer division with a remainder, which OpenQASM 3 truncates and Qiskit does not; write "
        "1.0 / 2 or float(a) / b for the real quotient, or int(a / b) for the truncated one",
        role));
  }
  return values_.get_real(value, role);
}

void Interpreter::execute_gate_call(const Statement& statement, size_t argument_count) {
  const Definition& gate = *statement.gate;
  const size_t first_argument = stack_.size() - argument_count;
  const size_t first_angle = first_argument + statement.modifiers.size();
  const size_t first_operand = first_angle + gate.argument_count;
  boost::container::small_vector<LinearExpression, 4> angle_storage;
  for (size_t index = first_angle; index < first_operand; ++index) {
    angle_storage.push_back(get_gate_argument(stack_[index], "an angle"));
  }
  const std::span angles(angle_storage.data(), angle_storage.size());
  boost::container::small_vector<uint32_t, 4> qubit_storage(stack_.size() - first_operand);
  const std::span qubits(qubit_storage.data(), qubit_storage.size());
  const size_t application_count = count_applications(gate, get_last_values(qubits.size()));
  gates_->check_rotations(statement.modifiers.empty() ? application_count * gate.min_rotation_count : 0);
  values_.check_steps(application_count * gate.min_step_count);
  for (size_t application = 0; application < application_count; ++application) {
    if (application != 0) values_.add_steps(argument_count);
    for (size_t index = 0; index < qubits.size(); ++index) {
      const Value& operand = stack_[first_operand + index];
      qubits[index] = get_qubit(operand.is_array() ? (*operand.elements)[application] : operand);
    }
    qubits_->check_operands(gate.name, qubits);
    const GateCollector::Mark mark = gates_->get_mark();
    if (statement.modifiers.empty()) {
      apply_gate(gate, angles, qubits);
    } else {
      apply_modified_gate(statement, std::span(stack_).subspan(first_argument), angles, qubits);
    }
    gates_->group_gates(mark);
  }
}

// Controls commute with powers, so they are added last, when the gate is smallest.
void Interpreter::apply_modified_gate(const Statement& statement, std::span<const Value> modifier_arguments,
                                      std::span<const LinearExpression> angles, std::span<const uint32_t> qubits) {
  const Definition& gate = *statement.gate;
  std::vector<Control> controls;
  std::vector<LinearExpression> exponents;
  for (size_t index = 0; index < statement.modifiers.size(); ++index) {
    if (statement.modifiers[index] == Modifier::kPower) {
      exponents.push_back(get_gate_argument(modifier_arguments[index], "an exponent"));
      continue;
    }
    const int64_t count = values_.get_integer(modifier_arguments[index], "the number of controls");
    if (count < 1 || static_cast<uint64_t>(count) > qubits.size() - controls.size()) {
      throw QasmError(fmt::format("gate {} has {} operands, and cannot take {} further controls", quote_text(gate.name),
                                  qubits.size(), count));
    }
    for (const uint32_t qubit : qubits.subspan(controls.size(), static_cast<size_t>(count))) {
      qubits_->record_gate(gate.name, qubit);
      controls.push_back({qubit, statement.modifiers[index] == Modifier::kNegativeControl});
    }
  }
  if (gate.kind != Definition::Kind::kGlobalPhase) {
    check_argument_count(gate, "qubit", gate.qubit_count + controls.size(), qubits.size());
  }
  gates_->begin_block();
  apply_gate(gate, angles, qubits.subspan(controls.size()));
  GateBlock block = gates_->end_block();
  for (auto exponent = exponents.rbegin(); exponent != exponents.rend(); ++exponent) {
    const bool is_inversion = exponent->terms.empty() && exponent->constant == -1;
    if (!is_inversion)
      values_.add_steps(kStepsPerPowerRotation * std::min(block.count_rotations(), kMaxLogarithmRotationCount));
    raise_to_power(*exponent, context_->options, block);
    check_block_angles(gate, block);
    values_.add_steps(count_block_steps(block));
  }
  check_modified_rotation_count(
      std::ldexp(static_cast<double>(block.count_rotations() + 1), static_cast<int>(controls.size())));
  values_.check_steps(count_block_steps(block) << controls.size());
  add_controls(controls, block);
  gates_->check_rotations(block.count_rotations() * block.repeat_count);
  values_.add_steps(count_block_steps(block) * block.repeat_count);
  gates_->append_block(block);
}

void Interpreter::apply_gate(const Definition& gate, std::span<const LinearExpression> angles,
                             std::span<const uint32_t> qubits) {
  if (gate.kind == Definition::Kind::kOpaqueGate) {
    throw QasmError(fmt::format("opaque gate {} cannot be simulated", quote_text(gate.name)));
  }
  if (gate.kind != Definition::Kind::kGate) return apply_predefined_gate(gate, angles, qubits);
  for (const LinearExpression& angle : angles) {
    values_.add_copy_steps(angle);
    stack_.push_back({.type = Type::kFloat, .real = angle});
  }
  for (const uint32_t qubit : qubits) stack_.push_back({.type = Type::kQubit, .integer = qubit});
  call_definition(gate, angles.size() + qubits.size());
}

void Interpreter::apply_predefined_gate(const Definition& gate, std::span<const LinearExpression> angles,
                                        std::span<const uint32_t> qubits) {
  LinearExpression* phase = gates_->find_block_phase();
  for (size_t index = 0; index < angles.size(); ++index) {
    values_.add_copy_steps(angles[index]);
    check_angle(gate, angles[index].constant);
    for (const ParameterTerm& term : angles[index].terms) check_angle(gate, term.scale);
    if (phase != nullptr && index < gate.phase_scales.size() && gate.phase_scales[index] != 0) {
      *phase = *phase + angles[index] * gate.phase_scales[index];
    }
  }
  if (phase != nullptr) values_.add_copy_steps(*phase);
  const NamedGate* named_gate = gate.named_gate;
  if (named_gate == nullptr || named_gate->max_rotation_count == 0) return;
  for (const uint32_t qubit : qubits) qubits_->record_gate(gate.name, qubit);
  UnitaryGate unitary;
  boost::container::small_vector<LinearExpression, 4> angle_storage(angles.begin(), angles.end());
  const std::span gate_angles(angle_storage.data(), angle_storage.size());
  remove_phase_turns(*named_gate, gate_angles);
  named_gate->append_rotations(qubits, gate_angles, unitary, phase);
  gates_->append_gate(std::move(unitary), named_gate->max_rotation_count);
}

std::vector<uint32_t> Interpreter::list_qubits(const Value& operand) {
  if (!operand.is_array()) return {get_qubit(operand)};
  values_.add_steps(operand.elements->size());
  std::vector<uint32_t> qubits;
  for (const Value& element : *operand.elements) qubits.push_back(get_qubit(element));
  return qubits;
}

Value Interpreter::measure_qubits(const Value& operand) {
  if (gates_->find_block_phase() != nullptr) throw QasmError("a gate with modifiers cannot contain a measurement");
  if (!context_->allows_measurements) {
    throw QasmError(
        "further gates follow this program, or it is repeated; a mid-circuit measurement cannot be simulated");
  }
  const std::vector<uint32_t> qubits = list_qubits(operand);
  for (const uint32_t qubit : qubits) qubits_->record_measurement(qubit, line_);
  Value bit{.type = Type::kBit, .knowledge = Knowledge::kMeasured};
  if (!operand.is_array()) return bit;
  Value bits = values_.make_array(std::ssize(qubits));
  std::ranges::fill(*bits.elements, bit);
  return bits;
}

void Interpreter::reset_qubits(const Value& operand) {
  if (gates_->find_block_phase() != nullptr) throw QasmError("a gate with modifiers cannot contain \"reset\"");
  for (const uint32_t qubit : list_qubits(operand)) qubits_->record_reset(qubit);
}

}  // namespace paulimesh::qasm
