#pragma once

#include <array>
#include <string_view>
#include <tao/pegtl.hpp>

// The grammar of OpenQASM 2. It never backtracks over a rule that has an action: once the first token of a construct
// has matched, the rest is required.
namespace paulimesh::qasm_grammar {

namespace pegtl = tao::pegtl;
using pegtl::one;
using pegtl::opt;
using pegtl::seq;
using pegtl::sor;
using pegtl::star;

// Matches Rule or reports "expected Rule::kDescription". A type derived from it would not report.
template <typename Rule>
struct Required : seq<Rule> {};
// Matches Rule one level deeper in an expression.
template <typename Rule>
struct Nested : seq<Rule> {};

struct Comment : seq<pegtl::two<'/'>, star<pegtl::not_one<'\n', '\r'>>> {};
struct Spacing : star<sor<pegtl::space, Comment>> {};
template <typename Rule>
struct Token : seq<Rule, Spacing> {};

template <char Character>
struct Symbol : Token<one<Character>> {
  static constexpr std::array kCharacters = {'\'', Character, '\''};
  static constexpr std::string_view kDescription{kCharacters.data(), kCharacters.size()};
};
template <typename Rule>
struct Name : Token<Rule> {
  static constexpr std::string_view kDescription = "a name";
};
template <typename Rule>
struct Integer : Token<Rule> {
  static constexpr std::string_view kDescription = "a non-negative integer";
};
template <typename Rule>
struct List : seq<Rule, star<Symbol<','>, Required<Rule>>> {
  static constexpr std::string_view kDescription = Rule::kDescription;
};
template <typename Rule>
struct OptionalParentheses : opt<Symbol<'('>, opt<List<Rule>>, Required<Symbol<')'>>> {};
using Semicolon = Required<Symbol<';'>>;

struct Digits : pegtl::plus<pegtl::digit> {};
struct Mantissa : sor<seq<Digits, opt<one<'.'>, opt<Digits>>>, seq<one<'.'>, Digits>> {};
struct Number : seq<Mantissa, opt<one<'e', 'E'>, opt<one<'+', '-'>>, Digits>> {};

struct Expression;
struct Factor;
struct Parenthesized : seq<Symbol<'('>, Nested<Required<Expression>>, Required<Symbol<')'>>> {};
struct FunctionCall : seq<pegtl::at<Token<pegtl::identifier>, one<'('>>, Token<pegtl::identifier>, Parenthesized> {};
struct Variable : pegtl::identifier {};
struct Atom : sor<Token<Number>, Parenthesized, FunctionCall, Token<Variable>> {};
template <char Operator, typename Operand>
struct Operation : seq<Symbol<Operator>, Nested<Required<Operand>>> {};
struct Negation : Operation<'-', Factor> {};
struct UnaryPlus : Operation<'+', Factor> {};
struct Factor : sor<Negation, UnaryPlus, seq<Atom, opt<Operation<'^', Factor>>>> {
  static constexpr std::string_view kDescription = "an expression";
};
struct Product : seq<Factor, star<sor<Operation<'*', Factor>, Operation<'/', Factor>>>> {
  static constexpr std::string_view kDescription = Factor::kDescription;
};
struct Expression : seq<Product, star<sor<Operation<'+', Product>, Operation<'-', Product>>>> {
  static constexpr std::string_view kDescription = Factor::kDescription;
};

struct OperandName : pegtl::identifier {};
struct OperandIndex : Digits {};
struct Subscript : seq<Symbol<'['>, Required<Integer<OperandIndex>>, Required<Symbol<']'>>> {
  static constexpr std::string_view kDescription = "'['";
};
struct Operand : seq<Token<OperandName>, opt<Subscript>> {
  static constexpr std::string_view kDescription = "a register or qubit";
};

struct StatementStart : pegtl::success {};
struct GateName : pegtl::identifier {};
struct GateCall : seq<Token<GateName>, OptionalParentheses<Expression>, Required<List<Operand>>, Semicolon> {};
struct Barrier : seq<Token<TAO_PEGTL_KEYWORD("barrier")>, opt<List<Operand>>, Semicolon> {};
struct Arrow : Token<TAO_PEGTL_STRING("->")> {
  static constexpr std::string_view kDescription = "'->'";
};
struct Measurement
    : seq<Token<TAO_PEGTL_KEYWORD("measure")>, Required<Operand>, Required<Arrow>, Required<Operand>, Semicolon> {};
struct Unsupported : sor<TAO_PEGTL_KEYWORD("reset"), TAO_PEGTL_KEYWORD("if")> {};

struct RegisterDeclarator : seq<Required<Name<OperandName>>, Required<Subscript>, Semicolon> {};
struct QuantumRegister : seq<Token<TAO_PEGTL_KEYWORD("qreg")>, RegisterDeclarator> {};
struct ClassicalRegister : seq<Token<TAO_PEGTL_KEYWORD("creg")>, RegisterDeclarator> {};

struct DefinitionName : pegtl::identifier {};
struct FormalAngle : pegtl::identifier {};
struct FormalQubit : pegtl::identifier {};
struct Signature
    : seq<Required<Name<DefinitionName>>, OptionalParentheses<Name<FormalAngle>>, Required<List<Name<FormalQubit>>>> {};
struct BodyStatement : seq<StatementStart, sor<Barrier, Unsupported, GateCall>> {};
struct GateDefinition : seq<Token<TAO_PEGTL_KEYWORD("gate")>, Signature, Required<Symbol<'{'>>, star<BodyStatement>,
                            Required<Symbol<'}'>>> {};
struct OpaqueDeclaration : seq<Token<TAO_PEGTL_KEYWORD("opaque")>, Signature, Semicolon> {};

struct IncludePath : star<pegtl::not_one<'"', '\n'>> {};
struct QuotedPath : seq<one<'"'>, IncludePath, Required<Symbol<'"'>>> {
  static constexpr std::string_view kDescription = "a file name in double quotes";
};
struct Include : seq<Token<TAO_PEGTL_KEYWORD("include")>, Required<QuotedPath>, Semicolon> {};

struct Version : Token<seq<one<'2'>, opt<one<'.'>, one<'0'>>>> {
  static constexpr std::string_view kDescription =
      "version 2.0 (load OpenQASM 3 through Qiskit and the Python package)";
};
struct Header : seq<Token<TAO_PEGTL_KEYWORD("OPENQASM")>, Required<Version>, Semicolon> {};
struct Statement
    : seq<StatementStart, sor<Include, QuantumRegister, ClassicalRegister, GateDefinition, OpaqueDeclaration,
                              Measurement, Barrier, Unsupported, GateCall, Symbol<';'>>> {};
struct EndOfFile : pegtl::eof {
  static constexpr std::string_view kDescription = "a statement";
};
struct Program : seq<Spacing, opt<Header>, star<Statement>, Required<EndOfFile>> {};

}  // namespace paulimesh::qasm_grammar
