#include <fmt/format.h>

#include "circuit/model/input_limits.h"
#include "circuit/qasm/statement_parser.h"

namespace paulimesh::qasm {

void StatementParser::parse_block(Statement& statement) {
  const NestingGuard guard(block_depth_, kMaxQasmDepth, "a block");
  lexer_.expect_token("{");
  symbols_.enter_scope();
  while (!lexer_.is_at("}") && lexer_.get_token().kind != TokenKind::kEnd) statement.body.push_back(parse_statement());
  lexer_.expect_token("}");
  symbols_.leave_scope();
}

Statement StatementParser::parse_body() {
  if (lexer_.get_token().kind == TokenKind::kEnd) lexer_.throw_unexpected("a statement");
  if (lexer_.is_at("{")) return parse_statement();
  const NestingGuard guard(block_depth_, kMaxQasmDepth, "a block");
  symbols_.enter_scope();
  Statement body = parse_statement();
  symbols_.leave_scope();
  return body;
}

void StatementParser::parse_loop_body(Statement& statement) {
  ++loop_depth_;
  statement.body.push_back(parse_body());
  --loop_depth_;
}

void StatementParser::parse_parenthesized_expression(Code& code) {
  lexer_.expect_token("(");
  expressions_.parse_expression(code);
  lexer_.expect_token(")");
}

void StatementParser::parse_if(Statement& statement) {
  if (!lexer_.is_version_3()) throw QasmError("a condition (\"if\") cannot be simulated");
  lexer_.take_token();
  statement.kind = StatementKind::kIf;
  parse_parenthesized_expression(statement.code);
  statement.body.push_back(parse_body());
  if (lexer_.accept_token("else")) statement.body.push_back(parse_body());
}

void StatementParser::parse_switch(Statement& statement) {
  lexer_.take_token();
  statement.kind = StatementKind::kSwitch;
  parse_parenthesized_expression(statement.code);
  lexer_.expect_token("{");
  for (bool has_default = false; !has_default && !lexer_.is_at("}");) {
    Statement& branch = statement.body.emplace_back();
    branch.kind = StatementKind::kCase;
    branch.line = lexer_.begin_statement();
    has_default = lexer_.accept_token("default");
    if (!has_default) {
      lexer_.expect_token("case");
      do {
        expressions_.parse_expression(branch.code);
      } while (lexer_.accept_token(","));
    }
    parse_block(branch);
  }
  lexer_.expect_token("}");
}

void StatementParser::parse_while(Statement& statement) {
  lexer_.take_token();
  statement.kind = StatementKind::kWhile;
  parse_parenthesized_expression(statement.code);
  parse_loop_body(statement);
}

void StatementParser::parse_for(Statement& statement) {
  lexer_.take_token();
  statement.kind = StatementKind::kFor;
  if (expressions_.is_at_type()) {
    expressions_.parse_type(statement.code);
  } else {  // Drafts of the language, and Qiskit before 1.0, omit the type.
    statement.code.push_back(make_integer_instruction(0, Type::kNone));
  }
  const std::string_view name = lexer_.take_identifier();
  lexer_.expect_token("in");
  if (lexer_.accept_token("[")) {
    if (expressions_.parse_index_or_range(statement.code) != Opcode::kSlice) lexer_.throw_unexpected("':'");
    lexer_.expect_token("]");
  } else {
    expressions_.parse_expression(statement.code);
  }
  symbols_.enter_scope();
  statement.target = symbols_.declare_variable(name, NameKind::kValue);
  parse_loop_body(statement);
  symbols_.leave_scope();
}

void StatementParser::parse_box(Statement& statement) {
  lexer_.take_token();
  Code duration;
  if (lexer_.is_at("[")) expressions_.parse_designator(duration);
  parse_block(statement);
}

void StatementParser::parse_jump(Statement& statement) {
  const std::string_view keyword = lexer_.take_token().text;
  if (keyword == "end") {
    statement.kind = StatementKind::kEnd;
  } else if (keyword == "return") {
    if (!return_prototype_) throw QasmError("\"return\" is only allowed in a subroutine");
    statement.kind = StatementKind::kReturn;
    statement.code = *return_prototype_;
    if (!statement.code.empty()) {
      expressions_.parse_expression(statement.code);
      statement.code.push_back({.opcode = Opcode::kConvert, .integer = 0});
    }
  } else {
    if (loop_depth_ == 0) throw QasmError(fmt::format("\"{}\" is only allowed in a loop", keyword));
    statement.kind = keyword == "break" ? StatementKind::kBreak : StatementKind::kContinue;
  }
  lexer_.expect_token(";");
}

}  // namespace paulimesh::qasm
