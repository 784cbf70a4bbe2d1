#include "circuit/model/portable_math.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

namespace paulimesh::portable_math {
namespace {

// The reference has 11 more bits, so it shows an error of half a unit in the last place.
void expect_correctly_rounded(double actual, long double expected) {
  EXPECT_LE(std::abs(actual - expected), 0.502L * std::ldexp(1.0L, std::ilogb(actual) - 52)) << actual;
}

TEST(PortableMathTest, RoundsCorrectly) {
  std::mt19937_64 generator(1);
  std::uniform_real_distribution<double> distribution(-1, 1);
  for (int sample = 0; sample < 2000; ++sample) {
    const double unit = distribution(generator);
    const double value = std::ldexp(distribution(generator), sample % 60 - 30);
    const long double wide_unit = unit;
    const long double wide_value = value;
    expect_correctly_rounded(compute_sin(value), std::sin(wide_value));
    expect_correctly_rounded(compute_cos(value), std::cos(wide_value));
    expect_correctly_rounded(compute_tan(value), std::tan(wide_value));
    expect_correctly_rounded(compute_asin(unit), std::asin(wide_unit));
    expect_correctly_rounded(compute_acos(unit), std::acos(wide_unit));
    expect_correctly_rounded(compute_atan2(value, unit), std::atan2(wide_value, wide_unit));
    expect_correctly_rounded(compute_exp(512 * unit), std::exp(512 * wide_unit));
    expect_correctly_rounded(compute_log(std::abs(value)), std::log(std::abs(wide_value)));
    expect_correctly_rounded(compute_pow(std::abs(value), 8 * unit), std::pow(std::abs(wide_value), 8 * wide_unit));
  }
}

TEST(PortableMathTest, HandlesSpecialArguments) {
  EXPECT_EQ(compute_acos(-1), std::numbers::pi);
  EXPECT_EQ(compute_atan(INFINITY), std::numbers::pi / 2);
  EXPECT_EQ(compute_pow(-2, 3), -8);
  EXPECT_EQ(compute_pow(0, 2), 0);
  EXPECT_EQ(compute_pow(0, -1), INFINITY);
  EXPECT_EQ(compute_exp(-INFINITY), 0);
  EXPECT_EQ(compute_exp(710), INFINITY);
  EXPECT_EQ(compute_log(0), -INFINITY);
  for (const double result :
       {compute_pow(-2, 0.5), compute_log(-1), compute_asin(2), compute_sin(INFINITY), compute_exp(NAN)}) {
    EXPECT_TRUE(std::isnan(result));
  }
}

}  // namespace
}  // namespace paulimesh::portable_math
