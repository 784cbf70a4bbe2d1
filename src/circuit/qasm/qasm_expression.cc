#include "circuit/qasm/qasm_expression.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace paulimesh {
namespace {

using Opcode = QasmInstruction::Opcode;

struct Function {
  std::string_view name;
  double (*evaluate)(double);
};

constexpr auto kFunctions = std::to_array<Function>({
    {"sin", [](double value) { return std::sin(value); }},
    {"cos", [](double value) { return std::cos(value); }},
    {"tan", [](double value) { return std::tan(value); }},
    {"asin", [](double value) { return std::asin(value); }},
    {"acos", [](double value) { return std::acos(value); }},
    {"atan", [](double value) { return std::atan(value); }},
    {"exp", [](double value) { return std::exp(value); }},
    {"ln", [](double value) { return std::log(value); }},
    {"sqrt", [](double value) { return std::sqrt(value); }},
});

double apply_binary_operator(Opcode opcode, double left, double right) {
  switch (opcode) {
    case Opcode::kAdd:
      return left + right;
    case Opcode::kSubtract:
      return left - right;
    case Opcode::kMultiply:
      return left * right;
    case Opcode::kDivide:
      return left / right;
    default:
      return std::pow(left, right);
  }
}

}  // namespace

std::optional<uint32_t> find_qasm_function(std::string_view name) {
  const auto* function = std::ranges::find(kFunctions, name, &Function::name);
  if (function == kFunctions.end()) return std::nullopt;
  return static_cast<uint32_t>(function - kFunctions.begin());
}

size_t count_qasm_expressions(std::span<const QasmInstruction> instructions) {
  size_t count = 0;
  for (const QasmInstruction& instruction : instructions) {
    if (instruction.opcode <= Opcode::kArgument) ++count;
    if (instruction.opcode >= Opcode::kAdd) --count;
  }
  return count;
}

void evaluate_qasm_expressions(std::span<const QasmInstruction> instructions, std::span<const double> arguments,
                               std::vector<double>& values) {
  values.clear();
  for (const QasmInstruction& instruction : instructions) {
    switch (instruction.opcode) {
      case Opcode::kConstant:
        values.push_back(instruction.constant);
        break;
      case Opcode::kArgument:
        values.push_back(arguments[instruction.index]);
        break;
      case Opcode::kFunction:
        values.back() = kFunctions[instruction.index].evaluate(values.back());
        break;
      case Opcode::kNegate:
        values.back() = -values.back();
        break;
      default:
        const double right = values.back();
        values.pop_back();
        values.back() = apply_binary_operator(instruction.opcode, values.back(), right);
    }
  }
}

}  // namespace paulimesh
