#include "circuit/qasm/operators.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "circuit/model/portable_math.h"

namespace paulimesh::qasm {
namespace {

// The time of a portable function in units of other operations.
constexpr uint64_t kStepsPerFunctionCall = 50;

struct Function {
  Operator operation;
  double (*evaluate_portably)(double);
  double (*evaluate_with_c_library)(double);
};

constexpr auto kFunctions = std::to_array<Function>({
    {Operator::kSin, portable_math::compute_sin, [](double value) { return std::sin(value); }},
    {Operator::kCos, portable_math::compute_cos, [](double value) { return std::cos(value); }},
    {Operator::kTan, portable_math::compute_tan, [](double value) { return std::tan(value); }},
    {Operator::kAsin, portable_math::compute_asin, [](double value) { return std::asin(value); }},
    {Operator::kAcos, portable_math::compute_acos, [](double value) { return std::acos(value); }},
    {Operator::kAtan, portable_math::compute_atan, [](double value) { return std::atan(value); }},
    {Operator::kExp, portable_math::compute_exp, [](double value) { return std::exp(value); }},
    {Operator::kLog, portable_math::compute_log, [](double value) { return std::log(value); }},
});

Value make_bool(bool value) { return {.type = Type::kBool, .integer = value ? 1 : 0}; }

Value make_int(int64_t value) { return {.type = Type::kInt, .integer = value}; }

Value make_float(LinearExpression value) { return {.type = Type::kFloat, .real = std::move(value)}; }

bool is_comparison(Operator operation) { return operation >= Operator::kLess && operation <= Operator::kNotEqual; }

template <typename Number>
Value compare_numbers(Operator operation, Number left, Number right) {
  const std::array results = {left<right, left <= right, left> right, left >= right, left == right, left != right};
  return make_bool(results[static_cast<size_t>(operation) - static_cast<size_t>(Operator::kLess)]);
}

[[noreturn]] void throw_integer_overflow(int64_t left, int64_t right) {
  throw QasmError(fmt::format("an operation on the integers {} and {} exceeds 64 bits", left, right));
}

int64_t multiply_integers(int64_t left, int64_t right) {
  int64_t product = 0;
  if (__builtin_mul_overflow(left, right, &product)) throw_integer_overflow(left, right);
  return product;
}

int64_t raise_integer(int64_t base, int64_t exponent) {
  int64_t power = 1;
  for (; exponent != 0; exponent /= 2) {
    if (exponent % 2 != 0) power = multiply_integers(power, base);
    if (exponent > 1) base = multiply_integers(base, base);
  }
  return power;
}

int64_t apply_integer_arithmetic(Operator operation, int64_t left, int64_t right) {
  int64_t result = 0;
  if (operation == Operator::kMultiply) return multiply_integers(left, right);
  if (operation == Operator::kPower) return raise_integer(left, right);
  if (operation == Operator::kAdd || operation == Operator::kSubtract) {
    if (operation == Operator::kAdd ? __builtin_add_overflow(left, right, &result)
                                    : __builtin_sub_overflow(left, right, &result)) {
      throw_integer_overflow(left, right);
    }
    return result;
  }
  if (right == 0) throw QasmError(fmt::format("the integer {} is divided by 0", left));
  if (left == INT64_MIN && right == -1) throw_integer_overflow(left, right);
  return operation == Operator::kDivide ? left / right : left % right;
}

uint64_t shift_bits(Operator operation, const Value& value, int64_t distance) {
  const auto bits = static_cast<uint64_t>(value.integer);
  if (operation == Operator::kRotateLeft || operation == Operator::kRotateRight) {
    const int64_t width = value.width == 0 ? 64 : value.width;
    const int64_t shift = ((operation == Operator::kRotateLeft ? 1 : -1) * (distance % width) + width) % width;
    return shift == 0 ? bits : bits << shift | bits >> (width - shift);
  }
  if (distance < 0) throw QasmError(fmt::format("expected a shift that is not negative, got {}", distance));
  if (operation == Operator::kShiftRight)
    return static_cast<uint64_t>(value.integer >> std::min<int64_t>(distance, 63));
  return distance >= 64 ? 0 : bits << distance;
}

}  // namespace

double OperatorEvaluator::apply_function(Operator function, double argument) {
  if (function == Operator::kSqrt) return std::sqrt(argument);
  if (function == Operator::kAbs) return std::abs(argument);
  if (function == Operator::kFloor) return std::floor(argument);
  if (function == Operator::kCeiling) return std::ceil(argument);
  const Function& entry = *std::ranges::find(kFunctions, function, &Function::operation);
  if (uses_c_library_) return entry.evaluate_with_c_library(argument);
  context_->add_steps(kStepsPerFunctionCall);
  return entry.evaluate_portably(argument);
}

Value OperatorEvaluator::apply_unary_operator(Operator operation, const Value& operand) {
  Value value = context_->pack_bits(operand);
  if (value.knowledge != Knowledge::kKnown || value.type == Type::kDuration) return value;
  switch (operation) {
    case Operator::kNegate:
      return apply_binary_operator(Operator::kMultiply, value, make_int(-1));
    case Operator::kLogicalNot:
      return make_bool(!context_->get_condition(value));
    case Operator::kBitNot:
      if (value.type == Type::kBool || value.type == Type::kBit) return make_bool(value.integer == 0);
      return context_->convert_value(value, make_int(~context_->get_integer(value, "the operand of ~")));
    case Operator::kPopcount:
      return make_int(std::popcount(static_cast<uint64_t>(context_->get_integer(value, "the argument of popcount"))));
    default:
      if (operation == Operator::kAbs && value.is_integer()) {
        return make_int(multiply_integers(value.integer, value.integer < 0 ? -1 : 1));
      }
      return make_float(apply_function(operation, context_->get_number(context_->get_real(value, "an argument"))));
  }
}

Value OperatorEvaluator::apply_binary_operator(Operator operation, const Value& left, const Value& right) {
  if (operation == Operator::kConcatenate) return concatenate_arrays(left, right);
  if (operation == Operator::kSizeof) return get_dimension(left, right);
  if (left.is_array() || right.is_array()) {
    const Value packed_left = context_->pack_bits(left);
    const Value packed_right = context_->pack_bits(right);
    if (packed_left.is_array() || packed_right.is_array()) throw QasmError("an operator needs numbers, got an array");
    return apply_binary_operator(operation, packed_left, packed_right);
  }
  const Knowledge knowledge = std::max(left.knowledge, right.knowledge);
  if (left.type == Type::kDuration || right.type == Type::kDuration) return {.type = Type::kDuration};
  if (knowledge != Knowledge::kKnown) return {.type = Type::kInt, .knowledge = knowledge};
  if (operation == Operator::kLogicalAnd || operation == Operator::kLogicalOr) {
    return make_bool(context_->get_condition(right));  // The left operand has not decided the result.
  }
  const bool has_negative_exponent = operation == Operator::kPower && right.integer < 0;
  if (left.is_integer() && right.is_integer() && !has_negative_exponent) {
    return apply_integer_operator(operation, left, right);
  }
  return apply_real_operator(operation, left, right);
}

Value OperatorEvaluator::apply_integer_operator(Operator operation, const Value& left, const Value& right) {
  if (is_comparison(operation)) return compare_numbers(operation, left.integer, right.integer);
  if (operation <= Operator::kPower) return make_int(apply_integer_arithmetic(operation, left.integer, right.integer));
  if (operation == Operator::kBitAnd) return make_int(left.integer & right.integer);
  if (operation == Operator::kBitOr) return make_int(left.integer | right.integer);
  if (operation == Operator::kBitXor) return make_int(left.integer ^ right.integer);
  const Value shifted = make_int(static_cast<int64_t>(shift_bits(operation, left, right.integer)));
  return left.width == 0 ? shifted : context_->convert_value(left, shifted);
}

Value OperatorEvaluator::apply_real_operator(Operator operation, const Value& left, const Value& right) {
  LinearExpression left_real = context_->get_real(left, "an operand");
  const LinearExpression right_real = context_->get_real(right, "an operand");
  if (is_comparison(operation)) {
    return compare_numbers(operation, context_->get_number(left_real), context_->get_number(right_real));
  }
  if (operation > Operator::kPower) {
    throw QasmError(operation == Operator::kBitXor ? "^ is the exclusive or of integers in OpenQASM 3; the power is **"
                                                   : "a bitwise operator needs integers, got a float or an angle");
  }
  const Value result = make_float(apply_arithmetic(operation, std::move(left_real), right_real));
  const bool is_left_angle = left.type == Type::kAngle;
  const bool is_right_angle = right.type == Type::kAngle;
  if (is_left_angle && is_right_angle && operation == Operator::kDivide) {
    return context_->convert_value({.type = Type::kUint}, result);
  }
  // Angles stay angles, modulo 2 pi, unless they are combined with a float.
  const bool is_angle = (is_left_angle || is_right_angle) && left.type != Type::kFloat && right.type != Type::kFloat;
  return is_angle ? context_->convert_value(
                        {.type = Type::kAngle,
                         .width = std::max(is_left_angle ? left.width : 0, is_right_angle ? right.width : 0)},
                        result)
                  : result;
}

LinearExpression OperatorEvaluator::apply_arithmetic(Operator operation, LinearExpression left,
                                                     const LinearExpression& right) {
  if (operation == Operator::kAdd) return left + right;
  if (operation == Operator::kSubtract) return left - right;
  if (operation == Operator::kMultiply && left.terms.empty()) return right * left.constant;
  const double right_number = context_->get_number(right);
  if (operation == Operator::kMultiply) return std::move(left) * right_number;
  if (operation == Operator::kDivide) {
    left.constant /= right_number;
    for (ParameterTerm& term : left.terms) term.scale /= right_number;
    return left;
  }
  const double left_number = context_->get_number(left);
  if (operation == Operator::kRemainder) return std::fmod(left_number, right_number);
  if (uses_c_library_) return std::pow(left_number, right_number);
  context_->add_steps(2 * kStepsPerFunctionCall);
  return portable_math::compute_pow(left_number, right_number);
}

Value OperatorEvaluator::concatenate_arrays(const Value& left, const Value& right) {
  const auto list_elements = [](const Value& value) {
    return value.is_array() ? *value.elements : std::span<const Value>(&value, 1);
  };
  Value array = context_->make_array(std::ssize(list_elements(left)) + std::ssize(list_elements(right)));
  auto position = array.elements->begin();
  for (const Value* part : {&left, &right}) {
    for (const Value& element : list_elements(*part)) {
      context_->add_copy_steps(element.real);
      *position++ = element;
    }
  }
  return array;
}

Value OperatorEvaluator::get_dimension(const Value& array, const Value& dimension) {
  const int64_t index = context_->get_integer(dimension, "a dimension");
  const Value* current = &array;
  for (int64_t level = 0; current->is_array(); ++level) {
    if (level == index) return make_int(std::ssize(*current->elements));
    if (current->elements->empty()) break;
    current = &current->elements->front();
  }
  throw QasmError(fmt::format("the argument of sizeof has no dimension {}", index));
}

}  // namespace paulimesh::qasm
