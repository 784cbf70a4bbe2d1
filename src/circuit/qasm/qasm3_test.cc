#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numbers>

#include "circuit/qasm/qasm_reader.h"

// tests/input/test_openqasm3.py compares modifiers and exported programs with their matrices.
namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kHeader = "OPENQASM 3.0; include \"stdgates.inc\"; qubit[4] q; bit[4] c;\n";

// Lists the rotations, with each input as the parameter of the index that is the last digit in its name.
std::string format_program(const std::string& text, std::optional<std::span<const double>> values = {}) {
  QasmContext context{
      .find_parameter = [](const std::string& name) { return name[name.find_last_of("0123456789")] - '0'; },
      .parameter_values = values};
  std::vector<std::string> rotations;
  for (const UnitaryGate& gate : parse_qasm(text, "a.qasm", context).gates) {
    for (const Rotation& rotation : gate.rotations) {
      std::string& entry =
          rotations.emplace_back(fmt::format("{}={:.4}", format_pauli(rotation.generator), rotation.constant));
      for (const ParameterTerm& term : rotation.parameter_terms)
        entry += fmt::format("{:+}p{}", term.scale, term.parameter);
    }
  }
  return fmt::format("{}", fmt::join(rotations, " "));
}

TEST(Qasm3Test, EvaluatesExpressions) {
  constexpr double kPi = std::numbers::pi;
  const std::vector<std::pair<std::string, double>> cases = {{"int(7 / 2)", 3},
                                                             {"int(-7 / 2)", -3},
                                                             {"7.0 / 2", 3.5},
                                                             {"7 % 4 + mod(9, 4)", 4},
                                                             {"-2 ** 2", -4},
                                                             {"2 ** 3 ** 2", 512},
                                                             {"2 ** -1", 0.5},
                                                             {"6 ^ 3", 5},
                                                             {"1 << 2 + 1", 8},
                                                             {"6 & 3 | 8", 10},
                                                             {"0x1F + 0b11 + 0o7 + 1_000", 1041},
                                                             {"\u03c0 + tau", 3 * kPi},
                                                             {"log(euler)", 1},
                                                             {"arccos(0) + arcsin(1) + 4 * arctan(1)", 2 * kPi},
                                                             {"floor(2.5) + ceiling(2.5)", 5},
                                                             {"int(2.9) / 2", 1},
                                                             {"float(1) / 2", 0.5},
                                                             {"int[4](9)", -7},
                                                             {"uint[2](7)", 3},
                                                             {"angle(-pi / 2)", 1.5 * kPi},
                                                             {"angle[2](1.4)", kPi / 2},
                                                             {"angle(pi) * 3", kPi},
                                                             {"float[32](0.1)", 0.1F},
                                                             {"int(\"0110\")", 6},
                                                             {"popcount(\"1011\")", 3},
                                                             {"rotl(uint[4](9), 1)", 3},
                                                             {"uint[4](6)[1]", 1},
                                                             {"2 > 1 && !(1 == 2)", 1},
                                                             {"true || 1 / 0 == 1", 1},
                                                             {"sizeof(q[1:2] ++ q[0])", 3},
                                                             {"1 /* c */ + 1", 2}};
  for (const auto& [expression, expected] : cases) {
    QasmContext context;
    const QasmCircuit circuit = parse_qasm(fmt::format("{}rz({}) q[0];", kHeader, expression), "a.qasm", context);
    EXPECT_DOUBLE_EQ(circuit.gates.at(0).rotations.at(0).constant, expected) << expression;
  }
}

struct TypedCase {
  std::string statements;
  std::string expression;
  double expected;
};

void expect_values(const std::vector<TypedCase>& cases) {
  for (const auto& [statements, expression, expected] : cases) {
    SCOPED_TRACE(statements + expression);
    QasmContext context;
    const std::string text = fmt::format("{}{} rz(0.5 + float({})) q[0];", kHeader, statements, expression);
    EXPECT_DOUBLE_EQ(parse_qasm(text, "a.qasm", context).gates.at(0).rotations.at(0).constant, 0.5 + expected);
  }
}

