#include "circuit/qasm/integer_operators.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace paulimesh::qasm {
namespace {

bool is_uint64(const Value& value) { return value.type == Type::kUint && value.width == kIntegerWidth; }

bool fits_64_bits(Integer value) { return value >= INT64_MIN && value <= Integer{UINT64_MAX}; }

[[noreturn]] void throw_integer_overflow(Integer left, Integer right) {
  throw QasmError(fmt::format("an operation on the integers {} and {} exceeds 64 bits", left, right));
}

Integer multiply_integers(Integer left, Integer right, bool wraps) {
  if (wraps) return Integer{static_cast<uint64_t>(left) * static_cast<uint64_t>(right)};
  const auto get_magnitude = [](Integer value) { return static_cast<uint64_t>(value < 0 ? -value : value); };
  uint64_t magnitude = 0;
  if (__builtin_mul_overflow(get_magnitude(left), get_magnitude(right), &magnitude) || !fits_64_bits(left * right)) {
    throw_integer_overflow(left, right);
  }
  return left * right;
}

Integer raise_integer(Integer base, Integer exponent, bool wraps) {
  Integer power = 1;
  for (; exponent != 0; exponent /= 2) {
    if (exponent % 2 != 0) power = multiply_integers(power, base, wraps);
    if (exponent > 1) base = multiply_integers(base, base, wraps);
  }
  return power;
}

// With `wraps`, the result is correct modulo 2^64.
Integer compute_integer(Operator operation, Integer left, Integer right, bool wraps) {
  if (operation == Operator::kAdd) return left + right;
  if (operation == Operator::kSubtract) return left - right;
  if (operation == Operator::kMultiply) return multiply_integers(left, right, wraps);
  if (operation == Operator::kPower) return raise_integer(left, right, wraps);
  if (right == 0) throw QasmError(fmt::format("the integer {} is divided by 0", left));
  return operation == Operator::kDivide ? left / right : left % right;
}

// Returns the bits of `operand` after padding to the width of `other`, if both are angles.
Integer align_bits(const Value& operand, const Value& other) {
  const bool is_narrower_angle = operand.is_real() && other.is_real() && operand.width < other.width;
  return is_narrower_angle ? operand.integer << (other.width - operand.width) : operand.integer;
}

// Returns 0 for an integer without a stated width.
uint32_t get_bit_width(const Value& value) {
  if (!value.is_integer() && !value.is_fixed_point_angle()) {
    throw QasmError(fmt::format("a bitwise operator needs bits, integers or angles with a width and no inputs, got {}",
                                get_type_name(value.type)));
  }
  if (value.width > kIntegerWidth) {
    throw QasmError(fmt::format("a bitwise operator takes at most {} bits, got {}", kIntegerWidth, value.width));
  }
  return value.type <= Type::kBit ? 1 : value.width;
}

// Returns the two's complement representation, and its width.
std::pair<uint64_t, uint32_t> get_bit_pattern(const Value& value) {
  const uint32_t width = get_bit_width(value) == 0 ? kIntegerWidth : get_bit_width(value);
  return {static_cast<uint64_t>(wrap_integer(value.integer, Type::kUint, width).integer), width};
}

Value replace_bits(const Value& value, Integer bits) { return wrap_integer(bits, value.type, get_bit_width(value)); }

Value rotate_bits_left(const Value& value, Integer distance) {
  const auto [bits, width] = get_bit_pattern(value);
  const auto shift = static_cast<uint32_t>((distance % width + width) % width);
  return wrap_integer(shift == 0 ? bits : bits << shift | bits >> (width - shift), value.type, width);
}

Value shift_bits(Operator operation, const Value& value, Integer distance) {
  if (distance < 0) throw QasmError(fmt::format("expected a shift that is not negative, got {}", distance));
  const auto shift = static_cast<uint32_t>(std::min<Integer>(distance, kIntegerWidth));
  if (operation == Operator::kShiftRight) return replace_bits(value, value.integer >> shift);
  if (value.type == Type::kInt && value.width == 0 && value.integer != 0) {
    if (shift == kIntegerWidth) throw_integer_overflow(value.integer, distance);
    return {.type = Type::kInt, .integer = multiply_integers(value.integer, Integer{1} << shift, false)};
  }
  return replace_bits(value, shift == kIntegerWidth ? 0 : static_cast<uint64_t>(value.integer) << shift);
}

Value combine_bits(Operator operation, const Value& left, const Value& right) {
  const auto get_rank = [](const Value& value) { return std::pair(get_bit_width(value), value.type); };
  const auto [narrower, wider] = std::ranges::minmax(left, right, {}, get_rank);
  if (left.is_real() != right.is_real()) throw QasmError("a bitwise operator cannot combine an angle and an integer");
  Integer bits = align_bits(left, right);
  if (operation == Operator::kBitAnd) bits &= align_bits(right, left);
  if (operation == Operator::kBitOr) bits |= align_bits(right, left);
  if (operation == Operator::kBitXor) bits ^= align_bits(right, left);
  Value result = replace_bits(wider, bits);
  // An operand without a width, such as a literal, takes that of the other unless the result needs more bits.
  if (get_bit_width(narrower) != 0 || result.integer == bits || is_uint64(wider)) return result;
  return {.type = Type::kInt, .integer = bits};
}

}  // namespace

