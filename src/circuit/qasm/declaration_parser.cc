#include <fmt/format.h>

#include <algorithm>
#include <numbers>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"
#include "circuit/qasm/statement_parser.h"

namespace paulimesh::qasm {
namespace {

// Qiskit writes an idle period as the opaque gate "delay", and each further duration as "delay_" and a number.
bool is_delay_name(std::string_view name) {
  constexpr std::string_view kPrefix = "delay_";
  return name == "delay" || (name.starts_with(kPrefix) && name.size() > kPrefix.size() &&
                             name.find_first_not_of("0123456789", kPrefix.size()) == std::string_view::npos);
}

bool is_literal(const Instruction& instruction, double value) {
  if (instruction.opcode == Opcode::kInteger) return static_cast<double>(instruction.integer) == value;
  return instruction.opcode == Opcode::kFloat && instruction.real == value;
}

bool is_argument(const Instruction& instruction, int64_t slot) {
  return instruction.opcode == Opcode::kLocal && instruction.integer == slot;
}

// stdgates.inc and Qiskit both define the CNOT gate as "ctrl @ U(pi, 0, pi)", although U has the global phase i there.
bool is_standard_cnot_definition(const Definition& gate, const ParseOptions& options) {
  if ((gate.name != "cx" && gate.name != "CX") || gate.qubit_count != 2 || gate.body.size() != 1) return false;
  const Statement& call = gate.body[0];
  // The releases up to arithmetic 2 ignored the arguments.
  if (options.is_older_job())
    return call.gate != nullptr && call.gate->name == "U" && call.modifiers == std::vector{Modifier::kControl};
  if (gate.argument_count != 0 || call.gate == nullptr || call.gate->name != "U" || call.gate->named_gate == nullptr) {
    return false;
  }
  const Code& code = call.code;
  return call.modifiers == std::vector{Modifier::kControl} && code.size() == 6 && is_literal(code[0], 1) &&
         is_literal(code[1], std::numbers::pi) && is_literal(code[2], 0) && is_literal(code[3], std::numbers::pi) &&
         is_argument(code[4], 0) && is_argument(code[5], 1);
}

// Sums the cost of the calls that the gate makes unconditionally.
void compute_cost_bounds(Definition& gate) {
  for (const Statement& statement : gate.body) {
    if (statement.kind != StatementKind::kGateCall && statement.kind != StatementKind::kIdle) break;
    if (statement.gate == nullptr) continue;
    const Definition& callee = *statement.gate;
    gate.depth = std::max(gate.depth, callee.depth + 1);
    gate.min_step_count =
        std::min(gate.min_step_count + callee.min_step_count + statement.code.size(), kMaxQasmExpansionStepCount + 1);
    if (statement.modifiers.empty()) {
      gate.min_rotation_count = std::min(gate.min_rotation_count + callee.min_rotation_count, kMaxOperationCount + 1);
    }
  }
  if (gate.depth > kMaxQasmDepth) {
    throw QasmError(
        fmt::format("gate {} exceeds the limit of {} nested definitions", quote_text(gate.name), kMaxQasmDepth));
  }
}

}  // namespace

bool StatementParser::parse_register(Statement& statement) {
  const bool size_precedes_name = lexer_.take_token().text == "qubit";
  if (!size_precedes_name) statement.name = lexer_.take_identifier();
  const bool has_size = lexer_.is_at("[") || !lexer_.is_version_3();
  if (has_size) expressions_.parse_designator(statement.code);
  if (size_precedes_name) statement.name = lexer_.take_identifier();
  return has_size;
}

void StatementParser::parse_qubit_declaration(Statement& statement) {
  check_global_scope(lexer_.get_token().text);
  statement.kind = StatementKind::kDeclareQubits;
  parse_register(statement);
  lexer_.expect_token(";");
  statement.target = symbols_.declare_variable(statement.name, NameKind::kOperand);
}

void StatementParser::parse_creg_declaration(Statement& statement) {
  statement.kind = StatementKind::kDeclare;
  const bool has_size = parse_register(statement);
  statement.code.push_back({.opcode = Opcode::kPrototype, .type = Type::kBit, .integer = has_size ? 1 : 0});
  lexer_.expect_token(";");
  statement.target = symbols_.declare_variable(statement.name, NameKind::kOperand);
}

void StatementParser::parse_classical_declaration(Statement& statement) {
  const bool is_input = lexer_.is_at("input");
  if (is_input) check_global_scope("input");
  const bool is_constant = lexer_.is_at("const");
  if (!expressions_.is_at_type()) lexer_.take_token();
  statement.kind = is_input ? StatementKind::kDeclareInput : StatementKind::kDeclare;
  expressions_.parse_type(statement.code);
  statement.name = lexer_.take_identifier();
  if (is_constant || (!is_input && lexer_.is_at("="))) {
    lexer_.expect_token("=");
    expressions_.parse_expression(statement.code);
    statement.code.push_back({.opcode = Opcode::kConvert, .integer = 0});
  }
  lexer_.expect_token(";");
  statement.target = symbols_.declare_variable(statement.name, NameKind::kValue, is_constant || is_input);
}

void StatementParser::parse_alias(Statement& statement) {
  lexer_.take_token();
  statement.kind = StatementKind::kAlias;
  statement.name = lexer_.take_identifier();
  lexer_.expect_token("=");
  expressions_.parse_expression(statement.code);
  lexer_.expect_token(";");
  statement.target = symbols_.declare_variable(statement.name, NameKind::kOperand);
}

void StatementParser::parse_gate_definition(Statement& /*statement*/) {
  const std::string_view keyword = lexer_.take_token().text;
  check_global_scope(keyword);
  Definition gate{.name = lexer_.take_identifier()};
  symbols_.enter_definition();
  const auto declare_arguments = [&](NameKind kind) {
    uint32_t count = 0;
    while (lexer_.get_token().kind == TokenKind::kIdentifier) {
      symbols_.declare_variable(lexer_.take_identifier(), kind, true);
      ++count;
      if (!lexer_.accept_token(",")) break;
    }
    return count;
  };
  if (lexer_.accept_token("(")) {
    gate.argument_count = declare_arguments(NameKind::kValue);
    lexer_.expect_token(")");
  }
  gate.qubit_count = declare_arguments(NameKind::kOperand);
  if (keyword == "opaque") {
    lexer_.expect_token(";");
    const Definition* native_gate = find_quantinuum_gate(gate.name);
    if (native_gate != nullptr && native_gate->argument_count == gate.argument_count &&
        native_gate->qubit_count == gate.qubit_count) {
      gate = *native_gate;
    } else if (!is_delay_name(gate.name)) {
      gate.kind = Definition::Kind::kOpaqueGate;
    }
  } else {
    Statement block;
    parse_block(block);
    gate.body = std::move(block.body);
  }
  gate.slot_count = symbols_.leave_definition();
  compute_cost_bounds(gate);
  if (is_standard_cnot_definition(gate, options_)) {
    gate.kind = Definition::Kind::kNamedGate;
    gate.named_gate = find_named_gate("cx");
  }
  symbols_.add_definition(std::move(gate));
}

void StatementParser::parse_subroutine_definition(Statement& /*statement*/) {
  check_global_scope(lexer_.take_token().text);
  // It is defined before its body, which may call it.
  Definition& subroutine =
      symbols_.add_definition({.kind = Definition::Kind::kSubroutine, .name = lexer_.take_identifier()});
  symbols_.enter_definition();
  lexer_.expect_token("(");
  while (!lexer_.is_at(")")) {
    parse_subroutine_argument(subroutine.body);
    ++subroutine.argument_count;
    if (!lexer_.accept_token(",")) break;
  }
  lexer_.expect_token(")");
  return_prototype_.emplace();
  if (lexer_.accept_token("->")) expressions_.parse_type(*return_prototype_);
  parse_block(subroutine.body.emplace_back());
  return_prototype_.reset();
  subroutine.slot_count = symbols_.leave_definition();
}

// An array is passed by reference. Any other argument gets a statement that converts it to its type.
void StatementParser::parse_subroutine_argument(std::vector<Statement>& body) {
  Statement conversion{.kind = StatementKind::kDeclare, .line = lexer_.get_token().line};
  const bool is_readonly = lexer_.accept_token("readonly");
  const bool is_mutable = !is_readonly && lexer_.accept_token("mutable");
  if (lexer_.is_at("qubit") || lexer_.is_at("qreg") || lexer_.is_at("creg")) {
    const Type type = lexer_.is_at("creg") ? Type::kBit : Type::kQubit;
    const bool has_size = parse_register(conversion);
    conversion.code.push_back({.opcode = Opcode::kPrototype, .type = type, .integer = has_size ? 1 : 0});
  } else {
    expressions_.parse_type(conversion.code);
    conversion.name = lexer_.take_identifier();
  }
  conversion.target = symbols_.declare_variable(conversion.name, NameKind::kValue, is_readonly);
  conversion.code.push_back(make_load_instruction(conversion.target));
  conversion.code.push_back({.opcode = Opcode::kConvert, .integer = 0});
  if (is_mutable) {
    conversion.kind = StatementKind::kCheckMutable;
    conversion.code = {make_load_instruction(conversion.target)};
  }
  if (!is_readonly) body.push_back(std::move(conversion));
}

}  // namespace paulimesh::qasm