TEST(Qasm3Test, BitOperatorsKeepTheWidth) {
  const std::string registers = R"(bit[8] a = "10001111"; bit[8] b = "01110000";)";
  expect_values({{"bit a = 1; bit b = ~(a & a);", "b", 0},
                 {"bit a = 1;", "a << 1", 0},
                 {"", "~(true ^ false)", 0},
                 {registers, "popcount(~(a | b))", 0},
                 {registers, "rotl(a, 2)", 0b00111110},
                 {registers, "a << 1", 0b00011110},
                 {registers, "(a & b) ++ ~a", 0b01110000 << 8},
                 {"uint[4] a = 9; uint[4] b = 3;", "rotl(a ^ b, 1)", 5},
                 {"uint[4] a = 9;", "~(3 & a)", 14},
                 {"uint[4] a = 9;", "a | 16", 25},
                 {"uint[4] a = 9; uint[6] b = 32;", "~(a | b)", 22},
                 {"int[4] a = -1;", "popcount(a)", 4},
                 {"int[4] a = -8;", "rotl(a, 1)", 1},
                 {"int[4] a = -8;", "a >> 1", -4},
                 {R"(int[32] a = 15; a[4:7] = "1010";)", "a", 0xAF},
                 {R"(array[int, 3] a = {4, 5, 6}; bit[2] b = "10";)", "a[b]", 6}});
}

TEST(Qasm3Test, UnsignedIntegersHave64Bits) {
  const std::string maximum = "uint[64] a = 0; a -= 1;";
  expect_values({{"uint[64] a = 1; a <<= 63; a >>= 62;", "a", 2},
                 {maximum, "a > 0 && a == 0xFFFFFFFFFFFFFFFF && a == 18446744073709551615", 1},
                 {maximum, "a", 0x1p64},
                 {maximum, "a % 10", 5},
                 {maximum, "int(a / (1 << 62))", 3},
                 {maximum, "a * a + (a + 3)", 3},
                 {maximum, "int[64](a)", -1},
                 {maximum, "popcount(bit[64](a))", 64},
                 {"uint a = 0; a -= 1;", "a >> 61", 7},
                 {"uint[8] a = 1;", "a - 3", -2},
                 {"", "uint[64](1e19) >> 60", 8},
                 {"int[128] a = -5;", "a", -5}});
}

TEST(Qasm3Test, SizedAnglesAndFloatsAreRounded) {
  constexpr double kUnit = std::numbers::pi / 8;
  const std::string angles = "angle[4] a = 7 * (pi / 8); angle[4] b = pi / 8; angle[4] d = 5 * (pi / 4);";
  expect_values({{angles, "a + b", 8 * kUnit},
                 {angles, "b - a", 10 * kUnit},
                 {angles, "a / uint[4](2)", 3 * kUnit},
                 {angles, "2 * d", 4 * kUnit},
                 {angles, "d / b", 10},
                 {angles, "-a", 9 * kUnit},
                 {angles, "~a", 8 * kUnit},
                 {angles, "a & d", 2 * kUnit},
                 {angles, "d << 1", 4 * kUnit},
                 {angles, "d >> 2", 2 * kUnit},
                 {angles, "rotr(a, 1)", 11 * kUnit},
                 {angles, "a + angle[5](pi / 16)", 7.5 * kUnit},
                 {angles, "angle[3](a)", 8 * kUnit},
                 {angles, "angle[2](d)", 8 * kUnit},
                 {angles, "uint(bit[4](d)) + d[1] + popcount(a)", 14},
                 {angles, "d == -3 * pi / 4 && d < 2 * pi", 1},
                 {"", R"(angle[4]("0100"))", 4 * kUnit},
                 {"", "angle[1](bit(1))", 8 * kUnit},
                 {"", "angle[8](tau * (127.0 / 512))", 4 * kUnit},
                 {"", "angle[64](-pi / 2) >> 1", 6 * kUnit},
                 {"", "angle[8](11 * (pi / 128)) / angle[8](pi / 128)", 11},
                 {"", "angle(11 * (pi / 128)) / angle(pi / 128)", 11},
                 {"", "angle(3) ** 2", 9},
                 {"float[32] a = 16777216;", "a + 1 - a", 0},
                 {"", "float[16](2049)", 2048}});
  EXPECT_EQ(format_program("input float a0; qubit q; rx(angle[2](a0)) q;", std::vector{1.4}), "X0=1.571");
}

