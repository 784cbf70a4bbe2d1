#include "circuit/qasm/qasm_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The statements start on line 2.
QasmCircuit parse_statements(const std::string& statements, const ParseOptions& options = {}) {
  QasmContext context{options};
  return parse_qasm("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; creg c[2];\n" + statements, "a.qasm", context);
}

std::vector<std::string> list_rotations(const std::string& statements) {
  std::vector<std::string> rotations;
  for (const UnitaryGate& gate : parse_statements(statements).gates) {
    for (const Rotation& rotation : gate.rotations) {
      rotations.push_back(fmt::format("{}: {}", format_pauli(rotation.generator), rotation.constant));
    }
  }
  return rotations;
}

// Defines g0 to g`depth` on one line. Each applies the previous gate twice.
std::string define_doubling_gates(int depth, std::string_view innermost_body) {
  std::string text = fmt::format("gate g0 a {{ {} }}", innermost_body);
  for (int level = 0; level < depth; ++level)
    text += fmt::format("gate g{0} a {{ g{1} a; g{1} a; }}", level + 1, level);
  return text;
}

TEST(QasmReaderTest, EvaluatesExpressions) {
  const std::vector<std::pair<std::string, double>> cases = {{"1-2-3", -4},
                                                             {"8/4/2", 1},
                                                             {"1+2*3", 7},
                                                             {"-2^2", -4},
                                                             {"2^3^2", 512},
                                                             {"2^-1", 0.5},
                                                             {"2*-3", -6},
                                                             {"-(1+2)*+2", -6},
                                                             {"1.e-05", 1e-5},
                                                             {".5E+1", 5},
                                                             {"sqrt (4)", 2},
                                                             {"ln(exp(2))", 2},
                                                             {"cos(0)+sin(0)+tan(0)", 1},
                                                             {"acos(-1)/2", std::numbers::pi / 2},
                                                             {"3*pi // comment\n /4", 3 * std::numbers::pi / 4}};
  for (const auto& [expression, expected] : cases) {
    const QasmCircuit circuit = parse_statements("rz(" + expression + ") q[0];");
    EXPECT_DOUBLE_EQ(circuit.gates.at(0).rotations.at(0).constant, expected) << expression;
  }
}

TEST(QasmReaderTest, BroadcastsOverConsecutiveRegisters) {
  EXPECT_THAT(list_rotations("qreg r[2]; rzx(1) r, q; rzx(2) q[1], r;"),
              ElementsAre("X0 Z2: 1", "X1 Z3: 1", "Z1 X2: 2", "Z1 X3: 2"));
}

TEST(QasmReaderTest, ExpandsDefinitionsThatShadowNamedGates) {
  EXPECT_THAT(list_rotations("gate ryy(t) a, b { rx(t) b; barrier a; rz(2*t) a; }"
                             "gate gate_1(s, t) a, b { ryy(s - t) b, a; U(0, 0, t) a; } gate_1(3, 1) q[0], q[1];"),
              ElementsAre("X0: 2", "Z1: 4", "Z0: 1"));
}

TEST(QasmReaderTest, IgnoresBarriersDelaysAndFinalMeasurements) {
  EXPECT_THAT(
      list_rotations("opaque delay(t) a; opaque delay_12(t) a; delay(10) q; delay_12(20) q; gphase(1) q; gphase(1);"
                     " measure q[0] -> c[0]; barrier q; rx(1) q[1]; measure q -> c;"),
      ElementsAre("X1: 1"));
}

TEST(QasmReaderTest, SplitsOnlyLargeDefinitions) {
  EXPECT_EQ(parse_statements(define_doubling_gates(8, "t a;") + "g8 q[0];").gates.size(), 1);
  EXPECT_EQ(parse_statements(define_doubling_gates(10, "t a;") + "g10 q[0];").gates.size(), 4);
}

