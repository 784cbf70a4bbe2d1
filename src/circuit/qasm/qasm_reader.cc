#include "circuit/qasm/qasm_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numbers>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"
#include "circuit/qasm/qasm_builder.h"
#include "circuit/qasm/qasm_grammar.h"

namespace paulimesh {
namespace {

namespace grammar = qasm_grammar;
namespace pegtl = tao::pegtl;
using Opcode = QasmInstruction::Opcode;

template <typename Number>
Number parse_number(std::string_view text) {
  Number value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
    throw QasmError(fmt::format("the number {} is out of range", quote_text(text)));
  }
  return value;
}

// Each overload of handle_match() receives the text that its grammar rule has matched.
class QasmParser {
 public:
  explicit QasmParser(std::string_view text) : line_position_(text.data()) {}

  [[nodiscard]] size_t get_line() const { return statement_.line; }
  QasmCircuit release_circuit() { return {builder_.get_qubit_count(), builder_.release_gates()}; }

  [[noreturn]] void throw_syntax_error(std::string_view expectation, std::string_view remainder) {
    const size_t statement_line = statement_.line;
    update_line(remainder.data());
    const std::string start = statement_.line == statement_line
                                  ? ""
                                  : fmt::format(" in the statement that starts on line {}", statement_line);
    throw QasmError(fmt::format(
        "expected {}{}, got {}", expectation, start,
        remainder.empty() ? "the end of the file" : quote_text(remainder.substr(0, remainder.find_first_of("\r\n")))));
  }

  void enter_expression() {
    if (++expression_depth_ > kMaxQasmDepth) {
      throw QasmError(fmt::format("an expression exceeds the limit of {} nested levels", kMaxQasmDepth));
    }
  }
  void leave_expression() { --expression_depth_; }

  template <typename Rule>
  using Match = std::type_identity<Rule>;

  void handle_match(Match<grammar::StatementStart> /*rule*/, std::string_view text) {
    update_line(text.data());
    statement_.angles.clear();
    statement_.operands.clear();
  }

  void handle_match(Match<grammar::Number> /*rule*/, std::string_view text) {
    statement_.angles.push_back({.constant = parse_number<double>(text)});
  }
  void handle_match(Match<grammar::Variable> /*rule*/, std::string_view name) {
    statement_.angles.push_back(name == "pi"
                                    ? QasmInstruction{.constant = std::numbers::pi}
                                    : QasmInstruction{Opcode::kArgument, builder_.get_formal_angle_index(name)});
  }
  void handle_match(Match<grammar::FunctionCall> /*rule*/, std::string_view text) {
    const std::string_view name = text.substr(0, text.find_first_of("(/ \t\r\n"));
    const std::optional<uint32_t> function = find_qasm_function(name);
    if (!function) throw QasmError("unknown function " + quote_text(name));
    statement_.angles.push_back({Opcode::kFunction, *function});
  }
  void handle_match(Match<grammar::Negation> /*rule*/, std::string_view /*text*/) {
    statement_.angles.push_back({Opcode::kNegate});
  }
  template <char Operator, typename Operand>
  void handle_match(Match<grammar::Operation<Operator, Operand>> /*rule*/, std::string_view /*text*/) {
    constexpr std::array kOpcodes = {Opcode::kAdd, Opcode::kSubtract, Opcode::kMultiply, Opcode::kDivide,
                                     Opcode::kPower};
    statement_.angles.push_back({std::get<std::string_view("+-*/^").find(Operator)>(kOpcodes)});
  }

  void handle_match(Match<grammar::GateName> /*rule*/, std::string_view name) { statement_.gate_name = name; }
  void handle_match(Match<grammar::OperandName> /*rule*/, std::string_view name) {
    statement_.operands.push_back({name, std::nullopt});
  }
  void handle_match(Match<grammar::OperandIndex> /*rule*/, std::string_view text) {
    statement_.operands.back().index = parse_number<uint32_t>(text);
  }