TEST(Qasm3Test, DurationsHaveRatios) {
  expect_values({{"duration a = 40ns;", "a / 0.1 us", 0.4},
                 {"duration a = 1ms; a += 2 * 500\u00b5s;", "-a / 2 / 1s", -1e-3},
                 {"", "(30dt - 1e1dt) / 5dt", 4},
                 {"", "1us > 999ns", 1}});
}

TEST(Qasm3Test, RangesApplyToAnyDimension) {
  const std::string matrix = "array[int, 3, 2] a = {{1, 2}, {3, 4}, {5, 6}}; int sum = 0;";
  expect_values({{matrix + "for int v in a[0:1, 1] sum += v;", "sum", 6},
                 {matrix + "for int v in a[{0, 2}, 1] sum += v;", "sum", 8},
                 {matrix, "a[1:2, 1:1][1][0]", 6},
                 {matrix + "a[1:2, 0] = a[0:1, 1];", "10 * a[1, 0] + a[2, 0]", 24},
                 {matrix + "a[1:2, 0:1] = a[0:1];", "10 * a[1, 0] + a[2, 0]", 13},
                 {"", "sizeof(q[1:2:4])", 2}});
}

TEST(Qasm3Test, InexactIntegerDivisionMustBeExplicitInAGateArgument) {
  expect_values({{"const int half = 7 / 2;", "half", 3},
                 {"", "floor(7 / 2) + 8 / 2 + sizeof(q[0:5 / 2])", 10},
                 {"float unused = 1 / 2; int a = 0; if (3 / 2 == 1) a = 2;", "a", 2}});
  for (const auto* statements :
       {"rx(1 / 2) q;", "pow(1 / 2) @ x q;", "rx(-(3 / 2) * pi) q;", "rx(sin(2 ** (1 / 2))) q;", "rx(floor(-7 / 2)) q;",
        "float a = 1 / 2; rx(a) q;", "angle[8] a = 3 / 2; rx(2 * a) q;", "for float a in {1 / 2} rx(a) q;",
        "def f(int a) -> float { return a / 2; } ctrl @ gphase(f(1)) q[0];", "input float a0; rx(1 / 2 * a0) q;"}) {
    EXPECT_THAT([&] { format_program(std::string(kHeader) + statements); },
                testing::ThrowsMessage<InvalidInput>(HasSubstr("depends on an integer division")))
        << statements;
  }
}

TEST(Qasm3Test, OlderJobOpensDespiteAmbiguousInput) {
  QasmContext context{.options = {.arithmetic_version = 2}};
  const auto* text = "qubit q; rx(3 / 2) q;\n#pragma braket noise bit_flip(0.2) q";
  EXPECT_EQ(parse_qasm(text, "a.qasm", context).gates.at(0).rotations.at(0).constant, 1);
}

TEST(Qasm3Test, RefusesInputThatItsTypeCannotRepresent) {
  for (const double value : {2.5, 4.0, -1.0}) {
    EXPECT_THAT([&] { format_program("input uint[2] n0;", std::vector{value}); },
                testing::ThrowsMessage<InvalidInput>(HasSubstr("\"n0\" cannot represent its value")));
  }
}

