#include "circuit/qasm/statement_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <unordered_map>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"

namespace paulimesh::qasm {
namespace {

// Removes the next run of letters from `text`, with all that precedes it, and returns it in lowercase.
std::string take_word(std::string_view& text) {
  const auto is_letter = [](char character) {
    return convert_to_lowercase(character) >= 'a' && convert_to_lowercase(character) <= 'z';
  };
  const auto* start = std::ranges::find_if(text, is_letter);
  const auto* end = std::find_if_not(start, text.end(), is_letter);
  text = {end, text.end()};
  return normalize_keyword({start, end});
}

// The specification asks to ignore unknown pragmas and annotations. Those that change the state are Braket's, apart
// from "result" and "verbatim", and any whose leading words, such as "pragma simulator noise model", name an operation.
bool changes_state(std::string_view directive) {
  constexpr int kLeadingWordCount = 4;
  for (int index = 0; index < kLeadingWordCount; ++index) {
    const std::string word = take_word(directive);
    if (word == "noise" || word == "kraus" || word == "unitary") return true;
    if (word != "braket" || index > 1) continue;
    const std::string kind = take_word(directive);
    return kind != "result" && kind != "verbatim";
  }
  return false;
}

}  // namespace

StatementParser::StatementParser(std::string_view text, Version version, const ParseOptions& options)
    : options_(options),
      lexer_(text, version),
      symbols_(version),
      expressions_(lexer_, symbols_, !lexer_.is_version_3() && !options.precedes_version_5()) {}

std::optional<Statement> StatementParser::parse_global_statement() {
  if (!std::exchange(has_parsed_header_, true)) parse_header();
  if (lexer_.get_token().kind == TokenKind::kEnd) return std::nullopt;
  const NestingGuard guard(block_depth_, kMaxQasmDepth, "a block");  // Level 0.
  Statement statement = parse_statement();
  if (is_braket_program_ && has_modified_u_gate_) {
    throw QasmError(
        "the program has Braket's gates or pragmas and a modifier on U, whose global phase differs between Braket and "
        "OpenQASM 3; write u for Braket's U");
  }
  return statement;
}

void StatementParser::parse_header() {
  constexpr auto kVersions = std::to_array<std::string_view>({"2", "2.0", "3", "3.0", "3.1"});
  lexer_.begin_statement();
  if (!lexer_.accept_token("OPENQASM")) return;
  if (std::ranges::count(kVersions, lexer_.get_token().text) == 0) lexer_.throw_unexpected("version 2.0, 3.0 or 3.1");
  lexer_.take_token();
  lexer_.expect_token(";");
}

StatementParser::ParseMethod StatementParser::find_parse_method() const {
  using Parser = StatementParser;
  using MethodMap = std::unordered_map<std::string_view, ParseMethod>;
  static const MethodMap kVersion2Methods = {{"include", &Parser::parse_include},
                                             {"qreg", &Parser::parse_qubit_declaration},
                                             {"creg", &Parser::parse_creg_declaration},
                                             {"gate", &Parser::parse_gate_definition},
                                             {"opaque", &Parser::parse_gate_definition},
                                             {"measure", &Parser::parse_measurement},
                                             {"barrier", &Parser::parse_idle_statement},
                                             {"reset", &Parser::parse_reset},
                                             {"if", &Parser::parse_if}};
  static const MethodMap kVersion3Methods = [] {
    MethodMap methods = {{"qubit", &Parser::parse_qubit_declaration},
                         {"const", &Parser::parse_classical_declaration},
                         {"input", &Parser::parse_classical_declaration},
                         {"output", &Parser::parse_classical_declaration},
                         {"let", &Parser::parse_alias},
                         {"def", &Parser::parse_subroutine_definition},
                         {"delay", &Parser::parse_idle_statement},
                         {"nop", &Parser::parse_idle_statement},
                         {"{", &Parser::parse_block},
                         {"switch", &Parser::parse_switch},
                         {"while", &Parser::parse_while},
                         {"for", &Parser::parse_for},
                         {"box", &Parser::parse_box}};
    for (const auto* keyword : {"break", "continue", "return", "end"}) methods[keyword] = &Parser::parse_jump;
    for (const auto* keyword : {"extern", "defcalgrammar", "defcal", "cal"}) {
      methods[keyword] = &Parser::parse_unsupported_statement;
    }
    methods.insert(kVersion2Methods.begin(), kVersion2Methods.end());
    return methods;
  }();
  const MethodMap& methods = lexer_.is_version_3() ? kVersion3Methods : kVersion2Methods;
  if (const auto entry = methods.find(lexer_.get_token().text); entry != methods.end()) {
    // A program may define a gate "nop", which version 3.0 does not reserve.
    return lexer_.is_at("nop") && symbols_.has_definition("nop") ? nullptr : entry->second;
  }
  return expressions_.is_at_type() ? &Parser::parse_classical_declaration : nullptr;
}

// Pragmas and annotations extend to the end of their line.
void StatementParser::skip_directives() {
  while (lexer_.is_at("@") || lexer_.is_at("#") || lexer_.is_at("pragma")) {
    const size_t line = lexer_.begin_statement();
    const std::string_view directive = lexer_.take_line();
    if (options_.is_older_job()) continue;
    if (directive.starts_with('#') && !normalize_keyword(directive).starts_with("#pragma")) {
      throw QasmError(fmt::format("expected #pragma, got {}; a comment starts with //", quote_text(directive)), line);
    }
    is_braket_program_ |= normalize_keyword(directive).starts_with("#pragmabraket");
    if (changes_state(directive)) {
      throw QasmError(
          fmt::format("the pragma or annotation {} changes the state, and is not supported; write a unitary as gates, "
                      "and put noise entries between the \"qasm_source\" entries of the job's \"circuit.gates\"",
                      quote_text(directive)),
          line);
    }
  }
}

Statement StatementParser::parse_statement() {
  if (lexer_.is_version_3()) skip_directives();
  Statement statement{.line = lexer_.begin_statement()};
  if (lexer_.accept_token(";") || lexer_.get_token().kind == TokenKind::kEnd) return statement;
  if (const ParseMethod method = find_parse_method()) {
    (this->*method)(statement);
    return statement;
  }
  if (lexer_.get_token().kind != TokenKind::kIdentifier) lexer_.throw_unexpected("a statement");
  const std::string_view next_text = lexer_.is_version_3() ? lexer_.peek_next_token().text : "";
  const std::string_view name = lexer_.get_token().text;
  if (next_text.ends_with('=') || (next_text == "[" && symbols_.find_variable(name, NameKind::kValue))) {
    parse_assignment(statement);
  } else if (symbols_.find_subroutine(name) != nullptr) {
    statement.kind = StatementKind::kEvaluate;
    expressions_.parse_expression(statement.code);
    lexer_.expect_token(";");
  } else {
    parse_gate_call(statement);
  }
  return statement;
}

void StatementParser::check_global_scope(std::string_view keyword) const {
  if (!symbols_.is_global_scope()) throw QasmError(fmt::format("\"{}\" is only allowed outside of blocks", keyword));
}

void StatementParser::parse_include(Statement& /*statement*/) {
  check_global_scope(lexer_.take_token().text);
  if (lexer_.get_token().kind != TokenKind::kString) lexer_.throw_unexpected("a file name in double quotes");
  const std::string_view text = lexer_.take_token().text;
  const std::string_view path = text.substr(1, text.size() - 2);
  if (!lexer_.is_version_3() && (path == "hqslib1.inc" || path == "hqslib1_dev.inc")) {
    symbols_.include_quantinuum_gates();
  } else if (path != "qelib1.inc" && path != "stdgates.inc") {
    throw QasmError(fmt::format(R"(cannot include {}, only "qelib1.inc", "stdgates.inc" and, in OpenQASM 2, )"
                                R"("hqslib1.inc"; copy its definitions into this file)",
                                quote_text(path)));
  }
  lexer_.expect_token(";");
}

uint32_t StatementParser::parse_operands(Code& code) {
  uint32_t count = 0;
  while (!lexer_.is_at(";")) {
    expressions_.parse_operand(code);
    ++count;
    if (!lexer_.accept_token(",")) break;
  }
  lexer_.expect_token(";");
  return count;
}

void StatementParser::parse_modifiers(Statement& statement) {
  while (lexer_.is_version_3()) {
    if (lexer_.accept_token("inv")) {
      statement.modifiers.push_back(Modifier::kPower);
      statement.code.push_back(make_integer_instruction(-1));
    } else if (lexer_.accept_token("pow")) {
      statement.modifiers.push_back(Modifier::kPower);
      parse_parenthesized_expression(statement.code);
    } else if (lexer_.is_at("ctrl") || lexer_.is_at("negctrl")) {
      statement.modifiers.push_back(lexer_.take_token().text == "ctrl" ? Modifier::kControl
                                                                       : Modifier::kNegativeControl);
      if (lexer_.is_at("(")) {
        parse_parenthesized_expression(statement.code);
      } else {
        statement.code.push_back(make_integer_instruction(1));
      }
    } else {
      return;
    }
    lexer_.expect_token("@");
  }
}

void StatementParser::parse_gate_call(Statement& statement) {
  constexpr size_t kUsualInstructionCount = 8;
  statement.kind = StatementKind::kGateCall;
  statement.code.reserve(kUsualInstructionCount);
  parse_modifiers(statement);
  const Definition& gate = symbols_.get_gate(lexer_.take_identifier());
  statement.gate = &gate;
  is_braket_program_ |= gate.is_braket_gate;
  has_modified_u_gate_ |= !statement.modifiers.empty() && gate.named_gate != nullptr && gate.name == "U";
  const uint32_t angle_count = lexer_.accept_token("(") ? expressions_.parse_expression_list(")", statement.code) : 0;
  if (lexer_.is_version_3() && lexer_.is_at("[")) {
    Code duration;
    expressions_.parse_designator(duration);
  }
  const uint32_t operand_count = parse_operands(statement.code);
  check_argument_count(gate, "angle", gate.argument_count, angle_count);
  // The number of controls is an expression, so the interpreter checks the operands of a modified gate.
  if (statement.modifiers.empty() && gate.kind != Definition::Kind::kGlobalPhase) {
    check_argument_count(gate, "qubit", gate.qubit_count, operand_count);
  }
}

void StatementParser::parse_idle_statement(Statement& statement) {
  statement.kind = StatementKind::kIdle;
  if (lexer_.take_token().text == "delay") {
    Code duration;
    expressions_.parse_designator(duration);
  }
  parse_operands(statement.code);
}

void StatementParser::parse_measurement(Statement& statement) {
  lexer_.take_token();
  Code measurement;
  expressions_.parse_operand(measurement);
  measurement.push_back({.opcode = Opcode::kMeasure, .integer = 0});
  statement.kind = StatementKind::kEvaluate;
  if (lexer_.accept_token("->")) {
    statement.kind = StatementKind::kAssign;
    statement.target = expressions_.parse_assignment_target(statement.code, statement.subscripts);
  }
  statement.code.insert(statement.code.end(), measurement.begin(), measurement.end());
  lexer_.expect_token(";");
}

void StatementParser::parse_reset(Statement& statement) {
  lexer_.take_token();
  statement.kind = StatementKind::kReset;
  expressions_.parse_operand(statement.code);
  lexer_.expect_token(";");
}

// The arguments of the target's subscripts are the last values on the stack.
void StatementParser::append_target_load(Statement& statement) {
  const auto count_arguments = [](const Instruction& subscript) { return subscript.opcode == Opcode::kSlice ? 3 : 1; };
  int64_t distance = 0;
  for (const Instruction& subscript : statement.subscripts) distance += count_arguments(subscript);
  statement.code.push_back(
      {.opcode = statement.target.is_local ? Opcode::kLocal : Opcode::kGlobal, .integer = statement.target.slot});
  for (const Instruction& subscript : statement.subscripts) {
    for (int index = 0; index < count_arguments(subscript); ++index) {
      statement.code.push_back({.opcode = Opcode::kCopy, .integer = distance});
    }
    distance -= count_arguments(subscript);
    statement.code.push_back(subscript);
  }
}

void StatementParser::parse_assignment(Statement& statement) {
  statement.kind = StatementKind::kAssign;
  const Lexer start = lexer_;
  statement.target = expressions_.parse_assignment_target(statement.code, statement.subscripts);
  const std::optional<Operator> operation = expressions_.find_assignment_operator();
  if (operation) {                        // The target is also the left operand.
    if (options_.precedes_version_7()) {  // Such a stored job has evaluated the subscripts twice.
      lexer_ = start;
      expressions_.parse_operand(statement.code);
    } else {
      append_target_load(statement);
    }
    lexer_.take_token();
  } else {
    lexer_.expect_token("=");
  }
  expressions_.parse_expression(statement.code);
  if (operation) statement.code.push_back({.opcode = Opcode::kOperator, .operation = *operation, .integer = 0});
  lexer_.expect_token(";");
}

void StatementParser::parse_unsupported_statement(Statement& /*statement*/) {
  throw QasmError(fmt::format("\"{}\" cannot be simulated: external functions and pulse calibrations have no gates",
                              lexer_.get_token().text));
}

}  // namespace paulimesh::qasm