  void handle_match(Match<grammar::GateCall> /*rule*/, std::string_view /*text*/) { builder_.apply_gate(statement_); }
  void handle_match(Match<grammar::Barrier> /*rule*/, std::string_view /*text*/) { builder_.apply_barrier(statement_); }
  void handle_match(Match<grammar::Measurement> /*rule*/, std::string_view /*text*/) {
    builder_.apply_measurement(statement_);
  }
  void handle_match(Match<grammar::QuantumRegister> /*rule*/, std::string_view /*text*/) {
    builder_.declare_register(statement_, true);
  }
  void handle_match(Match<grammar::ClassicalRegister> /*rule*/, std::string_view /*text*/) {
    builder_.declare_register(statement_, false);
  }

  void handle_match(Match<grammar::DefinitionName> /*rule*/, std::string_view name) { builder_.begin_definition(name); }
  void handle_match(Match<grammar::FormalAngle> /*rule*/, std::string_view name) { builder_.add_formal_angle(name); }
  void handle_match(Match<grammar::FormalQubit> /*rule*/, std::string_view name) { builder_.add_formal_qubit(name); }
  void handle_match(Match<grammar::GateDefinition> /*rule*/, std::string_view /*text*/) {
    builder_.end_definition(false);
  }
  void handle_match(Match<grammar::OpaqueDeclaration> /*rule*/, std::string_view /*text*/) {
    builder_.end_definition(true);
  }

  static void handle_match(Match<grammar::Unsupported> /*rule*/, std::string_view keyword) {
    throw QasmError(fmt::format("{} cannot be simulated", keyword == "if" ? "a condition (\"if\")" : "\"reset\""));
  }
  static void handle_match(Match<grammar::IncludePath> /*rule*/, std::string_view path) {
    if (path != "qelib1.inc") {
      throw QasmError(
          fmt::format("cannot include {}, only \"qelib1.inc\"; copy its definitions into this file", quote_text(path)));
    }
  }

 private:
  void update_line(const char* position) {
    statement_.line += static_cast<size_t>(std::count(line_position_, position, '\n'));
    line_position_ = position;
  }

  QasmBuilder builder_;
  QasmStatement statement_;
  const char* line_position_;  // The position up to which lines have been counted.
  uint32_t expression_depth_ = 0;
};

template <typename Rule>
struct Action : pegtl::nothing<Rule> {};

template <typename Rule>
requires requires(QasmParser parser) { parser.handle_match(QasmParser::Match<Rule>(), ""); }
struct Action<Rule> {
  template <typename Input>
  static void apply(const Input& input, QasmParser& parser) {
    parser.handle_match(QasmParser::Match<Rule>(), input.string_view());
  }
};

template <typename Rule>
struct Control : pegtl::normal<Rule> {};

template <typename Rule>
struct Control<grammar::Required<Rule>> : pegtl::normal<grammar::Required<Rule>> {
  template <typename Input>
  static void failure(const Input& input, QasmParser& parser) {
    parser.throw_syntax_error(Rule::kDescription, {input.current(), input.size()});
  }
};

// The rule inside Nested is required, so it succeeds or throws.
template <typename Rule>
struct Control<grammar::Nested<Rule>> : pegtl::normal<grammar::Nested<Rule>> {
  template <typename Input>
  static void start(const Input& /*input*/, QasmParser& parser) {
    parser.enter_expression();
  }
  template <typename Input>
  static void success(const Input& /*input*/, QasmParser& parser) {
    parser.leave_expression();
  }
};

}  // namespace

QasmCircuit parse_qasm(std::string_view text, std::string_view source_name) {
  text = remove_byte_order_mark(text);
  QasmParser parser(text);
  try {
    pegtl::memory_input<pegtl::tracking_mode::lazy> input(text.data(), text.size(), "");
    pegtl::parse<grammar::Program, Action, Control>(input, parser);
  } catch (const QasmError& error) {
    throw InvalidInput(fmt::format("{}: line {}: {}", source_name, parser.get_line(), error.what()));
  }
  return parser.release_circuit();
}

}  // namespace paulimesh