TEST(Qasm3Test, ExecutesStatements) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"gate g(theta, phi) b, a { rx(theta / 2) a; rz(phi) b; } g(1, 2) q[0], q[1];", "X1=0.5 Z0=2"},
      {"rx(1) q[1:-1];", "X1=1 X2=1 X3=1"},
      {"rx(1) q[2:-1:0];", "X2=1 X1=1 X0=1"},
      {"rx(1) q[:1]; ry(1) q[2:]; rz(1) q[:-2:];", "X0=1 X1=1 Y2=1 Y3=1 Z3=1 Z1=1"},
      {"rx(1) q[{3, 0}]; ry(1) q[-1];", "X3=1 X0=1 Y3=1"},
      {"let r = q[3] ++ q[0:1]; rzx(1) r[0], r[1:2];", "X0 Z3=1 X1 Z3=1"},
      {"const int n = 2; qubit[n] r; qubit s; rx(1) r[n - 1]; rx(1) s;", "X5=1 X6=1"},
      {"for int i in [3:-2:0] rx(i) q[i]; for int i in [1:0] x q;", "X3=3 X1=1"},
      {"for float a in {1, 3} rx(a / 2) q[0];", "X0=0.5 X0=1.5"},
      {"for uint i in [0:9] { if (i == 1) continue; else if (i > 2) break; rx(1) q[i]; }", "X0=1 X2=1"},
      {"int i = 1; while (i < 4) { rx(i) q[0]; i *= 2; }", "X0=1 X0=2"},
      {"int i = 1; { int i = 2; rx(i) q[0]; } rx(i) q[0];", "X0=2 X0=1"},
      {"for int i in [0:2] switch (i) { case 0, 2 { rx(1) q[i]; } default { ry(1) q[i]; } }", "X0=1 Y1=1 X2=1"},
      {"array[float, 2, 2] a = {{1, 2}, {3, 4}}; a[1, 0] += 2; for float v in a[1] rx(v) q[0];", "X0=5 X0=4"},
      {"c = \"0010\"; c[2:3] = \"10\"; for int i in [0:3] if (c[i]) rx(1) q[i];", "X1=1 X3=1"},
      {"def f(int n) -> int { if (n < 2) return 1; return n * f(n - 1); } rx(f(4)) q[0];", "X0=24"},
      {"def f(qubit[2] r, float a) { rzx(a / 2) r[1], r[0]; } f(q[2:3], 1);", "X2 Z3=0.5"},
      {"def f(mutable array[int, #dim = 1] a) { a[0] = sizeof(a); } array[int, 3] b; f(b); rx(b[0]) q[0];", "X0=3"},
      {"array[int, 1] a = {1}; array[int, 1] b = a; b[0] = 2; rx(a[0]) q[0];", "X0=1"},
      {"input float b1; input angle[32] a0; rx(2 * (a0 - b1) / 4 + 1) q[0];", "X0=1+0.5p0-0.5p1"},
      {"input array[float, 2] w; gate g(a) r { rx(-a) r; } g(w[1]) q[0];", "X0=-0-1p1"},
      {"input float k0; pow(k0) @ rz(1) q[0];", "Z0=0+1p0"},
      {"pow(1024) @ rz(1) q[0]; inv @ pow(-2) @ rx(1) q[0]; pow(0) @ h q;", "Z0=1024 X0=2"},
      {"gate cx a, b { ctrl @ U(pi, 0, pi) a, b; } cx q[0], q[1];", "Z0=1.571 X1=1.571 Z0 X1=-1.571"},
      {"#pragma a b\n@note 'x\nstretch s; duration d = 2 * 1.5 us + durationof({x q;}); delay[d + s] q;"
       "box[10ns] { rx(1)[16dt] q[0]; } barrier; gphase(1);",
       "X0=1"},
      {"reset q; rx(1) q[0]; c = measure q; measure q[0] -> c[1]; bit b = measure q[1]; measure q; int n = int(c) + 1;",
       "X0=1"},
      {"#pragma braket verbatim\nbox { rx(1) q[0]; }\n#pragma braket result expectation z(q[0])", "X0=1"},
      {"gate nop a { rx(1) a; } gate v a { ry(1) a; } nop q[0]; v q[0];", "X0=1 Y0=1"},
      {"rx(1) q[0]; end; rx(2) q[0];", "X0=1"},
  };
  for (const auto& [statements, expected] : cases) {
    EXPECT_EQ(format_program(std::string(kHeader) + statements), expected) << statements;
  }
}

