#include "compiler/angle.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

namespace paulimesh {
namespace {

constexpr double kPi = std::numbers::pi;

ReducedAngle reduce_constant(double angle) { return reduce_angle({{{0, Pauli::kX}}, angle, {}}, {}); }

ReducedAngle reduce_parameter(double value) { return reduce_angle({{{0, Pauli::kX}}, 0, {{0, 1}}}, {&value, 1}); }

TEST(AngleTest, ReductionKeepsSineAndCosine) {
  for (const double angle : {0.1, -0.1, kPi / 4, -3 * kPi / 4, 2.0, -5.0, 1e6, -1e10, 9.87654321e14}) {
    const auto [quarter_turns, residual] = reduce_constant(angle);
    EXPECT_LE(std::abs(residual), kPi / 4);
    EXPECT_NEAR(std::sin(quarter_turns * kPi / 2 + residual), std::sin(angle), 2e-15) << angle;
    EXPECT_NEAR(std::cos(quarter_turns * kPi / 2 + residual), std::cos(angle), 2e-15) << angle;
  }
}

TEST(AngleTest, OnlyConstantsAreRoundedToAQuarterTurn) {
  EXPECT_EQ(reduce_constant(-kPi / 2 + 5e-15).quarter_turns, 3);
  EXPECT_EQ(reduce_constant(-kPi / 2 + 5e-15).residual, 0);
  EXPECT_NE(reduce_constant(-kPi / 2 + 5e-14).residual, 0);
  EXPECT_NE(reduce_parameter(kPi / 2 + 5e-15).residual, 0);
  EXPECT_EQ(reduce_parameter(kPi / 2).residual, 0);
}

TEST(AngleTest, RejectsAnAngleBeyondTheLimit) { EXPECT_THROW(reduce_parameter(1e16), InvalidInput); }

}  // namespace
}  // namespace paulimesh