TEST(QasmReaderTest, NamesLineOfInvalidStatements) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"measure q -> c;\n\ncx q[1], q[0];", "4: gate \"cx\" acts on q[1], which is measured on line 2"},
      {"x q;\r\nreset q[0];", "3: \"reset\" of q[0] follows a gate"},
      {"// if\nif (c == 1) x q[0];", "3: a condition (\"if\") cannot be simulated"},
      {"opaque g a;\ng q[0];", "3: opaque gate \"g\" cannot be simulated"},
      {"include \"other.inc\";", "2: cannot include \"other.inc\""},
      {"H q[0];", "2: unknown gate \"H\"; OpenQASM gate names are lowercase"},
      {"h q[0]\nh q[1];", "3: expected ';' in the statement that starts on line 2, got \"h q[1];\""},
      {"h q[0]; }", "2: expected a statement, got \"}\""},
      {"gate g a { h a;", "2: expected '}', got the end of the file"},
      {"h q[2];", "2: index 2 is out of range for size 2"},
      {"h q[4294967296];", "2: the number \"4294967296\" is out of range"},
      {"h c[0];", "2: expected a qubit as an operand, got a bit"},
      {"cx q[0];", "2: gate \"cx\" takes 2 qubits, got 1"},
      {"rz(1, 2) q[0];", "2: gate \"rz\" takes 1 angle, got 2"},
      {"cx q, q[0];", "2: a qubit is repeated"},
      {"qreg r[3]; cx q, r;", "2: gate \"cx\" has registers of sizes 2 and 3"},
      {"measure q -> c[0];", "2: cannot assign 2 elements to 1 bit"},
      {"rz(1/0) q[0];", "2: an angle of gate \"rz\" evaluates to inf"},
      {"rz(theta) q[0];", "2: unknown name \"theta\""},
      {"rz(log(2)) q[0];", "2: unknown function \"log\""},
      {"rz(1+) q[0];", "2: expected an expression"},
      {"qreg c[1];", "2: \"c\" is already declared"},
      {"qreg r[4095];", "2: register \"r\" of size 4095 exceeds the limit of 4096 qubits"},
      {"gate g a {} gate g a {}", "2: gate or subroutine \"g\" is already defined"},
      {"gate g a, a {}", "2: \"a\" is already declared"},
      {"gate g a {\n g a; }", "3: unknown gate \"g\""},
      {"gate g a { h q[0]; }", "2: a definition cannot use the global variable \"q\""},
      {"rz(" + std::string(100'000, '('), "2: an expression exceeds the limit of 100 nested levels"},
      {"rz(" + std::string(100'000, '-'), "2: an expression exceeds the limit of 100 nested levels"},
      {define_doubling_gates(200, "t a;"), "2: gate \"g100\" exceeds the limit of 100 nested definitions"},
      {define_doubling_gates(90, "t a;") + "g90 q;", "2: the circuit exceeds the limit of 16000000 rotations"},
      {define_doubling_gates(90, "") + "g90 q;", "2: the expanded circuit exceeds the limit"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_statements(test_case.first); },
                testing::ThrowsMessage<InvalidInput>(HasSubstr("a.qasm: line " + test_case.second)));
  }
}

TEST(QasmReaderTest, AllowsKeywordsOfVersion3AndSharedNames) {
  EXPECT_THAT(list_rotations("qreg pi[1]; gate ctrl(in, a) a { rx(in + a) a; } ctrl(1/2, pi - pi) pi[0];"),
              ElementsAre("X2: 0.5"));
}

TEST(QasmReaderTest, RefusesArgumentBeyondThePortableSine) {
  EXPECT_THROW(parse_statements("rx(sin(1e19)) q[0];"), InvalidInput);
}

TEST(QasmReaderTest, ExpandsLargeCircuitAfterCheckingItsSize) {
  const std::string text = "qreg q[1];" + define_doubling_gates(18, "t a;") + "g18 q;";
  QasmContext context;
  const QasmCircuit circuit = parse_qasm(text, "a.qasm", context);
  ASSERT_EQ(circuit.gates.size(), 1024);
  EXPECT_EQ(circuit.gates.back().rotations.size(), 256);
  EXPECT_GT(context.byte_count, 32 << 20);
  QasmContext limited_context{.max_byte_count = context.byte_count - 1};
  EXPECT_THAT([&] { parse_qasm(text, "a.qasm", limited_context); },
              testing::ThrowsMessage<InvalidInput>(HasSubstr("a.qasm: the gates take")));
}

TEST(QasmReaderTest, ValidatesWithoutStoringGates) {
  EXPECT_THAT(parse_statements("h q;", {.stores_qasm_gates = false}).gates, testing::IsEmpty());
  EXPECT_THROW(parse_statements("h q; rx(1/0) q;", {.stores_qasm_gates = false}), InvalidInput);
}

}  // namespace
}  // namespace paulimesh