TEST(Qasm3Test, DetectsVersionWithoutHeader) {
  EXPECT_EQ(format_program("qreg q[1]; rx(3/2) q;"), "X0=1.5");
  EXPECT_EQ(format_program("qubit q; rx(3^2) q;"), "X0=1");
  EXPECT_EQ(format_program("rx(3^2) $5;"), "X5=1");
}

TEST(Qasm3Test, EvaluatesNonlinearInputsAtOnePoint) {
  const std::string text = "input float a0; input int n1; qubit q; for int i in [1:n1] rx(a0 ** 2) q;";
  EXPECT_EQ(format_program(text, std::vector<double>{3, 2}), "X0=9 X0=9");
  EXPECT_THAT([&] { format_program(text); },
              testing::ThrowsMessage<InvalidInput>(HasSubstr("not linear in its inputs")));
}

TEST(Qasm3Test, DescribesProgramThatNeedsInputValues) {
  const QasmDescription description = describe_qasm(
      "input int z; const int n = 2; qubit[n] q; for int i in [0:z] h q; input array[float, n] a; qubit r;", "a.qasm");
  EXPECT_EQ(description.circuit.qubit_count, 3);
  EXPECT_THAT(description.input_names, ElementsAre("z", "a[0]", "a[1]"));
}

TEST(Qasm3Test, NamesLineOfInvalidStatements) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"c = measure q;\nif (c[0] == 1) x q[1];", "3: a condition depends on a measurement; a dynamic circuit"},
      {"c[0] = measure q[0]; while (c[0] && true) {}", "2: a condition depends on a measurement"},
      {"c[0] = measure q[0]; rx(c[0] * pi) q[1];", "2: an angle depends on a measurement"},
      {"measure q[0]; ctrl @ x q[0], q[1];", "2: gate \"x\" acts on q[0], which is measured on line 2"},
      {"for int i in [0:1] {\nreset q[0]; h q[0]; }", "3: \"reset\" of q[0] follows a gate"},
      {"float a; rx(a) q;", "2: an angle depends on a variable that has no value"},
      {"rx(pi ^ 2) q;", "2: ^ is the exclusive or of integers in OpenQASM 3; the power is **"},
      {"rx(1 / 0) q;", "2: the integer 1 is divided by 0"},
      {"rx(2 ** 64) q;", "2: an operation on the integers"},
      {"\n#pragma braket noise bit_flip(0.2) q[0]\n", "3: the pragma or annotation \"#pragma braket noise"},
      {"pragma braket unitary([[0, 1], [1, 0]]) q[0]", "2: the pragma or annotation"},
      {"#pragma braket other q[0]", "2: the pragma or annotation"},
      {"pragma qiskit.simulator noise model a", "2: the pragma or annotation"},
      {"@noise profile a\nx q;", "2: the pragma or annotation"},
      {"#include \"gates.inc\"", "2: expected #pragma"},
      {"rx(1dt / 1ns) q;", "2: an angle depends on the timing of a device"},
      {"if (1dt + 1ns > 1ns) x q;", "2: a condition depends on the timing of a device"},
      {"rx(2 * durationof({x q;}) / 1ns) q;", "2: an angle depends on the timing of a device"},
      {"stretch s; rx((s + 1ns) / 1ns) q;", "2: an angle depends on a variable that has no value"},
      {"rx(1 / 1ns) q;", "2: the operator is not defined for an int and a duration"},
      {"uint[128] a = 1; a <<= 100;", "2: a bitwise operator takes at most 64 bits, got 128"},
      {"uint[128] a = -1;", "2: -1 as a uint exceeds 64 bits"},
      {"rx(1 << 64) q;", "2: an operation on the integers"},
      {"c = 1; rx(angle[8](c)) q;", "2: 4 bits can only be converted to an angle[4]"},
      {std::string("x\0 \0q\0;\0", 8), "2: the encoding is not UTF-8"},
      {"x q[-5:1];", "2: index -5 is out of range for size 4"},
      {"v q[0];\nctrl @ U(1, 2, 3) q[0], q[1];", "3: the program has Braket's gates or pragmas and a modifier on U"},
      {"pow(0.5) @ U(1, 2, 3) q;\n#pragma braket result state_vector", "3: the program has Braket's gates"},
      {"x q[0:4];", "2: index 4 is out of range for size 4"},
      {"x q[2:1];", "2: a subscript selects no element"},
      {"x q[0:0:1];", "2: the step of a range is 0"},
      {"x q[0.5];", "2: expected an integer as an index, got a float"},
      {"x $0;", "2: a program cannot have both declared and physical qubits"},
      {"ctrl(2) @ x q[0], q[1];", "2: gate \"x\" takes 3 qubits, got 2"},
      {"ctrl(0) @ x q[0];", "2: gate \"x\" has 1 operands, and cannot take 0 further controls"},
      {"pow(0.5) @ dcx q[0], q[1];", "2: a power that is no integer needs"},
      {"const int n = 1; n = 2;", "2: cannot assign to \"n\", which is constant"},
      {"q[0] = q[1];", "2: cannot assign to a qubit"},
      {"def f(qubit[2] r) {} f(q);", "2: cannot assign 4 elements to 2"},
      {"def f(mutable array[int, 2] b) {} array[int, 3] a; f(a[0:1]);", "2: a mutable argument must be an array"},
      {"c = 0; let d = c[0:1];", "2: an alias must consist of qubits"},
      {"let d = c[0:1]; d = measure q[0:1]; c = 0;", "2: after an alias of bits"},
      {"pow(1e60) @ pow(1e60) @ rx(1) q;", "2: an angle of gate \"rx\" evaluates to"},
      {"break;", "2: \"break\" is only allowed in a loop"},
      {"{ qubit r; }", "2: \"qubit\" is only allowed outside of blocks"},
      {"extern f(int) -> int;", "2: \"extern\" cannot be simulated"},
      {"complex z;", "2: complex numbers are not supported"},
      {"\n/* x q;", "3: the comment that starts with \"/*\" has no end"},
      {"def f() { f(); } f();", "2: a sequence of calls exceeds the limit of 100 nested levels"},
      {std::string(100'000, '{'), "2: a block exceeds the limit of 100 nested levels"},
      {"array[int, 1000, 1000] a;", "2: size 1000 exceeds the limit of 1000000 elements"},
      {"pow(1e12) @ h q[0];", "2: the circuit exceeds the limit of 16000000 rotations"},
      {"qubit[99] r; ctrl(4) @ ctrl(15) @ x q[0], q[1], q[2], q[3], r[0], r[1], r[2], r[3], r[4], r[5], r[6], r[7], "
       "r[8],"
       "r[9], r[10], r[11], r[12], r[13], r[14], r[15];",
       "2: a gate with modifiers exceeds the limit of 300000 rotations"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { format_program(std::string(kHeader) + test_case.first); },
                testing::ThrowsMessage<InvalidInput>(HasSubstr("a.qasm: line " + test_case.second)));
  }
}

TEST(Qasm3Test, EndsEndlessLoopsAtTheStepLimit) {
  for (const auto* loop : {"while (true) {}", "for int i in [0:1 << 62] {}"}) {
    QasmContext context{.step_count = 199'990'000};
    EXPECT_THAT([&] { parse_qasm(loop, "a.qasm", context); },
                testing::ThrowsMessage<InvalidInput>(HasSubstr("exceeds the limit of 200000000")));
  }
}

}  // namespace
}  // namespace paulimesh