Integer promote_integer(const Value& operand, const Value& other) {
  return is_uint64(other) ? Integer{static_cast<uint64_t>(operand.integer)} : operand.integer;
}

Value apply_integer_arithmetic(Operator operation, const Value& left, const Value& right) {
  const bool wraps = is_uint64(left) || is_uint64(right);
  const Integer first = promote_integer(left, right);
  const Integer second = promote_integer(right, left);
  const Integer number = compute_integer(operation, first, second, wraps);
  Value result =
      wraps ? wrap_integer(number, Type::kUint, kIntegerWidth) : Value{.type = Type::kInt, .integer = number};
  if (!fits_64_bits(result.integer)) throw_integer_overflow(first, second);
  if (operation == Operator::kDivide && number * second != first) {
    result.division = (first < 0) == (second < 0) ? Division::kFloorQuotient : Division::kInexact;
  }
  return result;
}

std::optional<Value> apply_angle_arithmetic(Operator operation, const Value& left, const Value& right) {
  if (operation == Operator::kMultiply && left.is_integer() && right.is_fixed_point_angle()) {
    return replace_bits(right, multiply_integers(left.integer, right.integer, true));
  }
  if (!left.is_fixed_point_angle()) return std::nullopt;
  if (right.is_integer() && (operation == Operator::kMultiply || operation == Operator::kDivide)) {
    return replace_bits(left, compute_integer(operation, left.integer, right.integer, true));
  }
  if (!right.is_fixed_point_angle() || (operation > Operator::kSubtract && operation != Operator::kDivide)) {
    return std::nullopt;
  }
  const Integer first = align_bits(left, right);
  const Integer second = align_bits(right, left);
  const Type type = operation == Operator::kDivide ? Type::kUint : Type::kAngle;
  Value result = wrap_integer(compute_integer(operation, first, second, true), type, std::max(left.width, right.width));
  if (type == Type::kUint && result.integer * second != first) result.division = Division::kFloorQuotient;
  return result;
}

Value apply_bit_operator(Operator operation, const Value& left, const Value& right) {
  if (operation == Operator::kBitXor && (left.type == Type::kFloat || right.type == Type::kFloat)) {
    throw QasmError("^ is the exclusive or of integers in OpenQASM 3; the power is **");
  }
  if (operation >= Operator::kBitAnd) return combine_bits(operation, left, right);
  if (!right.is_integer()) {
    throw QasmError(fmt::format("expected an integer as the distance of a shift, got {}", get_type_name(right.type)));
  }
  if (operation <= Operator::kShiftRight) return shift_bits(operation, left, right.integer);
  return rotate_bits_left(left, operation == Operator::kRotateLeft ? right.integer : -right.integer);
}

Value invert_bits(const Value& operand) { return replace_bits(operand, ~operand.integer); }

Value count_set_bits(const Value& operand) {
  return {.type = Type::kInt, .integer = std::popcount(get_bit_pattern(operand).first)};
}

}  // namespace paulimesh::qasm
