#include "circuit/model/portable_math.h"

#include <cfloat>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

namespace paulimesh::portable_math {
namespace {

#if LDBL_MANT_DIG == 113
using Quad = long double;
#else
using Quad = __float128;
#endif

constexpr Quad kHalfPi = Quad{1.5707963267948966} + Quad{6.123233995736766e-17} + Quad{-1.4973849048591698e-33};
constexpr Quad kLogOfTwo = Quad{0.6931471805599453} + Quad{2.3190468138462996e-17} + Quad{5.707708438416212e-34};
constexpr double kMaxAngle = 1e18;
constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

int64_t round_to_integer(Quad value) { return static_cast<int64_t>(value + (value < 0 ? -0.5 : 0.5)); }

// Returns sin(angle + quarter_turns x pi/2).
Quad compute_shifted_sin(double angle, int64_t quarter_turns) {
  if (!(std::abs(angle) <= kMaxAngle)) return kNan;
  const int64_t turn_count = round_to_integer(angle / kHalfPi);
  const Quad residual = angle - static_cast<Quad>(turn_count) * kHalfPi;
  const int64_t quadrant = (turn_count + quarter_turns) & 3;
  const bool is_cosine = (quadrant & 1) != 0;
  const Quad square = residual * residual;
  Quad sum = 1;
  for (int order = is_cosine ? 22 : 23; order > 1; order -= 2) sum = 1 - sum * square / (order * (order - 1));
  if (!is_cosine) sum *= residual;
  return quadrant >= 2 ? -sum : sum;
}

// Returns value x (1 + ratio / 3 + ratio^2 / 5 + ...), for |ratio| < 0.04.
Quad sum_odd_series(Quad value, Quad ratio) {
  Quad sum = 0;
  for (int order = 39; order > 0; order -= 2) sum = sum * ratio + Quad{1} / order;
  return value * sum;
}

Quad compute_quad_sqrt(Quad value) {
  const Quad estimate = std::sqrt(static_cast<double>(value));
  return estimate == 0 ? 0 : (estimate + value / estimate) / 2;
}

// Returns the angle of the point (x, y) in the first quadrant.
Quad compute_quadrant_angle(Quad y, Quad x) {
  if (y == 0) return 0;
  if (y > x) return kHalfPi - compute_quadrant_angle(x, y);
  Quad tangent = y / x;
  for (int halving = 0; halving < 2; ++halving) tangent /= 1 + compute_quad_sqrt(1 + tangent * tangent);
  return 4 * sum_odd_series(tangent, -tangent * tangent);
}

Quad compute_angle(Quad y, Quad x) {
  const Quad angle = compute_quadrant_angle(y < 0 ? -y : y, x < 0 ? -x : x);
  const Quad magnitude = x < 0 ? 2 * kHalfPi - angle : angle;
  return y < 0 ? -magnitude : magnitude;
}

Quad compute_complement(double value) { return compute_quad_sqrt((1 - Quad{value}) * (1 + Quad{value})); }

// `value` is positive and finite.
Quad compute_quad_log(double value) {
  int exponent = 0;
  double mantissa = std::frexp(value, &exponent);
  if (mantissa < 1 / std::numbers::sqrt2) {
    mantissa *= 2;
    --exponent;
  }
  const Quad ratio = (Quad{mantissa} - 1) / (Quad{mantissa} + 1);
  return exponent * kLogOfTwo + 2 * sum_odd_series(ratio, ratio * ratio);
}

double round_exponential(Quad value) {
  if (!(value < 800)) return static_cast<double>(value) * kInfinity;
  if (value < -800) return 0;
  const auto exponent = static_cast<int>(round_to_integer(value / kLogOfTwo));
  const Quad residual = value - exponent * kLogOfTwo;
  Quad sum = 1;
  for (int order = 20; order > 0; --order) sum = 1 + sum * residual / order;
  return static_cast<double>(sum * std::ldexp(1.0, exponent / 2) * std::ldexp(1.0, exponent - exponent / 2));
}

}  // namespace

double compute_sin(double angle) { return static_cast<double>(compute_shifted_sin(angle, 0)); }

double compute_cos(double angle) { return static_cast<double>(compute_shifted_sin(angle, 1)); }

double compute_tan(double angle) {
  return static_cast<double>(compute_shifted_sin(angle, 0) / compute_shifted_sin(angle, 1));
}

double compute_asin(double value) {
  return std::abs(value) <= 1 ? static_cast<double>(compute_angle(value, compute_complement(value))) : kNan;
}

double compute_acos(double value) {
  return std::abs(value) <= 1 ? static_cast<double>(compute_angle(compute_complement(value), value)) : kNan;
}

double compute_atan(double value) { return compute_atan2(value, 1); }

double compute_atan2(double y, double x) { return static_cast<double>(compute_angle(y, x)); }

double compute_exp(double value) { return round_exponential(value); }

double compute_log(double value) {
  if (!(value > 0)) return value == 0 ? -kInfinity : kNan;
  return std::isinf(value) ? value : static_cast<double>(compute_quad_log(value));
}

double compute_pow(double base, double exponent) {
  if (exponent == 0 || base == 1) return 1;
  if (std::isnan(base) || (base < 0 && exponent != std::floor(exponent))) return kNan;
  const double sign = base < 0 && std::abs(std::fmod(exponent, 2)) == 1 ? -1 : 1;
  const double magnitude = std::abs(base);
  const bool is_limit = magnitude == 0 || std::isinf(magnitude);
  return sign * round_exponential(exponent * (is_limit ? Quad{compute_log(magnitude)} : compute_quad_log(magnitude)));
}

}  // namespace paulimesh::portable_math
