#include "circuit/qasm/expression_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <numbers>
#include <string>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"

namespace paulimesh::qasm {
namespace {

template <typename Content>
struct Entry {
  std::string_view name;
  Content content;
};

template <typename Content, size_t Size>
std::optional<Content> find_entry(const std::array<Entry<Content>, Size>& table, std::string_view name) {
  const auto* entry = std::ranges::find_if(table, [&](const Entry<Content>& candidate) {
    return candidate.name.size() == name.size() && candidate.name[0] == name[0] && candidate.name == name;
  });
  return entry == table.end() ? std::nullopt : std::optional(entry->content);
}

struct BinaryOperator {
  Operator operation;
  int precedence;
};

// The power binds more tightly than the unary operators, and is parsed with them.
constexpr auto kBinaryOperators = std::to_array<Entry<BinaryOperator>>({
    {"*", {Operator::kMultiply, 10}},       {"/", {Operator::kDivide, 10}},
    {"%", {Operator::kRemainder, 10}},      {"+", {Operator::kAdd, 9}},
    {"-", {Operator::kSubtract, 9}},        {"<<", {Operator::kShiftLeft, 8}},
    {">>", {Operator::kShiftRight, 8}},     {"<", {Operator::kLess, 7}},
    {"<=", {Operator::kLessOrEqual, 7}},    {">", {Operator::kGreater, 7}},
    {">=", {Operator::kGreaterOrEqual, 7}}, {"==", {Operator::kEqual, 6}},
    {"!=", {Operator::kNotEqual, 6}},       {"&", {Operator::kBitAnd, 5}},
    {"^", {Operator::kBitXor, 4}},          {"|", {Operator::kBitOr, 3}},
    {"&&", {Operator::kLogicalAnd, 2}},     {"||", {Operator::kLogicalOr, 1}},
    {"++", {Operator::kConcatenate, 0}},
});

constexpr auto kUnaryOperators =
    std::to_array<Entry<Operator>>({{"-", Operator::kNegate}, {"!", Operator::kLogicalNot}, {"~", Operator::kBitNot}});

constexpr auto kFunctions = std::to_array<Entry<Operator>>({
    {"sin", Operator::kSin},
    {"cos", Operator::kCos},
    {"tan", Operator::kTan},
    {"asin", Operator::kAsin},
    {"acos", Operator::kAcos},
    {"atan", Operator::kAtan},
    {"exp", Operator::kExp},
    {"ln", Operator::kLog},
    {"sqrt", Operator::kSqrt},
});

constexpr auto kVersion3Functions = std::to_array<Entry<Operator>>({
    {"arcsin", Operator::kAsin},
    {"arccos", Operator::kAcos},
    {"arctan", Operator::kAtan},
    {"log", Operator::kLog},
    {"abs", Operator::kAbs},
    {"floor", Operator::kFloor},
    {"ceiling", Operator::kCeiling},
    {"popcount", Operator::kPopcount},
    {"mod", Operator::kRemainder},
    {"pow", Operator::kPower},
    {"rotl", Operator::kRotateLeft},
    {"rotr", Operator::kRotateRight},
    {"sizeof", Operator::kSizeof},
});

constexpr auto kConstants = std::to_array<Entry<double>>({
    {"pi", std::numbers::pi},
    {"\u03c0", std::numbers::pi},
    {"tau", 2 * std::numbers::pi},
    {"\u03c4", 2 * std::numbers::pi},
    {"euler", std::numbers::e},
    {"\u2107", std::numbers::e},
});

constexpr auto kScalarTypes = std::to_array<Entry<Type>>({
    {"bool", Type::kBool},
    {"bit", Type::kBit},
    {"int", Type::kInt},
    {"uint", Type::kUint},
    {"float", Type::kFloat},
    {"angle", Type::kAngle},
    {"duration", Type::kDuration},
    {"stretch", Type::kDuration},
});

template <typename Number, typename... Base>
Number parse_number(std::string_view text, Base... base) {
  Number value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
  if (error == std::errc() && end == text.data() + text.size()) return value;
  std::string digits(text);
  if (std::erase(digits, '_') == 0) throw QasmError(fmt::format("the number {} is out of range", quote_text(text)));
  return parse_number<Number>(digits, base...);
}

uint64_t parse_integer(std::string_view text) {
  for (const auto& [letter, base] : {std::pair('x', 16), {'o', 8}, {'b', 2}}) {
    if (text.size() > 2 && convert_to_lowercase(text[1]) == letter) return parse_number<uint64_t>(text.substr(2), base);
  }
  return parse_number<uint64_t>(text);
}

Instruction parse_duration(std::string_view text) {
  // The remaining units are the spellings of a microsecond.
  constexpr auto kUnitScales = std::to_array<Entry<double>>({{"dt", 1}, {"ns", 1}, {"ms", 1e6}, {"s", 1e9}});
  const size_t number_size = text.find_last_of("0123456789.") + 1;
  const std::string_view unit = trim_white_space(text.substr(number_size));
  return {.opcode = unit == "dt" ? Opcode::kSamples : Opcode::kNanoseconds,
          .real = parse_number<double>(text.substr(0, number_size)) * find_entry(kUnitScales, unit).value_or(1e3)};
}

Instruction make_float_instruction(double value) { return {.opcode = Opcode::kFloat, .real = value}; }

Instruction make_operator_instruction(Operator operation) {
  return {.opcode = Opcode::kOperator, .operation = operation, .integer = 0};
}

}  // namespace

NestingGuard::NestingGuard(uint32_t& depth, uint32_t limit, std::string_view subject) : depth_(&depth) {
  if (depth > limit) throw QasmError(fmt::format("{} exceeds the limit of {} nested levels", subject, limit));
  ++depth;
}

void check_argument_count(const Definition& definition, std::string_view noun, size_t expected_count, size_t count) {
  if (count == expected_count) return;
  throw QasmError(fmt::format(
      "{} {} takes {} {}{}, got {}", definition.kind == Definition::Kind::kSubroutine ? "subroutine" : "gate",
      quote_text(definition.name), expected_count, noun, expected_count == 1 ? "" : "s", count));
}

Instruction make_integer_instruction(int64_t value, Type type) { return {.type = type, .integer = value}; }

Instruction make_load_instruction(const Variable& variable) {
  return {.opcode = variable.is_local ? Opcode::kLocal : Opcode::kGlobal, .integer = variable.slot};
}

void ExpressionParser::parse_expression(Code& code) {
  if (lexer_->is_version_3() && lexer_->accept_token("measure")) {
    const NestingGuard guard(depth_, kMaxQasmDepth, "an expression");
    parse_operand(code);
    code.push_back({.opcode = Opcode::kMeasure, .integer = 0});
  } else {
    parse_binary_operations(0, code);
  }
}

uint32_t ExpressionParser::parse_expression_list(std::string_view terminator, Code& code) {
  uint32_t count = 0;
  while (!lexer_->is_at(terminator)) {
    parse_expression(code);
    ++count;
    if (!lexer_->accept_token(",")) break;
  }
  lexer_->expect_token(terminator);
  return count;
}

void ExpressionParser::parse_binary_operations(int min_precedence, Code& code) {
  parse_unary_operation(code);
  while (const auto binary = find_entry(kBinaryOperators, lexer_->get_token().text)) {
    if (binary->precedence < min_precedence) break;
    lexer_->take_token();
    const size_t start = code.size();
    const bool is_logical = binary->operation == Operator::kLogicalAnd || binary->operation == Operator::kLogicalOr;
    if (is_logical) code.push_back({.opcode = Opcode::kShortCircuit, .operation = binary->operation, .integer = 0});
    parse_binary_operations(binary->precedence + 1, code);
    code.push_back(make_operator_instruction(binary->operation));
    if (is_logical) code[start].integer = static_cast<int64_t>(code.size() - start - 1);
  }
}

void ExpressionParser::parse_unary_operation(Code& code) {
  const NestingGuard guard(depth_, kMaxQasmDepth, "an expression");
  if (lexer_->accept_token("+")) return parse_unary_operation(code);
  if (const auto operation = find_entry(kUnaryOperators, lexer_->get_token().text)) {
    lexer_->take_token();
    parse_unary_operation(code);
    code.push_back(make_operator_instruction(*operation));
    return;
  }
  parse_primary(code);
  if (lexer_->is_version_3()) parse_subscripts(code, nullptr);
  if (lexer_->accept_token(lexer_->is_version_3() ? "**" : "^")) {
    parse_unary_operation(code);
    code.push_back(make_operator_instruction(Operator::kPower));
  }
}

void ExpressionParser::parse_primary(Code& code) {
  if (lexer_->accept_token("(")) {
    parse_expression(code);
    lexer_->expect_token(")");
  } else if (lexer_->is_version_3() && lexer_->accept_token("{")) {
    const uint32_t element_count = parse_expression_list("}", code);
    code.push_back({.opcode = Opcode::kMakeArray, .integer = element_count});
  } else if (is_at_type()) {
    parse_type(code);
    lexer_->expect_token("(");
    parse_expression(code);
    lexer_->expect_token(")");
    code.push_back({.opcode = Opcode::kConvert, .integer = 0});
  } else if (lexer_->get_token().kind == TokenKind::kIdentifier) {
    parse_name(code);
  } else if (lexer_->get_token().kind == TokenKind::kPhysicalQubit) {
    parse_physical_qubit(code);
  } else {
    parse_literal(code);
  }
}

void ExpressionParser::parse_literal(Code& code) {
  const auto [kind, text, line] = lexer_->get_token();
  if (kind == TokenKind::kInteger && lexer_->is_version_3()) {
    const auto bits = static_cast<int64_t>(parse_integer(text));
    code.push_back(make_integer_instruction(bits, bits < 0 ? Type::kUint : Type::kInt));
  } else if (kind == TokenKind::kInteger || kind == TokenKind::kFloat) {
    code.push_back(make_float_instruction(parse_number<double>(text)));
  } else if (kind == TokenKind::kDuration) {
    code.push_back(parse_duration(text));
  } else if (kind == TokenKind::kString && text.size() > 2 && text.find_first_not_of("01_", 1) == text.size() - 1) {
    const size_t start = code.size();
    for (auto digit = text.rbegin() + 1; digit + 1 != text.rend(); ++digit) {
      if (*digit != '_') code.push_back(make_integer_instruction(*digit - '0', Type::kBit));
    }
    code.push_back({.opcode = Opcode::kMakeArray, .integer = static_cast<int64_t>(code.size() - start)});
  } else {
    lexer_->throw_unexpected("an expression");
  }
  lexer_->take_token();
  if (lexer_->is_at("im")) throw QasmError("complex numbers are not supported");
}

void ExpressionParser::parse_name(Code& code) {
  const std::string_view name = lexer_->take_identifier();
  if (lexer_->is_at("(")) return parse_call(name, code);
  if (const auto variable = symbols_->find_variable(name, NameKind::kValue)) {
    code.push_back(make_load_instruction(*variable));
  } else if (const auto constant = find_entry(kConstants, name);
             constant && (!knows_only_pi_ || *constant == std::numbers::pi)) {
    code.push_back(make_float_instruction(*constant));
  } else if (name == "true" || name == "false") {
    code.push_back(make_integer_instruction(name == "true" ? 1 : 0, Type::kBool));
  } else {
    throw QasmError(fmt::format("unknown name {} in an expression", quote_text(name)));
  }
}

void ExpressionParser::parse_call(std::string_view name, Code& code) {
  if (name == "durationof") {
    skip_parenthesized_tokens();
    code.push_back({.opcode = Opcode::kNanoseconds, .real = std::numeric_limits<double>::quiet_NaN()});
    return;
  }
  const Definition* subroutine = symbols_->find_subroutine(name);
  auto function = find_entry(kFunctions, name);
  if (!function && lexer_->is_version_3()) function = find_entry(kVersion3Functions, name);
  if (subroutine == nullptr && !function) throw QasmError("unknown function " + quote_text(name));
  lexer_->expect_token("(");
  uint32_t count = parse_expression_list(")", code);
  if (subroutine != nullptr) {
    check_argument_count(*subroutine, "argument", subroutine->argument_count, count);
    code.push_back({.opcode = Opcode::kCall, .subroutine = subroutine});
    return;
  }
  if (*function == Operator::kSizeof && count == 1) {
    code.push_back(make_integer_instruction(0));
    ++count;
  }
  const uint32_t expected_count = *function < Operator::kAdd ? 1 : 2;
  if (count != expected_count) {
    throw QasmError(fmt::format("function {} got {} arguments; expected {}", quote_text(name), count, expected_count));
  }
  code.push_back(make_operator_instruction(*function));
}

void ExpressionParser::skip_parenthesized_tokens() {
  size_t open_count = 0;
  do {
    if (lexer_->get_token().kind == TokenKind::kEnd) lexer_->throw_unexpected("')'");
    const std::string_view text = lexer_->take_token().text;
    if (text == "(") ++open_count;
    if (text == ")") --open_count;
  } while (open_count != 0);
}

void ExpressionParser::parse_physical_qubit(Code& code) {
  const auto qubit = parse_number<uint32_t>(lexer_->take_token().text.substr(1));
  if (qubit >= kMaxQubitCount) {
    throw QasmError(fmt::format("physical qubit ${} exceeds the limit of {} qubits", qubit, kMaxQubitCount));
  }
  physical_qubit_count_ = std::max(physical_qubit_count_, qubit + 1);
  code.push_back({.opcode = Opcode::kPhysicalQubit, .integer = qubit});
}

Variable ExpressionParser::parse_variable(NameKind kind) {
  if (lexer_->get_token().kind != TokenKind::kIdentifier) lexer_->throw_unexpected("a register or qubit");
  const std::string_view name = lexer_->take_identifier();
  const auto variable = symbols_->find_variable(name, kind);
  if (!variable) throw QasmError(fmt::format("{} is not declared", quote_text(name)));
  return *variable;
}

void ExpressionParser::parse_operand(Code& code) {
  if (lexer_->get_token().kind == TokenKind::kPhysicalQubit) return parse_physical_qubit(code);
  code.push_back(make_load_instruction(parse_variable(NameKind::kOperand)));
  parse_subscripts(code, nullptr);
}

Variable ExpressionParser::parse_assignment_target(Code& code, Code& subscripts) {
  const std::string_view name = lexer_->get_token().text;
  const Variable variable = parse_variable(NameKind::kOperand);
  if (variable.is_constant) throw QasmError(fmt::format("cannot assign to {}, which is constant", quote_text(name)));
  parse_subscripts(code, &subscripts);
  return variable;
}

void ExpressionParser::parse_subscripts(Code& code, Code* target_subscripts) {
  while (lexer_->accept_token("[")) {
    int64_t dimension = 0;  // An index removes its dimension, and a range or set keeps it.
    do {
      const bool is_set = lexer_->is_at("{");
      const Opcode opcode = parse_index_or_range(code);
      (target_subscripts != nullptr ? *target_subscripts : code).push_back({.opcode = opcode, .integer = dimension});
      if (is_set || opcode == Opcode::kSlice) ++dimension;
    } while (lexer_->accept_token(",") && !lexer_->is_at("]"));
    lexer_->expect_token("]");
  }
}

Opcode ExpressionParser::parse_index_or_range(Code& code) {
  if (!lexer_->is_version_3()) {
    if (lexer_->get_token().kind != TokenKind::kInteger) lexer_->throw_unexpected("a non-negative integer");
    code.push_back(make_integer_instruction(parse_number<uint32_t>(lexer_->take_token().text)));
    return Opcode::kIndex;
  }
  const auto is_at_end = [&] { return lexer_->is_at("]") || lexer_->is_at(","); };
  const auto parse_range_part = [&] {
    if (lexer_->is_at(":") || is_at_end()) return code.push_back(make_integer_instruction(0, Type::kNone));
    parse_expression(code);
  };
  if (is_at_end()) lexer_->throw_unexpected("an index");
  parse_range_part();
  if (!lexer_->accept_token(":")) return Opcode::kIndex;
  const auto second_start = static_cast<ptrdiff_t>(code.size());
  parse_range_part();
  if (lexer_->accept_token(":")) {
    parse_range_part();
  } else {
    code.insert(code.begin() + second_start, make_integer_instruction(0, Type::kNone));
  }
  return Opcode::kSlice;
}

void ExpressionParser::parse_designator(Code& code) {
  lexer_->expect_token("[");
  if (parse_index_or_range(code) != Opcode::kIndex) throw QasmError("expected a size, got a range");
  lexer_->expect_token("]");
}

bool ExpressionParser::is_at_type() const {
  return lexer_->is_version_3() &&
         (find_entry(kScalarTypes, lexer_->get_token().text) || lexer_->is_at("array") || lexer_->is_at("complex"));
}

void ExpressionParser::parse_type(Code& code) {
  if (lexer_->is_at("complex")) throw QasmError("complex numbers are not supported");
  const bool is_array = lexer_->accept_token("array");
  if (is_array) lexer_->expect_token("[");
  const auto type = find_entry(kScalarTypes, lexer_->get_token().text);
  if (!type) lexer_->throw_unexpected("a type");
  lexer_->take_token();
  const bool has_width = lexer_->is_at("[");
  if (has_width) parse_designator(code);
  code.push_back({.opcode = Opcode::kPrototype, .type = *type, .integer = has_width ? 1 : 0});
  if (!is_array) return;
  lexer_->expect_token(",");
  if (lexer_->accept_token("#")) {  // The type of an argument may give only the number of dimensions.
    lexer_->expect_token("dim");
    lexer_->expect_token("=");
  }
  const uint32_t dimension_count = parse_expression_list("]", code);
  code.push_back({.opcode = Opcode::kArrayPrototype, .integer = dimension_count});
}

std::optional<Operator> ExpressionParser::find_assignment_operator() const {
  std::string_view text = lexer_->get_token().text;
  if (text.size() < 2 || !text.ends_with('=') || find_entry(kBinaryOperators, text)) return std::nullopt;
  text.remove_suffix(1);
  if (text == "**") return Operator::kPower;
  const auto binary = find_entry(kBinaryOperators, text);
  return binary ? std::optional(binary->operation) : std::nullopt;
}

}  // namespace paulimesh::qasm
