#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "circuit/qasm/lexer.h"
#include "circuit/qasm/symbol_table.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

// Counts one level of nesting while it exists. The constructor throws QasmError if more than `limit` levels enclose it.
class NestingGuard {
 public:
  NestingGuard(uint32_t& depth, uint32_t limit, std::string_view subject);
  ~NestingGuard() { --*depth_; }
  NestingGuard(const NestingGuard&) = delete;
  NestingGuard& operator=(const NestingGuard&) = delete;

 private:
  uint32_t* depth_;
};

// Throws QasmError, which names `definition` and `noun`, unless the counts are equal.
void check_argument_count(const Definition& definition, std::string_view noun, size_t expected_count, size_t count);

// Each parse method consumes one construct and appends its instructions to `code`. Methods throw QasmError.
class ExpressionParser {
 public:
  ExpressionParser(Lexer& lexer, const SymbolTable& symbols, bool knows_only_pi)
      : lexer_(&lexer), symbols_(&symbols), knows_only_pi_(knows_only_pi) {}

  void parse_expression(Code& code);
  // Parses expressions up to and including `terminator`, and returns their number.
  uint32_t parse_expression_list(std::string_view terminator, Code& code);
  // A register, one of its bits, a slice or a physical qubit.
  void parse_operand(Code& code);
  // Computes only the arguments of the subscripts, and appends their instructions to `subscripts`.
  Variable parse_assignment_target(Code& code, Code& subscripts);
  // Parses an index (kIndex), or a range as start, step and end (kSlice).
  Opcode parse_index_or_range(Code& code);
  // Parses "[size]".
  void parse_designator(Code& code);

  [[nodiscard]] bool is_at_type() const;
  // Computes a prototype.
  void parse_type(Code& code);

  // Returns the operator of a compound assignment such as "+=" at the current token.
  [[nodiscard]] std::optional<Operator> find_assignment_operator() const;
  // One more than the largest physical qubit so far.
  [[nodiscard]] uint32_t get_physical_qubit_count() const { return physical_qubit_count_; }

 private:
  void parse_binary_operations(int min_precedence, Code& code);
  void parse_unary_operation(Code& code);
  void parse_primary(Code& code);
  void parse_literal(Code& code);
  void parse_name(Code& code);
  void parse_call(std::string_view name, Code& code);
  void parse_physical_qubit(Code& code);
  void parse_subscripts(Code& code, Code* target_subscripts);
  Variable parse_variable(NameKind kind);
  void skip_parenthesized_tokens();

  Lexer* lexer_;
  const SymbolTable* symbols_;
  bool knows_only_pi_;  // OpenQASM 2 has no other constant.
  uint32_t depth_ = 0;
  uint32_t physical_qubit_count_ = 0;
};

Instruction make_integer_instruction(int64_t value, Type type = Type::kInt);
Instruction make_load_instruction(const Variable& variable);

}  // namespace paulimesh::qasm
