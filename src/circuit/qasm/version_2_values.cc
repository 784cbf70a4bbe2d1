#include "circuit/qasm/version_2_values.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "circuit/qasm/integer_operators.h"

namespace paulimesh::qasm {
namespace {

Value make_signed_integer(Integer bits) { return wrap_integer(static_cast<int64_t>(bits), Type::kInt, 0); }

double wrap_version_2_angle(double angle, uint32_t width) {
  constexpr double kTwoPi = 2 * std::numbers::pi;
  angle = std::fmod(angle, kTwoPi);
  if (angle < 0) angle += kTwoPi;
  if (width == 0 || width > 52) return angle;
  const double unit = std::ldexp(kTwoPi, -static_cast<int>(width));
  return std::fmod(std::nearbyint(angle / unit) * unit, kTwoPi);
}

uint64_t shift_version_2_bits(Operator operation, const Value& value, int64_t distance) {
  const auto bits = static_cast<uint64_t>(value.integer);
  if (operation == Operator::kRotateLeft || operation == Operator::kRotateRight) {
    const int64_t width = value.width == 0 ? kIntegerWidth : std::min(value.width, kIntegerWidth);
    const int64_t shift = ((operation == Operator::kRotateLeft ? 1 : -1) * (distance % width) + width) % width;
    return shift == 0 ? bits : bits << shift | bits >> (width - shift);
  }
  const uint64_t count = std::min<uint64_t>(distance, kIntegerWidth);
  return static_cast<uint64_t>(operation == Operator::kShiftRight ? value.integer >> count : value.integer << count);
}

}  // namespace

Value convert_version_2_number(ValueContext& context, const Value& prototype, const Value& value) {
  Value result{.type = prototype.type, .width = prototype.width};
  if (result.is_real()) {
    result.real = context.get_real(value, "a value");
    if (!result.real.terms.empty()) return result;
    double& number = result.real.constant;
    if (result.type == Type::kAngle) number = wrap_version_2_angle(number, result.width);
    if (result.type == Type::kFloat && result.width == 32) number = static_cast<float>(number);
    return result;
  }
  Integer integer = value.integer;
  if (value.is_real()) integer = static_cast<Integer>(std::clamp(context.get_number(value.real), -0x1p63, 0x1p63));
  if (result.width != 0 && result.width < kIntegerWidth) return wrap_integer(integer, result.type, result.width);
  result.integer = static_cast<int64_t>(integer);
  return result;
}

Value apply_version_2_integer_operator(ValueContext& context, Operator operation, const Value& left,
                                       const Value& right) {
  if (operation <= Operator::kPower)
    return apply_integer_arithmetic(operation, make_signed_integer(left.integer), make_signed_integer(right.integer));
  if (operation == Operator::kBitAnd) return make_signed_integer(left.integer & right.integer);
  if (operation == Operator::kBitOr) return make_signed_integer(left.integer | right.integer);
  if (operation == Operator::kBitXor) return make_signed_integer(left.integer ^ right.integer);
  const Value shifted = make_signed_integer(shift_version_2_bits(operation, left, static_cast<int64_t>(right.integer)));
  return left.width == 0 ? shifted : context.convert_value(left, shifted);
}

Value convert_version_2_result(ValueContext& context, Operator operation, const Value& left, const Value& right,
                               const Value& result) {
  const bool is_left_angle = left.type == Type::kAngle;
  const bool is_right_angle = right.type == Type::kAngle;
  if (is_left_angle && is_right_angle && operation == Operator::kDivide)
    return context.convert_value({.type = Type::kUint}, result);
  if ((!is_left_angle && !is_right_angle) || left.type == Type::kFloat || right.type == Type::kFloat) return result;
  const uint32_t width = std::max(is_left_angle ? left.width : 0, is_right_angle ? right.width : 0);
  return context.convert_value({.type = Type::kAngle, .width = width}, result);
}

}  // namespace paulimesh::qasm
