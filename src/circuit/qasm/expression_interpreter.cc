#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/qasm/interpreter.h"

namespace paulimesh::qasm {
namespace {

// Aliases could otherwise nest array literals without bound.
void check_array_depth(const Value& value, uint32_t depth, ValueContext& context) {
  if (!value.is_array()) return;
  if (depth > kMaxQasmArrayDimensionCount + 1) {  // An element may be a register of bits.
    throw QasmError(fmt::format("an array exceeds the limit of {} dimensions", kMaxQasmArrayDimensionCount));
  }
  context.add_steps(value.elements->size());
  for (const Value& element : *value.elements) check_array_depth(element, depth + 1, context);
}

// Returns the qubit if the first three instructions of `code` are an operand such as q[3], and otherwise null.
const Value* find_register_element(std::span<const Instruction> code, std::span<const Value> globals) {
  if (code.size() < 3 || code[0].opcode != Opcode::kGlobal || code[1].opcode != Opcode::kInteger ||
      code[1].type != Type::kInt || code[2].opcode != Opcode::kIndex || code[2].integer != 0)
    return nullptr;
  const Value& array = globals[code[0].integer];
  const auto index = static_cast<size_t>(code[1].integer);
  if (!array.is_array() || index >= array.elements->size()) return nullptr;
  return (*array.elements)[index].type == Type::kQubit ? &(*array.elements)[index] : nullptr;
}

}  // namespace

std::span<Value> Interpreter::evaluate_code(const Code& code) {
  values_.add_steps(code.size());
  const size_t stack_size = stack_.size();
  for (size_t index = 0; index < code.size(); ++index) {
    const Instruction& instruction = code[index];
    if (const Value* qubit = find_register_element(std::span(code).subspan(index), globals_)) {
      Value& operand = stack_.emplace_back();
      operand.type = Type::kQubit;
      operand.integer = qubit->integer;
      index += 2;
      continue;
    }
    if (instruction.opcode != Opcode::kShortCircuit) {
      execute_instruction(instruction);
      continue;
    }
    Value& left = stack_.back();
    left = values_.pack_bits(left);
    const bool deciding_value = instruction.operation == Operator::kLogicalOr;
    if (left.knowledge == Knowledge::kKnown && values_.get_condition(left) == deciding_value) {
      left = {.type = Type::kBool, .integer = deciding_value ? 1 : 0};
      index += static_cast<size_t>(instruction.integer);
    }
  }
  return std::span(stack_).subspan(stack_size);
}

void Interpreter::replace_last_values(size_t count, Value value) {
  stack_.resize(stack_.size() - count);
  stack_.push_back(std::move(value));
}

void Interpreter::execute_instruction(const Instruction& instruction) {
  switch (instruction.opcode) {
    case Opcode::kInteger:
      if (instruction.type == Type::kUint) return stack_.push_back(wrap_integer(instruction.integer, Type::kUint, 0));
      return stack_.push_back({.type = instruction.type, .integer = instruction.integer});
    case Opcode::kFloat:
      return stack_.push_back({.type = Type::kFloat, .real = instruction.real});
    case Opcode::kNanoseconds:
    case Opcode::kSamples:
      return stack_.push_back({.type = Type::kDuration,
                               .counts_samples = instruction.opcode == Opcode::kSamples,
                               .real = instruction.real});
    case Opcode::kGlobal:
    case Opcode::kLocal:
    case Opcode::kCopy: {
      Value value =
          instruction.opcode == Opcode::kCopy
              ? get_last_values(static_cast<size_t>(instruction.integer) + 1)[0]
              : get_variable({static_cast<uint32_t>(instruction.integer), instruction.opcode == Opcode::kLocal});
      values_.add_copy_steps(value.real);
      return stack_.push_back(std::move(value));
    }
    case Opcode::kPhysicalQubit:
      return stack_.push_back({.type = Type::kQubit, .integer = instruction.integer});
    case Opcode::kOperator:
      if (instruction.operation < Operator::kAdd) {
        return replace_last_values(1, operators_.apply_unary_operator(instruction.operation, stack_.back()));
      }
      return replace_last_values(
          2, operators_.apply_binary_operator(instruction.operation, get_last_values(2)[0], stack_.back()));
    case Opcode::kIndex:
    case Opcode::kSlice: {
      const auto operands = get_last_values(instruction.opcode == Opcode::kIndex ? 2 : 4);
      return replace_last_values(operands.size(),
                                 values_.apply_subscript(operands[0], operands.subspan(1), instruction.integer));
    }
    case Opcode::kMakeArray: {
      const auto elements = get_last_values(static_cast<size_t>(instruction.integer));
      Value array = values_.make_array(instruction.integer);
      std::ranges::copy(elements, array.elements->begin());
      check_array_depth(array, 1, values_);
      return replace_last_values(elements.size(), std::move(array));
    }
    case Opcode::kPrototype:
      if (instruction.integer == 0) return stack_.push_back(values_.make_prototype(instruction.type, std::nullopt));
      return replace_last_values(
          1, values_.make_prototype(instruction.type, values_.get_integer(stack_.back(), "a size")));
    case Opcode::kArrayPrototype: {
      const auto operands = get_last_values(static_cast<size_t>(instruction.integer) + 1);
      return replace_last_values(operands.size(), values_.make_array_prototype(operands[0], operands.subspan(1)));
    }
    case Opcode::kConvert:
      return replace_last_values(2, values_.convert_value(get_last_values(2)[0], stack_.back()));
    case Opcode::kCall:
      call_definition(*instruction.subroutine, instruction.subroutine->argument_count);
      return stack_.push_back(std::exchange(return_value_, {}));
    case Opcode::kMeasure:
      return replace_last_values(1, measure_qubits(stack_.back()));
    case Opcode::kShortCircuit:
      return;
  }
}

}  // namespace paulimesh::qasm
