#include "circuit/qasm/value.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "circuit/model/input_limits.h"
#include "circuit/qasm/version_2_values.h"

namespace paulimesh::qasm {
namespace {

constexpr uint64_t kStepsPerParameterTerm = 16;
// An angle of at least this width rounds by less than 1e-9, which a linear function of the inputs omits.
constexpr uint32_t kMinLinearAngleWidth = 32;

void check_known(const Value& value, std::string_view role) {
  if (value.knowledge == Knowledge::kMeasured) {
    throw QasmError(fmt::format("{} depends on a measurement; a dynamic circuit cannot be simulated", role));
  }
  if (value.knowledge == Knowledge::kDeviceTiming) {
    throw QasmError(
        fmt::format("{} depends on the timing of a device: durationof, or the length of dt in seconds", role));
  }
  if (value.knowledge == Knowledge::kUninitialized) {
    throw QasmError(fmt::format("{} depends on a variable that has no value", role));
  }
}

// Rounds to the IEEE 754 format of 16 or 32 bits. Any other width is a double.
double round_float(double number, uint32_t width) {
  if (width == 32) return static_cast<float>(number);
  if (width != 16 || !std::isnormal(number)) return number;
  const double unit = std::ldexp(1.0, std::max(std::ilogb(number), -14) - 10);
  return std::nearbyint(number / unit) * unit;
}

size_t check_index(int64_t index, int64_t minimum, size_t size) {
  const auto signed_size = static_cast<int64_t>(size);
  if (index < minimum || index >= signed_size) {
    throw QasmError(fmt::format("index {} is out of range for size {}", index, size));
  }
  return static_cast<size_t>(index < 0 ? index + signed_size : index);
}

}  // namespace

Value wrap_integer(Integer bits, Type type, uint32_t width) {
  const uint32_t shift = width == 0 || width > kIntegerWidth ? 0 : kIntegerWidth - width;
  const uint64_t shifted = static_cast<uint64_t>(bits) << shift;
  Value result{.type = type, .width = width, .integer = shifted >> shift};
  if (type == Type::kInt) result.integer = static_cast<int64_t>(shifted) >> shift;
  if (result.integer != bits && (width > kIntegerWidth || (width == 0 && type == Type::kInt))) {
    throw QasmError(fmt::format("{} as {} exceeds 64 bits", bits, get_type_name(type)));
  }
  if (type == Type::kAngle) result.real = static_cast<double>(shifted) * 0x1p-64 * kFullTurn;
  return result;
}

bool is_single_index(std::span<const Value> arguments) {
  return arguments.size() == 1 && (!arguments[0].is_array() || arguments[0].is_bit_register());
}

std::string_view get_type_name(Type type) {
  constexpr auto kNames = std::to_array<std::string_view>({"no value", "a bool", "a bit", "an int", "a uint", "a float",
                                                           "an angle", "a duration", "a qubit", "a register or array"});
  return kNames[static_cast<size_t>(type)];
}

uint64_t Range::get_size() const {
  if (step > 0 ? start > end : start < end) return 0;
  const uint64_t distance = static_cast<uint64_t>(std::max(start, end)) - static_cast<uint64_t>(std::min(start, end));
  const uint64_t stride = step > 0 ? static_cast<uint64_t>(step) : 0 - static_cast<uint64_t>(step);
  return std::min(distance / stride, UINT64_MAX - 1) + 1;
}

int64_t Range::get_element(uint64_t index) const {
  return static_cast<int64_t>(static_cast<uint64_t>(start) + index * static_cast<uint64_t>(step));
}

void ValueContext::check_steps(uint64_t count) const {
  if (count > kMaxQasmExpansionStepCount - *step_count_) {
    throw QasmError(fmt::format(
        "the expanded circuit exceeds the limit of {} gate applications, operands and expression operations",
        kMaxQasmExpansionStepCount));
  }
}

void ValueContext::add_steps(uint64_t count) {
  check_steps(count);
  *step_count_ += count;
}

void ValueContext::add_copy_steps(const LinearExpression& expression) {
  if (expression.terms.size() > 1) add_steps(kStepsPerParameterTerm * (expression.terms.size() - 1));
}

Value ValueContext::make_array(int64_t size) {
  if (size < 0) throw QasmError(fmt::format("expected a size that is not negative, got {}", size));
  const auto count = static_cast<uint64_t>(size);
  if (count > kMaxQasmElementCount - element_count_) {
    throw QasmError(fmt::format("size {} exceeds the limit of {} elements in all registers and arrays", size,
                                kMaxQasmElementCount));
  }
  add_steps(count);
  element_count_ += count;
  const auto delete_elements = [this](std::vector<Value>* elements) {
    element_count_ -= elements->size();
    delete elements;
  };
  return {.type = Type::kArray, .elements = {new std::vector<Value>(count), delete_elements}};
}

Value ValueContext::make_prototype(Type type, std::optional<int64_t> width) {
  Value prototype{.type = type, .knowledge = Knowledge::kUninitialized};
  if (!width) return prototype;
  if (type == Type::kBit || type == Type::kQubit) {
    Value array = make_array(*width);
    std::ranges::fill(*array.elements, prototype);
    return array;
  }
  if (*width < 1) throw QasmError(fmt::format("expected a positive width for {}, got {}", get_type_name(type), *width));
  prototype.width = static_cast<uint32_t>(std::min<int64_t>(*width, UINT32_MAX));
  return prototype;
}

Value ValueContext::make_array_prototype(const Value& element, std::span<const Value> dimensions) {
  if (dimensions.size() > kMaxQasmArrayDimensionCount) {
    throw QasmError(
        fmt::format("an array has {} dimensions; the limit is {}", dimensions.size(), kMaxQasmArrayDimensionCount));
  }
  if (dimensions.empty()) return convert_value(element, element);
  Value array = make_array(get_integer(dimensions[0], "a size"));
  for (Value& child : *array.elements) child = make_array_prototype(element, dimensions.subspan(1));
  return array;
}

Value ValueContext::pack_bits(const Value& value) {
  if (!value.is_bit_register()) return value;
  const std::vector<Value>& bits = *value.elements;
  add_steps(bits.size());
  Value packed{.type = Type::kUint, .width = static_cast<uint32_t>(bits.size())};
  for (size_t index = 0; index < bits.size(); ++index) {
    packed.knowledge = std::max(packed.knowledge, bits[index].knowledge);
    if (bits[index].integer == 0) continue;
    if (index >= kIntegerWidth) throw QasmError(fmt::format("bit {} of a register does not fit in an integer", index));
    packed.integer |= Integer{1} << index;
  }
  return packed;
}

Value ValueContext::unpack_bits(const Value& value) {
  if (value.type != Type::kInt && value.type != Type::kUint && !value.is_fixed_point_angle()) return value;
  return make_bit_register(value, value.width == 0 ? kIntegerWidth : value.width);
}

Value ValueContext::make_bit_register(const Value& value, int64_t size) {
  Value array = make_array(size);
  for (int64_t index = 0; index < size; ++index) {
    (*array.elements)[static_cast<size_t>(index)] = {
        .type = Type::kBit,
        .knowledge = value.knowledge,
        .integer = value.integer >> std::min<int64_t>(index, kIntegerWidth) & 1};
  }
  return array;
}

Value ValueContext::convert_value(const Value& prototype, const Value& value) {
  if (!prototype.is_array()) {
    const bool is_single_element = value.is_array() && value.elements->size() == 1;
    if (prototype.type == Type::kBit && value.is_array() && !is_single_element) {
      throw QasmError(fmt::format("cannot assign {} elements to 1 bit", value.elements->size()));
    }
    if (prototype.type == Type::kAngle && (value.is_bit_register() || value.type == Type::kBit) && !is_older_job_) {
      const Value bits = pack_bits(value);
      if (bits.knowledge != Knowledge::kKnown) return convert_scalar(prototype, bits);
      const uint32_t width = std::max(bits.width, 1U);
      if (width != prototype.width || width > kIntegerWidth) {
        throw QasmError(fmt::format("{0} bits can only be converted to an angle[{0}], of at most 64 bits", width));
      }
      return wrap_integer(bits.integer, Type::kAngle, width);
    }
    return convert_scalar(prototype, is_single_element ? value.elements->front() : pack_bits(value));
  }
  const size_t size = prototype.elements->size();
  const bool is_number = value.is_integer() && (value.type != Type::kBit || size == 1);
  if (prototype.is_bit_register() && (is_number || (value.is_fixed_point_angle() && value.width == size))) {
    return make_bit_register(value, static_cast<int64_t>(size));
  }
  const std::span<const Value> elements = value.is_array() ? *value.elements : std::span<const Value>(&value, 1);
  if (elements.size() != size) throw QasmError(fmt::format("cannot assign {} elements to {}", elements.size(), size));
  Value array = make_array(static_cast<int64_t>(size));
  for (size_t index = 0; index < size; ++index) {
    (*array.elements)[index] = convert_value((*prototype.elements)[index], elements[index]);
  }
  return array;
}

Value ValueContext::convert_scalar(const Value& prototype, const Value& value) {
  Value result{.type = prototype.type, .knowledge = value.knowledge, .width = prototype.width};
  const bool are_numbers = (result.is_real() || result.is_integer()) && (value.is_real() || value.is_integer());
  if (!are_numbers) {
    if (value.type == result.type) return value;
    throw QasmError(fmt::format("cannot convert {} to {}", get_type_name(value.type), get_type_name(result.type)));
  }
  if (value.knowledge != Knowledge::kKnown) return result;
  if (is_older_job_ && result.type != Type::kBool && result.type != Type::kBit)
    return convert_version_2_number(*this, prototype, value);
  if (result.type == Type::kAngle) {
    result = convert_to_angle(result.width, value);
  } else if (result.type == Type::kFloat) {
    result.real = get_real(value, "a value");
    if (result.real.terms.empty() || (result.width == 16 && angle_reducer_)) {
      result.real = round_float(get_number(result.real), result.width);
    }
  } else if (result.type == Type::kBool || result.type == Type::kBit) {
    result.integer = get_condition(value) ? 1 : 0;
  } else if (value.is_real()) {
    const double number = get_number(value.real);
    if (!(std::abs(number) < 0x1p64)) throw QasmError(fmt::format("{} does not fit in an integer", number));
    result = wrap_integer(static_cast<Integer>(number), result.type, result.width);
  } else {
    result = wrap_integer(value.integer, result.type, result.width);
  }
  if (result.is_real()) result.division = value.division;
  return result;
}

// The result is in [0, 2 pi), and is rounded to a multiple of 2 pi / 2^width with ties to even.
Value ValueContext::convert_to_angle(uint32_t width, const Value& value) {
  Value result{.type = Type::kAngle, .width = width, .real = get_real(value, "a value")};
  // A function of the inputs keeps its full precision, so that it stays linear.
  const bool needs_rounding = width != 0 && width < kMinLinearAngleWidth && width != value.width;
  if (!result.real.terms.empty() && !needs_rounding) {
    if (angle_reducer_) {
      add_steps(1);
      result.real = angle_reducer_->reduce_angle(std::move(result.real));
    }
    return result;
  }
  const double number = get_number(result.real);
  if (!std::isfinite(number)) throw QasmError(fmt::format("cannot convert {} to an angle", number));
  const double remainder = std::fmod(number, kFullTurn);
  result.real = remainder < 0 ? remainder + kFullTurn : remainder;
  if (!result.is_fixed_point_angle()) return result;
  if (value.is_fixed_point_angle() && value.width <= width) {
    return wrap_integer(value.integer << (width - value.width), Type::kAngle, width);
  }
  const double turns = value.is_fixed_point_angle()
                           ? std::ldexp(static_cast<double>(value.integer), -static_cast<int>(value.width))
                           : remainder / kFullTurn;
  const double bits = std::nearbyint(std::ldexp(turns, static_cast<int>(width)));
  return wrap_integer(static_cast<Integer>(bits), Type::kAngle, width);
}

Value ValueContext::evaluate_angle(const Value& value) {
  if (value.type != Type::kAngle || value.real.terms.empty() || !angle_reducer_) return value;
  return convert_to_angle(value.width, {.type = Type::kFloat, .real = get_number(value.real)});
}

LinearExpression ValueContext::get_real(const Value& value, std::string_view role) {
  if (value.is_bit_register()) return get_real(pack_bits(value), role);
  if (!value.is_real() && !value.is_integer()) {
    throw QasmError(fmt::format("expected a number as {}, got {}", role, get_type_name(value.type)));
  }
  check_known(value, role);
  add_copy_steps(value.real);
  return value.is_real() ? value.real : static_cast<double>(value.integer);
}

int64_t ValueContext::get_integer(const Value& value, std::string_view role) {
  if (value.is_bit_register()) return get_integer(pack_bits(value), role);
  if (!value.is_integer()) {
    throw QasmError(fmt::format("expected an integer as {}, got {}", role, get_type_name(value.type)));
  }
  check_known(value, role);
  if (value.integer > INT64_MAX) throw QasmError(fmt::format("{} is out of range as {}", value.integer, role));
  return static_cast<int64_t>(value.integer);
}

bool ValueContext::get_condition(const Value& value) { return get_number(get_real(value, "a condition")) != 0; }

double ValueContext::get_number(const LinearExpression& expression) const {
  if (!expression.terms.empty() && !parameter_values_) {
    throw InputValueRequired(
        "the circuit is not linear in its inputs, which requires a job with one parameter point and no gradient");
  }
  double number = expression.constant;
  for (const ParameterTerm& term : expression.terms) {
    number += term.scale * (term.parameter == kFullTurnParameter ? kFullTurn : (*parameter_values_)[term.parameter]);
  }
  return number;
}

size_t ValueContext::get_index(const Value& index, size_t size) {
  return check_index(get_integer(index, "an index"), -static_cast<int64_t>(size), size);
}

Range ValueContext::get_range(std::span<const Value> arguments, std::optional<size_t> array_size) {
  Range range;
  if (arguments[1].type != Type::kNone) range.step = get_integer(arguments[1], "the step of a range");
  if (range.step == 0) throw QasmError("the step of a range is 0");
  const auto get_bound = [&](const Value& bound, bool is_upper) -> int64_t {
    if (!array_size) return get_integer(bound, "the bound of a range");
    if (bound.type == Type::kNone) return is_upper ? static_cast<int64_t>(*array_size) - 1 : 0;
    const int64_t index = get_integer(bound, "an index");
    return index < 0 ? static_cast<int64_t>(get_index(bound, *array_size)) : index;
  };
  range.start = get_bound(arguments[0], range.step < 0);
  range.end = get_bound(arguments[2], range.step > 0);
  return range;
}

std::vector<size_t> ValueContext::select_indices(std::span<const Value> arguments, size_t size) {
  std::vector<size_t> indices;
  if (arguments.size() == 1) {
    for (const Value& index : *arguments[0].elements) {
      indices.push_back(get_index(index, size));
    }
  } else {
    const Range range = get_range(arguments, size);
    for (uint64_t index = 0; index < range.get_size(); ++index) {
      indices.push_back(check_index(range.get_element(index), 0, size));
    }
  }
  if (indices.empty()) throw QasmError("a subscript selects no element");
  return indices;
}

Value ValueContext::apply_subscript(const Value& value, std::span<const Value> arguments, int64_t dimension) {
  if (!value.is_array()) {
    const Value bits = unpack_bits(value);
    if (!bits.is_array()) throw QasmError(fmt::format("{} cannot have an index", get_type_name(value.type)));
    return apply_subscript(bits, arguments, dimension);
  }
  const std::vector<Value>& elements = *value.elements;
  if (dimension > 0) {
    Value rows = make_array(std::ssize(elements));
    std::ranges::transform(elements, rows.elements->begin(),
                           [&](const Value& row) { return apply_subscript(row, arguments, dimension - 1); });
    return rows;
  }
  // An older job takes a register of bits for a set of indices.
  if (is_single_index(arguments) && !(is_older_job_ && arguments[0].is_array())) {
    const Value& element = elements[get_index(arguments[0], elements.size())];
    add_copy_steps(element.real);
    return element;
  }
  const std::vector<size_t> indices = select_indices(arguments, elements.size());
  Value selection = make_array(static_cast<int64_t>(indices.size()));
  for (size_t index = 0; index < indices.size(); ++index) {
    add_copy_steps(elements[indices[index]].real);
    (*selection.elements)[index] = elements[indices[index]];
  }
  return selection;
}

}  // namespace paulimesh::qasm
