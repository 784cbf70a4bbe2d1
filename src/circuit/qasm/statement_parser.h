#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "circuit/model/parse_options.h"
#include "circuit/qasm/expression_parser.h"
#include "circuit/qasm/lexer.h"
#include "circuit/qasm/symbol_table.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

// Parses a program one global statement at a time, and keeps only its definitions. Methods throw QasmError.
class StatementParser {
 public:
  StatementParser(std::string_view text, Version version, const ParseOptions& options);
  StatementParser(const StatementParser&) = delete;
  StatementParser& operator=(const StatementParser&) = delete;

  // Returns nothing at the end of the text. The statement refers to definitions that the parser owns.
  std::optional<Statement> parse_global_statement();

  [[nodiscard]] size_t get_line() const { return lexer_.get_statement_line(); }
  [[nodiscard]] uint32_t get_global_slot_count() const { return symbols_.get_global_slot_count(); }
  [[nodiscard]] uint32_t get_physical_qubit_count() const { return expressions_.get_physical_qubit_count(); }

 private:
  using ParseMethod = void (StatementParser::*)(Statement&);

  void parse_header();
  Statement parse_statement();
  void skip_directives();
  // Returns the method for the keyword at the current token, or null.
  [[nodiscard]] ParseMethod find_parse_method() const;
  void check_global_scope(std::string_view keyword) const;

  // Simple statements (statement_parser.cc). Each method starts at the statement's first token.
  void parse_include(Statement& statement);
  void parse_gate_call(Statement& statement);
  void parse_modifiers(Statement& statement);
  void parse_idle_statement(Statement& statement);
  void parse_measurement(Statement& statement);
  void parse_reset(Statement& statement);
  static void append_target_load(Statement& statement);
  void parse_assignment(Statement& statement);
  void parse_unsupported_statement(Statement& statement);
  uint32_t parse_operands(Code& code);

  // Declarations and definitions (declaration_parser.cc).
  void parse_qubit_declaration(Statement& statement);
  void parse_creg_declaration(Statement& statement);
  void parse_classical_declaration(Statement& statement);
  void parse_alias(Statement& statement);
  void parse_gate_definition(Statement& statement);
  void parse_subroutine_definition(Statement& statement);
  void parse_subroutine_argument(std::vector<Statement>& body);
  // Parses "qreg name[size]", "creg name[size]" or "qubit[size] name", and returns whether there is a size.
  bool parse_register(Statement& statement);

  // Control flow (control_flow_parser.cc).
  void parse_block(Statement& statement);
  // Parses a block or a single statement, in a scope of its own.
  Statement parse_body();
  void parse_loop_body(Statement& statement);
  void parse_parenthesized_expression(Code& code);
  void parse_if(Statement& statement);
  void parse_switch(Statement& statement);
  void parse_while(Statement& statement);
  void parse_for(Statement& statement);
  void parse_box(Statement& statement);
  void parse_jump(Statement& statement);

  ParseOptions options_;
  Lexer lexer_;
  SymbolTable symbols_;
  ExpressionParser expressions_;
  bool has_parsed_header_ = false;
  bool is_braket_program_ = false;
  bool has_modified_u_gate_ = false;
  uint32_t block_depth_ = 0;
  uint32_t loop_depth_ = 0;
  std::optional<Code> return_prototype_;  // Set inside a subroutine; empty if it returns nothing.
};

}  // namespace paulimesh::qasm
