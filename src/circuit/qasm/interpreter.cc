#include "circuit/qasm/interpreter.h"

#include <fmt/format.h>

#include <exception>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"
#include "circuit/qasm/expression_parser.h"

namespace paulimesh::qasm {
namespace {

// Blocks and calls together. It bounds the use of the thread's stack.
constexpr uint32_t kMaxStatementDepth = 4 * kMaxQasmDepth;
constexpr size_t kNameBytesPerStep = 32;

}  // namespace

Interpreter::Interpreter(const QasmContext& context, uint64_t& step_count, QubitTable& qubits, GateCollector& gates)
    : context_(&context),
      qubits_(&qubits),
      gates_(&gates),
      values_(step_count, context.parameter_values, context.options.is_older_job()),
      operators_(values_) {
  if (context.angle_checker != nullptr && !context.options.precedes_version_7()) {
    values_.enable_input_conversions(*context.angle_checker);
  }
}

void Interpreter::execute_global_statement(const Statement& statement, uint32_t global_slot_count) {
  const bool is_declaration = statement.kind == StatementKind::kDeclareQubits || statement.target.is_constant;
  if (has_ended_ && !is_declaration) return;
  globals_.resize(global_slot_count);
  stack_.clear();
  frame_start_ = 0;
  try {
    execute_statement(statement);
  } catch (const EndOfProgram&) {
    has_ended_ = true;
  }
}

Interpreter::Flow Interpreter::execute_statement(const Statement& statement) {
  const NestingGuard guard(statement_depth_, kMaxStatementDepth, "a sequence of calls and blocks");
  if (call_depth_ == 0) line_ = statement.line;
  values_.add_steps(1);
  if (statement.kind == StatementKind::kWhile) return execute_while(statement);
  const size_t stack_size = stack_.size();
  const Flow flow = execute_with_arguments(statement, evaluate_code(statement.code));
  stack_.resize(stack_size);
  return flow;
}

Interpreter::Flow Interpreter::execute_statements(std::span<const Statement> statements) {
  for (const Statement& statement : statements) {
    if (const Flow flow = execute_statement(statement); flow != Flow::kNext) return flow;
  }
  return Flow::kNext;
}

Interpreter::Flow Interpreter::execute_with_arguments(const Statement& statement, std::span<Value> arguments) {
  switch (statement.kind) {
    case StatementKind::kGateCall:
      execute_gate_call(statement, arguments.size());
      break;
    case StatementKind::kIdle:
      for (const Value& operand : arguments)
        list_qubits(operand.is_array() && !operand.elements->empty() ? operand.elements->front() : operand);
      break;
    case StatementKind::kReset:
      reset_qubits(arguments[0]);
      break;
    case StatementKind::kDeclareQubits:
      declare_qubits(statement, arguments);
      break;
    case StatementKind::kDeclareInput:
      get_variable(statement.target) = read_input(std::string(statement.name), arguments[0]);
      break;
    case StatementKind::kDeclare:
      get_variable(statement.target) = std::move(arguments[0]);
      break;
    case StatementKind::kAlias:
      declare_alias(statement, std::move(arguments[0]));
      break;
    case StatementKind::kCheckMutable:
      // A slice is a copy, which only the argument and its value on the stack share.
      if (arguments[0].elements.use_count() <= 2)
        throw QasmError("a mutable argument must be an array, and no slice of one");
      break;
    case StatementKind::kAssign:
      assign_value(get_variable(statement.target), statement.subscripts, arguments, arguments.back());
      break;
    case StatementKind::kBlock:
      return execute_statements(statement.body);
    case StatementKind::kIf: {
      const size_t branch = values_.get_condition(arguments[0]) ? 0 : 1;
      return branch < statement.body.size() ? execute_statement(statement.body[branch]) : Flow::kNext;
    }
    case StatementKind::kSwitch:
      return execute_switch(statement, values_.get_integer(arguments[0], "a condition"));
    case StatementKind::kFor:
      return execute_for(statement, arguments);
    case StatementKind::kBreak:
      return Flow::kBreak;
    case StatementKind::kContinue:
      return Flow::kContinue;
    case StatementKind::kReturn:
      return_value_ = arguments.empty() ? Value() : std::move(arguments[0]);
      return Flow::kReturn;
    case StatementKind::kEnd:
      if (gates_->find_block_phase() != nullptr) throw QasmError("\"end\" cannot be part of a gate with modifiers");
      throw EndOfProgram();
    default:
      break;
  }
  return Flow::kNext;
}

Interpreter::Flow Interpreter::execute_switch(const Statement& statement, int64_t value) {
  for (const Statement& branch : statement.body) {
    bool is_selected = branch.code.empty();
    for (const Value& label : evaluate_code(branch.code)) is_selected |= values_.get_integer(label, "a case") == value;
    if (is_selected) return execute_statements(branch.body);
  }
  return Flow::kNext;
}

Interpreter::Flow Interpreter::execute_while(const Statement& statement) {
  while (true) {
    if (call_depth_ == 0) line_ = statement.line;
    const bool is_true = values_.get_condition(evaluate_code(statement.code)[0]);
    stack_.pop_back();
    const Flow flow = is_true ? execute_statement(statement.body[0]) : Flow::kBreak;
    if (flow == Flow::kBreak) return Flow::kNext;
    if (flow == Flow::kReturn) return flow;
  }
}

Interpreter::Flow Interpreter::execute_for(const Statement& statement, std::span<Value> arguments) {
  const Value prototype = std::move(arguments[0]);
  const bool is_range = arguments.size() > 2;
  const Range range = is_range ? values_.get_range(arguments.subspan(1), std::nullopt) : Range();
  const auto elements = is_range ? nullptr : arguments[1].elements;
  if (!is_range && elements == nullptr) {
    throw QasmError(fmt::format("a for loop needs a range, set or array, got {}", get_type_name(arguments[1].type)));
  }
  const uint64_t iteration_count = is_range ? range.get_size() : elements->size();
  for (uint64_t index = 0; index < iteration_count; ++index) {
    const Value element =
        is_range ? Value{.type = Type::kInt, .integer = range.get_element(index)} : (*elements)[index];
    if (!context_->options.precedes_version_5()) values_.add_copy_steps(element.real);
    get_variable(statement.target) =
        prototype.type == Type::kNone ? element : values_.convert_value(prototype, element);
    const Flow flow = execute_statement(statement.body[0]);
    if (flow == Flow::kBreak) break;
    if (flow == Flow::kReturn) return flow;
  }
  return Flow::kNext;
}

void Interpreter::declare_qubits(const Statement& statement, std::span<const Value> arguments) {
  const int64_t size = arguments.empty() ? 1 : values_.get_integer(arguments[0], "a size");
  int64_t qubit = qubits_->declare_register(statement.name, size);
  Value array = values_.make_array(size);
  for (Value& element : *array.elements) element = {.type = Type::kQubit, .integer = qubit++};
  get_variable(statement.target) = arguments.empty() ? array.elements->front() : array;
}

// An alias holds copies. That is exact for qubits, and for bits as long as none has a known value.
void Interpreter::declare_alias(const Statement& statement, Value value) {
  for (const Value& element : value.is_array() ? *value.elements : std::span<const Value>(&value, 1)) {
    if (element.type == Type::kQubit) continue;
    if (element.type != Type::kBit || element.knowledge == Knowledge::kKnown) {
      throw QasmError("an alias must consist of qubits, or of bits that only receive measurements");
    }
    has_bit_alias_ = true;
  }
  get_variable(statement.target) = std::move(value);
}

// Each element of an array is a parameter of its own, such as "theta[2]".
Value Interpreter::read_input(const std::string& name, const Value& prototype) {
  if (prototype.is_array()) {
    Value array = values_.make_array(std::ssize(*prototype.elements));
    values_.add_steps(array.elements->size() * (name.size() / kNameBytesPerStep));
    // A description of the program lists every element, although the first may already require a value.
    std::exception_ptr missing_value;
    for (size_t index = 0; index < array.elements->size(); ++index) {
      try {
        (*array.elements)[index] = read_input(fmt::format("{}[{}]", name, index), (*prototype.elements)[index]);
      } catch (const InputValueRequired&) {
        missing_value = std::current_exception();
      }
    }
    if (missing_value) std::rethrow_exception(missing_value);
    return array;
  }
  if (prototype.type == Type::kDuration) return prototype;
  const std::optional<uint32_t> parameter = context_->find_parameter ? context_->find_parameter(name) : std::nullopt;
  if (!parameter) throw QasmError(fmt::format("input {} has no value in the job's \"parameters\"", quote_text(name)));
  Value value{.type = Type::kFloat, .width = prototype.type == Type::kAngle ? prototype.width : 0};
  value.has_angle_width = !context_->options.precedes_version_5();
  value.real.terms.push_back({*parameter, 1});
  if (prototype.is_real()) return value;
  Value integer = values_.convert_value(prototype, value);
  const double number = values_.get_number(value.real);
  if (static_cast<double>(integer.integer) != number && !context_->options.is_older_job()) {
    throw QasmError(fmt::format("the type of input {} cannot represent its value {}", quote_text(name), number));
  }
  return integer;
}

void Interpreter::assign_value(Value& target, std::span<const Instruction> subscripts, std::span<const Value> arguments,
                               const Value& value, int64_t dimension) {
  if (subscripts.empty()) return overwrite_value(target, values_.convert_value(target, value));
  if (subscripts[0].integer != dimension) throw QasmError("only the last brackets of a target can contain a range");
  if (!target.is_array()) {
    Value bits = values_.unpack_bits(target);
    if (!bits.is_array()) throw QasmError(fmt::format("cannot assign to an element of {}", get_type_name(target.type)));
    assign_value(bits, subscripts, arguments, value, dimension);
    target = values_.convert_value(target, bits);
    return;
  }
  const auto subscript = arguments.first(subscripts[0].opcode == Opcode::kSlice ? 3 : 1);
  subscripts = subscripts.subspan(1);
  arguments = arguments.subspan(subscript.size());
  std::vector<Value>& elements = *target.elements;
  if (is_single_index(subscript)) {
    Value& element = elements[values_.get_index(subscript[0], elements.size())];
    return assign_value(element, subscripts, arguments, value, dimension);
  }
  // The conversion copies the value, which may share its rows with the target.
  const Value source =
      values_.convert_value(subscripts.empty() ? values_.apply_subscript(target, subscript) : value, value);
  const std::vector<size_t> indices = values_.select_indices(subscript, elements.size());
  if (!source.is_array() || source.elements->size() != indices.size()) {
    throw QasmError(fmt::format("expected an array of {} elements as the value of the assignment", indices.size()));
  }
  for (size_t index = 0; index < indices.size(); ++index) {
    assign_value(elements[indices[index]], subscripts, arguments, (*source.elements)[index], dimension + 1);
  }
}

// An array is changed element by element, because a subroutine's argument may share it.
void Interpreter::overwrite_value(Value& target, Value value) {
  if (target.type == Type::kQubit) throw QasmError("cannot assign to a qubit");
  if (has_bit_alias_ && value.type == Type::kBit && value.knowledge == Knowledge::kKnown) {
    throw QasmError("after an alias of bits, only measurements can be assigned to bits");
  }
  if (!target.is_array()) {
    target = std::move(value);
    return;
  }
  for (size_t index = 0; index < target.elements->size(); ++index) {
    overwrite_value((*target.elements)[index], std::move((*value.elements)[index]));
  }
}

Value& Interpreter::get_variable(const Variable& variable) {
  return variable.is_local ? stack_[frame_start_ + variable.slot] : globals_[variable.slot];
}

void Interpreter::call_definition(const Definition& definition, size_t argument_count) {
  const NestingGuard guard(call_depth_, kMaxQasmDepth, "a sequence of calls");
  values_.add_steps(definition.slot_count - argument_count);
  const size_t caller_frame_start = std::exchange(frame_start_, stack_.size() - argument_count);
  stack_.resize(frame_start_ + definition.slot_count);
  if (execute_statements(definition.body) != Flow::kReturn) return_value_ = {};
  stack_.resize(std::exchange(frame_start_, caller_frame_start));
}

}  // namespace paulimesh::qasm
