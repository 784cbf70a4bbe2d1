#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "circuit/qasm/gate_collector.h"
#include "circuit/qasm/operators.h"
#include "circuit/qasm/qasm_reader.h"
#include "circuit/qasm/qubit_table.h"
#include "circuit/qasm/syntax.h"
#include "circuit/qasm/value.h"

namespace paulimesh::qasm {

// Executes the classical part of a program, and passes its gates to a collector. Methods throw QasmError.
class Interpreter {
 public:
  // `step_count` is increased by the work done.
  Interpreter(const QasmContext& context, uint64_t& step_count, QubitTable& qubits, GateCollector& gates);

  // After an "end" statement, only declarations of qubits and inputs have an effect.
  void execute_global_statement(const Statement& statement, uint32_t global_slot_count);
  // The line of the current statement outside of all definitions.
  [[nodiscard]] size_t get_line() const { return line_; }

 private:
  enum class Flow : uint8_t { kNext, kBreak, kContinue, kReturn };
  struct EndOfProgram {};

  // Statements (interpreter.cc).
  Flow execute_statement(const Statement& statement);
  Flow execute_statements(std::span<const Statement> statements);
  // `arguments` are the values of the statement's code. They are invalid once other code has run.
  Flow execute_with_arguments(const Statement& statement, std::span<Value> arguments);
  Flow execute_switch(const Statement& statement, int64_t value);
  Flow execute_while(const Statement& statement);
  Flow execute_for(const Statement& statement, std::span<Value> arguments);
  void declare_qubits(const Statement& statement, std::span<const Value> arguments);
  void declare_alias(const Statement& statement, Value value);
  Value read_input(const std::string& name, const Value& prototype);
  // `arguments` are those of `subscripts`, and `dimension` counts the ranges and sets that have selected `target`.
  void assign_value(Value& target, std::span<const Instruction> subscripts, std::span<const Value> arguments,
                    const Value& value, int64_t dimension = 0);
  void overwrite_value(Value& target, Value value);
  Value& get_variable(const Variable& variable);
  // The arguments are the last values of the stack, and are removed.
  void call_definition(const Definition& definition, size_t argument_count);

  // Expressions (expression_interpreter.cc). Returns the values that `code` has pushed.
  std::span<Value> evaluate_code(const Code& code);
  void execute_instruction(const Instruction& instruction);
  std::span<const Value> get_last_values(size_t count) { return std::span(stack_).last(count); }
  void replace_last_values(size_t count, Value value);

  // Quantum operations (gate_interpreter.cc).
  void execute_gate_call(const Statement& statement, size_t argument_count);
  LinearExpression get_gate_argument(const Value& value, std::string_view role);
  void apply_modified_gate(const Statement& statement, std::span<const Value> modifier_arguments,
                           std::span<const LinearExpression> angles, std::span<const uint32_t> qubits);
  void apply_gate(const Definition& gate, std::span<const LinearExpression> angles, std::span<const uint32_t> qubits);
  void apply_predefined_gate(const Definition& gate, std::span<const LinearExpression> angles,
                             std::span<const uint32_t> qubits);
  std::vector<uint32_t> list_qubits(const Value& operand);
  Value measure_qubits(const Value& operand);
  void reset_qubits(const Value& operand);

  const QasmContext* context_;
  QubitTable* qubits_;
  GateCollector* gates_;
  ValueContext values_;
  OperatorEvaluator operators_;
  std::vector<Value> globals_;
  std::vector<Value> stack_;  // The local variables of each call, followed by its temporary values.
  size_t frame_start_ = 0;
  Value return_value_;
  uint32_t call_depth_ = 0;
  uint32_t statement_depth_ = 0;
  size_t line_ = 1;
  bool has_ended_ = false;
  bool has_bit_alias_ = false;
};

}  // namespace paulimesh::qasm
