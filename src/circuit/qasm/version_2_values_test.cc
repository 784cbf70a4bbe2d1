#include <numbers>

#include <gtest/gtest.h>

#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {
namespace {

// The expected angles are those of commit 313fcf2.
TEST(Version2ValuesTest, OlderJobKeepsTheArithmeticOfItsRelease) {
  constexpr double kPi = std::numbers::pi;
  const std::vector<std::pair<std::string, double>> cases = {
      {"uint[64] u = -1; float v = 1 + (u > 0);", 1},
      {"uint[64] u = -1; float v = u;", -1},
      {"bit[2] c = \"10\"; angle[2] v = angle[2](c);", kPi / 2},
      {"uint[2] u = 3; float v = (u | u) << 1;", 6},
      {"uint[2] u = 3; float v = u << 1;", 2},
      {"uint[4] u = 9; float v = rotl(u, 1) + (u >> 1) + (u & 1) + (u ^ 1) + u / 2 + ~u;", 26},
      {"int[4] i = -1; float v = popcount(i);", 64},
      {"float[16] v = 0.1;", 0.1},
      {"angle[3] a = pi / 4; angle[3] v = a * 3 + a;", kPi},
      {"angle a = 3; angle b = 2; float v = a / b + (a > b);", 2},
      {"angle[2] a = pi; float v = (a == 3.0) + a * 0.5;", kPi / 2}};
  for (const auto& [declarations, expected] : cases) {
    const std::string text = "OPENQASM 3.0; qubit q; " + declarations + " rx(v) q;";
    QasmContext context;
    context.options.arithmetic_version = 2;
    EXPECT_NEAR(parse_qasm(text, "a.qasm", context).gates.at(0).rotations.at(0).constant, expected, 1e-14) << text;
  }
}

TEST(Version2ValuesTest, OlderJobIgnoresTheAnglesInItsOwnCnotGate) {
  const auto count_rotations = [](const std::string& definition) {
    QasmContext context;
    context.options.arithmetic_version = 2;
    return parse_qasm("OPENQASM 3.0; " + definition + " qubit[2] q; cx q[0], q[1];", "a.qasm", context)
        .gates.at(0)
        .rotations.size();
  };
  EXPECT_EQ(count_rotations("gate cx a, b { ctrl @ U(1, 2, 3) a, b; }"), count_rotations(""));
}

}  // namespace
}  // namespace paulimesh
