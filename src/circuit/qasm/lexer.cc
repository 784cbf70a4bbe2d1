#include "circuit/qasm/lexer.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tao/pegtl.hpp>

#include "circuit/model/text.h"

namespace paulimesh::qasm {
namespace {

namespace pegtl = tao::pegtl;
using pegtl::one;
using pegtl::opt;
using pegtl::plus;
using pegtl::seq;
using pegtl::sor;
using pegtl::star;

struct LineRemainder : star<pegtl::not_one<'\n', '\r'>> {};
struct BlockComment : seq<TAO_PEGTL_STRING("/*"), pegtl::until<TAO_PEGTL_STRING("*/")>> {};
struct NoBreakSpace : pegtl::utf8::one<0xA0> {};
struct Spacing : star<sor<pegtl::space, seq<pegtl::two<'/'>, LineRemainder>, BlockComment, NoBreakSpace>> {};

struct Letter : sor<pegtl::identifier_first, pegtl::utf8::range<0xAA, 0x10FFFF>> {};
struct Identifier : seq<Letter, star<sor<pegtl::digit, Letter>>> {};

template <typename Digit>
struct Digits : seq<Digit, star<opt<one<'_'>>, Digit>> {};
using Decimal = Digits<pegtl::digit>;
struct PrefixedInteger
    : seq<one<'0'>, sor<seq<one<'x', 'X'>, Digits<pegtl::xdigit>>, seq<one<'o'>, Digits<pegtl::range<'0', '7'>>>,
                        seq<one<'b', 'B'>, Digits<one<'0', '1'>>>>> {};
struct Index : seq<plus<pegtl::digit>, pegtl::at<one<']'>>> {};  // The most frequent number.
struct Exponent : seq<one<'e', 'E'>, opt<one<'+', '-'>>, Decimal> {};
struct Float : sor<seq<Decimal, one<'.'>, opt<Decimal>, opt<Exponent>>, seq<one<'.'>, Decimal, opt<Exponent>>,
                   seq<Decimal, Exponent>> {};
struct TimeUnit
    : sor<TAO_PEGTL_STRING("dt"), seq<opt<sor<one<'n', 'u', 'm'>, pegtl::utf8::one<0xB5, 0x3BC>>>, one<'s'>>> {};
struct Duration : seq<sor<Float, Decimal>, star<pegtl::blank>, TimeUnit, pegtl::not_at<pegtl::identifier_other>> {};

template <char Quote>
struct Quoted : seq<one<Quote>, star<pegtl::not_one<Quote, '\n'>>, one<Quote>> {};
struct String : sor<Quoted<'"'>, Quoted<'\''>> {};
struct PhysicalQubit : seq<one<'$'>, plus<pegtl::digit>> {};

using Arrow = TAO_PEGTL_STRING("->");
struct AssignableOperator : sor<pegtl::two<'*'>, pegtl::two<'<'>, pegtl::two<'>'>,
                                one<'+', '-', '*', '/', '%', '&', '|', '^', '<', '>', '=', '!'>> {};
struct Version3Operator
    : sor<Arrow, pegtl::two<'+'>, pegtl::two<'&'>, pegtl::two<'|'>, seq<AssignableOperator, opt<one<'='>>>> {};

// Returns the length of the prefix of `text` that matches Rule, or 0.
template <typename Rule>
size_t match_prefix(std::string_view text) {
  pegtl::memory_input<pegtl::tracking_mode::lazy, pegtl::eol::lf, const char*> input(text.data(), text.size(), "");
  return pegtl::parse<Rule>(input) ? static_cast<size_t>(input.current() - text.data()) : 0;
}

std::pair<TokenKind, size_t> match_token(std::string_view text, bool is_version_3) {
  if (text.empty()) return {TokenKind::kEnd, 0};
  if (const size_t size = match_prefix<Index>(text)) return {TokenKind::kInteger, size};
  if (const size_t size = match_prefix<Identifier>(text)) return {TokenKind::kIdentifier, size};
  if (match_prefix<sor<pegtl::digit, one<'.'>>>(text) != 0) {
    if (const size_t size = is_version_3 ? match_prefix<Duration>(text) : 0) return {TokenKind::kDuration, size};
    if (const size_t size = match_prefix<Float>(text)) return {TokenKind::kFloat, size};
    if (const size_t size = match_prefix<sor<PrefixedInteger, Decimal>>(text)) return {TokenKind::kInteger, size};
  }
  if (const size_t size = match_prefix<String>(text)) return {TokenKind::kString, size};
  if (const size_t size = match_prefix<PhysicalQubit>(text)) return {TokenKind::kPhysicalQubit, size};
  const size_t size = is_version_3 ? match_prefix<Version3Operator>(text) : match_prefix<Arrow>(text);
  return {TokenKind::kSymbol, std::max<size_t>(size, 1)};
}

}  // namespace

Lexer::Lexer(std::string_view text, Version version) : remainder_(text), version_(version) { read_token(); }

void Lexer::read_token() {
  // Most tokens are one delimiter that directly follows the previous token.
  if (match_prefix<one<'[', ']', '(', ')', ',', ';'>>(remainder_) == 0) return read_general_token();
  token_.kind = TokenKind::kSymbol;
  token_.text = remainder_.substr(0, 1);
  remainder_.remove_prefix(1);
}

void Lexer::read_general_token() {
  const size_t spacing_size = match_prefix<Spacing>(remainder_);
  for (const char character : remainder_.substr(0, spacing_size)) {
    if (character == '\n') ++token_.line;
  }
  remainder_.remove_prefix(spacing_size);
  if (remainder_.starts_with("/*")) throw QasmError("the comment that starts with \"/*\" has no end", token_.line);
  const auto [kind, size] = match_token(remainder_, is_version_3());
  token_.kind = kind;
  token_.text = remainder_.substr(0, size);
  remainder_.remove_prefix(size);
}

Token Lexer::peek_next_token() const {
  Lexer copy = *this;
  copy.read_token();
  return copy.token_;
}

void Lexer::throw_missing_token(std::string_view text) const { throw_unexpected(fmt::format("'{}'", text)); }

std::string_view Lexer::take_identifier() {
  if (token_.kind != TokenKind::kIdentifier) throw_unexpected("a name");
  return take_token().text;
}

std::string_view Lexer::peek_line() const {
  return {token_.text.data(), token_.text.size() + match_prefix<LineRemainder>(remainder_)};
}

std::string_view Lexer::take_line() {
  const std::string_view line = peek_line();
  remainder_.remove_prefix(line.size() - token_.text.size());
  read_token();
  return line;
}

void Lexer::throw_unexpected(std::string_view expectation) const {
  const std::string start =
      token_.line == statement_line_ ? "" : fmt::format(" in the statement that starts on line {}", statement_line_);
  throw QasmError(fmt::format("expected {}{}, got {}", expectation, start,
                              token_.kind == TokenKind::kEnd ? "the end of the file" : quote_text(peek_line())),
                  token_.line);
}

Version detect_version(std::string_view text) {
  constexpr auto kVersion3Keywords =
      std::to_array<std::string_view>({"qubit", "bit", "const", "input", "int", "uint", "float", "for", "while", "def",
                                       "let", "ctrl", "negctrl", "inv", "pow"});
  Lexer lexer(text, Version::k2);
  if (lexer.accept_token("OPENQASM")) return lexer.get_token().text.starts_with('2') ? Version::k2 : Version::k3;
  bool has_qreg = false;
  for (bool starts_statement = true; lexer.get_token().kind != TokenKind::kEnd;) {
    const std::string_view token = lexer.take_token().text;
    if (token == "\"stdgates.inc\"" || (starts_statement && std::ranges::count(kVersion3Keywords, token) != 0)) {
      return Version::k3;
    }
    has_qreg |= token == "qreg";
    starts_statement = token == ";" || token == "{" || token == "}";
  }
  return has_qreg ? Version::k2 : Version::k3;
}

}  // namespace paulimesh::qasm
