#include "base/arithmetic.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

namespace paulimesh {
namespace {

TEST(ArithmeticTest, GateConstantsMatchTheMathLibrary) {
  for (const double angle : {0.0, 1e-9, -0.025, 0.3, -0.7, std::numbers::pi / 4}) {
    const GateConstants constants = compute_gate_constants(angle);
    EXPECT_DOUBLE_EQ(constants.sine, std::sin(angle));
    EXPECT_DOUBLE_EQ(constants.cosine, std::cos(angle));
    EXPECT_NEAR(static_cast<double>(constants.attenuation),
                -std::log2(std::cos(static_cast<long double>(angle))) * 0x1p52, 1);
  }
}

TEST(ArithmeticTest, FixedPointRoundsToTheNearestUnitForBothSigns) {
  for (const double value : {0.0, 1e-19, 3e-19, 1e-10, 0.1, 1.0, 3.999}) {
    const auto expected = static_cast<FixedPoint>(std::llrint(value / kFixedPointUnit));
    EXPECT_EQ(convert_to_fixed_point(value), expected);
    EXPECT_EQ(convert_to_fixed_point(-value), -expected);
  }
}

}  // namespace
}  // namespace paulimesh
