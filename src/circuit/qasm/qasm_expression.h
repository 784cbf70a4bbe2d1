#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace paulimesh {

// One operation of a stack machine that evaluates OpenQASM expressions.
struct QasmInstruction {
  // Ordered by operand count: 0, 1 and 2.
  enum class Opcode : uint8_t { kConstant, kArgument, kFunction, kNegate, kAdd, kSubtract, kMultiply, kDivide, kPower };

  Opcode opcode = Opcode::kConstant;
  uint32_t index = 0;  // Of the argument or function.
  double constant = 0;
};

// Returns the index of a function such as "sqrt".
std::optional<uint32_t> find_qasm_function(std::string_view name);

// Returns the number of expressions in a list in postfix order.
size_t count_qasm_expressions(std::span<const QasmInstruction> instructions);

// Evaluates a list of expressions in postfix order, and replaces `values` with their values.
void evaluate_qasm_expressions(std::span<const QasmInstruction> instructions, std::span<const double> arguments,
                               std::vector<double>& values);

}  // namespace paulimesh
