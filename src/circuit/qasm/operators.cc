#include "circuit/qasm/operators.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "circuit/model/portable_math.h"
#include "circuit/qasm/integer_operators.h"
#include "circuit/qasm/version_2_values.h"

namespace paulimesh::qasm {
namespace {

// The time of a portable function in units of other operations.
constexpr uint64_t kStepsPerFunctionCall = 50;

struct Function {
  Operator operation;
  double (*evaluate)(double);
};

constexpr auto kFunctions = std::to_array<Function>({
    {Operator::kSin, portable_math::compute_sin},
    {Operator::kCos, portable_math::compute_cos},
    {Operator::kTan, portable_math::compute_tan},
    {Operator::kAsin, portable_math::compute_asin},
    {Operator::kAcos, portable_math::compute_acos},
    {Operator::kAtan, portable_math::compute_atan},
    {Operator::kExp, portable_math::compute_exp},
    {Operator::kLog, portable_math::compute_log},
});

Value make_bool(bool value) { return {.type = Type::kBool, .integer = value ? 1 : 0}; }

Value make_int(int64_t value) { return {.type = Type::kInt, .integer = value}; }

Value make_float(LinearExpression value) { return {.type = Type::kFloat, .real = std::move(value)}; }

bool is_comparison(Operator operation) { return operation >= Operator::kLess && operation <= Operator::kNotEqual; }

bool is_bitwise(Operator operation) { return operation >= Operator::kShiftLeft && operation <= Operator::kBitXor; }

template <typename Number>
Value compare_numbers(Operator operation, Number left, Number right) {
  const std::array results = {left<right, left <= right, left> right, left >= right, left == right, left != right};
  return make_bool(results[static_cast<size_t>(operation) - static_cast<size_t>(Operator::kLess)]);
}

// Returns the width of a result of `type`: that of the wider operand of this type, or 0 if one states none.
uint32_t get_common_width(Type type, const Value& left, const Value& right) {
  const uint32_t left_width = left.has_angle_width ? 0 : left.width;
  const uint32_t right_width = right.has_angle_width ? 0 : right.width;
  if (left.type != type || right.type != type) return left.type == type ? left_width : right_width;
  return left_width == 0 || right_width == 0 ? 0 : std::max(left_width, right_width);
}

// Sums of angles, and their multiples and fractions by integers, are angles.
bool has_angle_result(Operator operation, const Value& left, const Value& right) {
  if (left.type == Type::kFloat || right.type == Type::kFloat || operation == Operator::kPower) return false;
  if (operation == Operator::kMultiply) return left.is_integer() || right.is_integer();
  return operation != Operator::kDivide || right.is_integer();
}

}  // namespace

double OperatorEvaluator::apply_function(Operator function, double argument) {
  if (function == Operator::kSqrt) return std::sqrt(argument);
  if (function == Operator::kAbs) return std::abs(argument);
  if (function == Operator::kFloor) return std::floor(argument);
  if (function == Operator::kCeiling) return std::ceil(argument);
  context_->add_steps(kStepsPerFunctionCall);
  return std::ranges::find(kFunctions, function, &Function::operation)->evaluate(argument);
}

Value OperatorEvaluator::apply_unary_operator(Operator operation, const Value& operand) {
  Value result = context_->pack_bits(operand);
  if (result.knowledge == Knowledge::kKnown) result = evaluate_unary_operator(operation, result);
  const bool is_explicit_floor = operation == Operator::kFloor && operand.division == Division::kFloorQuotient;
  if (operand.division != Division::kExact && !is_explicit_floor) result.division = Division::kInexact;
  return operand.is_array() && operation == Operator::kBitNot && !context_->is_older_job()
             ? context_->unpack_bits(result)
             : result;
}

Value OperatorEvaluator::evaluate_unary_operator(Operator operation, const Value& operand) {
  switch (operation) {
    case Operator::kNegate:
      return apply_binary_operator(Operator::kMultiply, operand, make_int(-1));
    case Operator::kLogicalNot:
      return make_bool(!context_->get_condition(operand));
    case Operator::kBitNot:
      if (context_->is_older_job() && operand.type != Type::kBool && operand.type != Type::kBit)
        return context_->convert_value(operand, {.type = Type::kInt, .integer = ~operand.integer});
      return invert_bits(operand);
    case Operator::kPopcount:
      return count_set_bits(context_->is_older_job() ? wrap_integer(operand.integer, Type::kUint, kIntegerWidth)
                                                     : operand);
    default:
      if (operation == Operator::kAbs && operand.is_integer()) {
        return apply_integer_arithmetic(Operator::kMultiply, operand, make_int(operand.integer < 0 ? -1 : 1));
      }
      return make_float(apply_function(operation, context_->get_number(context_->get_real(operand, "an argument"))));
  }
}

Value OperatorEvaluator::apply_binary_operator(Operator operation, const Value& left, const Value& right) {
  if (operation == Operator::kConcatenate) return concatenate_arrays(left, right);
  if (operation == Operator::kSizeof) return get_dimension(left, right);
  if (left.is_array() || right.is_array()) {
    const Value packed_left = context_->pack_bits(left);
    const Value packed_right = context_->pack_bits(right);
    if (packed_left.is_array() || packed_right.is_array()) throw QasmError("an operator needs numbers, got an array");
    const Value result = apply_binary_operator(operation, packed_left, packed_right);
    return left.is_array() && is_bitwise(operation) && result.type == Type::kUint && !context_->is_older_job()
               ? context_->unpack_bits(result)
               : result;
  }
  Value result = apply_scalar_operator(operation, left, right);
  if (std::max(left.division, right.division) != Division::kExact) result.division = Division::kInexact;
  return result;
}

Value OperatorEvaluator::apply_scalar_operator(Operator operation, const Value& left, const Value& right) {
  if (left.type == Type::kDuration || right.type == Type::kDuration) {
    return apply_duration_operator(operation, left, right);
  }
  const Knowledge knowledge = std::max(left.knowledge, right.knowledge);
  if (knowledge != Knowledge::kKnown) return {.type = Type::kInt, .knowledge = knowledge};
  if (operation == Operator::kLogicalAnd || operation == Operator::kLogicalOr) {
    return make_bool(context_->get_condition(right));  // The left operand has not decided the result.
  }
  const bool has_negative_exponent = operation == Operator::kPower && right.integer < 0;
  if (context_->is_older_job()) {
    if (left.is_integer() && right.is_integer() && !has_negative_exponent) {
      return is_comparison(operation) ? compare_numbers(operation, left.integer, right.integer)
                                      : apply_version_2_integer_operator(*context_, operation, left, right);
    }
    const LinearExpression left_real = context_->get_real(left, "an operand");
    const LinearExpression right_real = context_->get_real(right, "an operand");
    if (is_comparison(operation))
      return compare_numbers(operation, context_->get_number(left_real), context_->get_number(right_real));
    return convert_version_2_result(*context_, operation, left, right,
                                    make_float(apply_arithmetic(operation, left_real, right_real)));
  }
  if (is_bitwise(operation)) return apply_bit_operator(operation, left, right);
  if (left.is_integer() && right.is_integer() && !has_negative_exponent) {
    if (!is_comparison(operation)) return apply_integer_arithmetic(operation, left, right);
    return compare_numbers(operation, promote_integer(left, right), promote_integer(right, left));
  }
  if (is_comparison(operation)) {
    return compare_reals(operation, context_->evaluate_angle(left), context_->evaluate_angle(right));
  }
  if (std::optional<Value> result = apply_angle_arithmetic(operation, left, right)) return std::move(*result);
  return apply_real_operator(operation, left, right);
}

// Arithmetic on durations that only a device can determine gives NaN.
Value OperatorEvaluator::apply_duration_operator(Operator operation, const Value& left, const Value& right) {
  const bool are_durations = left.type == right.type;
  const bool is_ratio = operation == Operator::kDivide && left.type == Type::kDuration;
  const bool is_number = are_durations && (is_ratio || is_comparison(operation));
  if (!is_number && (are_durations ? operation > Operator::kSubtract : !is_ratio && operation != Operator::kMultiply)) {
    throw QasmError(
        fmt::format("the operator is not defined for {} and {}", get_type_name(left.type), get_type_name(right.type)));
  }
  const auto remove_unit = [](const Value& value) {
    return value.type == Type::kDuration ? Value{.type = Type::kFloat, .knowledge = value.knowledge, .real = value.real}
                                         : value;
  };
  const bool needs_device = (are_durations && left.counts_samples != right.counts_samples) ||
                            std::isnan(left.real.constant) || std::isnan(right.real.constant);
  Value result = apply_scalar_operator(operation, remove_unit(left), remove_unit(right));
  if (is_number) {
    if (needs_device) result.knowledge = std::max(result.knowledge, Knowledge::kDeviceTiming);
    return result;
  }
  result.type = Type::kDuration;
  result.counts_samples = left.counts_samples || right.counts_samples;
  if (needs_device) result.real = std::numeric_limits<double>::quiet_NaN();
  return result;
}

// An angle equals a number that is converted to the same angle.
Value OperatorEvaluator::compare_reals(Operator operation, const Value& left, const Value& right) {
  const auto get_number = [&](const Value& operand, const Value& other) {
    const bool is_converted = operation >= Operator::kEqual && other.type == Type::kAngle && other.real.terms.empty() &&
                              operand.type != Type::kAngle;
    return context_->get_number(
        context_->get_real(is_converted ? context_->convert_value(other, operand) : operand, "an operand"));
  };
  return compare_numbers(operation, get_number(left, right), get_number(right, left));
}

Value OperatorEvaluator::apply_real_operator(Operator operation, const Value& left, const Value& right) {
  LinearExpression left_real = context_->get_real(left, "an operand");
  Value result = make_float(apply_arithmetic(operation, std::move(left_real), context_->get_real(right, "an operand")));
  if (left.type == Type::kAngle && right.type == Type::kAngle && operation == Operator::kDivide) {
    // The rounding errors of the two doubles must not lower an integral quotient.
    constexpr double kRelativeTolerance = 1e-14;
    const double ratio = context_->get_number(result.real);
    result = context_->convert_value({.type = Type::kUint}, make_float(ratio * (1 + kRelativeTolerance)));
    if (static_cast<double>(result.integer) < ratio * (1 - kRelativeTolerance))
      result.division = Division::kFloorQuotient;
    return result;
  }
  if (left.is_integer() && right.is_integer()) return result;
  const Type type = has_angle_result(operation, left, right) ? Type::kAngle : Type::kFloat;
  if (left.type != type && right.type != type) return result;
  const uint32_t width = get_common_width(type, left, right);
  if (type == Type::kFloat && width == 0) return result;
  return context_->convert_value({.type = type, .width = width}, result);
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
