#pragma once

#include <cstdint>
#include <string_view>

#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

enum class TokenKind : uint8_t {
  kEnd,
  kIdentifier,
  kInteger,
  kFloat,
  kDuration,
  kPhysicalQubit,
  kString,  // With its quotes.
  kSymbol,  // An operator, or any other byte.
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view text;
  size_t line = 1;
};

// A position in the tokens of a text. A copy looks ahead. Methods throw QasmError.
class Lexer {
 public:
  Lexer(std::string_view text, Version version);

  [[nodiscard]] bool is_version_3() const { return version_ == Version::k3; }
  [[nodiscard]] const Token& get_token() const { return token_; }
  [[nodiscard]] Token peek_next_token() const;
  [[nodiscard]] bool is_at(std::string_view text) const {
    // Nearly all comparisons fail, and the first byte decides them without a call.
    return token_.text.size() == text.size() && token_.text[0] == text[0] && token_.text == text;
  }

  // Returns the current token and advances.
  Token take_token() {
    const Token token = token_;
    read_token();
    return token;
  }
  // Advances if the current token is `text`.
  bool accept_token(std::string_view text) {
    if (!is_at(text)) return false;
    read_token();
    return true;
  }
  void expect_token(std::string_view text) {
    if (!accept_token(text)) throw_missing_token(text);
  }
  std::string_view take_identifier();
  // Returns the current token and the rest of its line, and advances past them.
  std::string_view take_line();

  // Marks the current token as the start of a statement, for messages, and returns its line.
  size_t begin_statement() { return statement_line_ = token_.line; }
  [[nodiscard]] size_t get_statement_line() const { return statement_line_; }
  // Throws "expected `expectation`, got ...".
  [[noreturn]] void throw_unexpected(std::string_view expectation) const;

 private:
  void read_token();
  void read_general_token();
  [[noreturn]] void throw_missing_token(std::string_view text) const;
  [[nodiscard]] std::string_view peek_line() const;

  std::string_view remainder_;  // The text after the current token.
  Version version_;
  Token token_;
  size_t statement_line_ = 1;
};

// Returns the version in the header. Without one, it is 2 for a text that declares its qubits with `qreg` and has no
// statement that only version 3 has.
Version detect_version(std::string_view text);

}  // namespace paulimesh::qasm
