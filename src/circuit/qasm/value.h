#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "circuit/model/linear_expression.h"
#include "circuit/qasm/angle_reduction.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

// The program needs a number where it has a linear function of its inputs.
class InputValueRequired : public QasmError {
 public:
  using QasmError::QasmError;
};

// A value that is not known propagates through operators, and is an error where it would affect the circuit.
enum class Knowledge : uint8_t { kKnown, kUninitialized, kDeviceTiming, kMeasured };

// The specification truncates the quotient of two integers, and Qiskit does not.
enum class Division : uint8_t {
  kExact,          // The value is the same for both, or the program has converted it to an integer type.
  kFloorQuotient,  // The value is a quotient that was rounded down.
  kInexact,        // The value depends on a truncated quotient in any other way.
};

// Holds every value of an int[64] and of a uint[64].
__extension__ using Integer = __int128;
inline constexpr uint32_t kIntegerWidth = 64;

struct Value {
  Type type = Type::kNone;
  Knowledge knowledge = Knowledge::kKnown;
  Division division = Division::kExact;
  bool counts_samples = false;   // The unit of a duration is dt instead of ns.
  bool has_angle_width = false;  // For an input of type angle, which is a double: `width` is no float's.
  uint32_t width = 0;            // In bits; 0 if the type states none.
  Integer integer = 0;      // For bool, bit, int and uint, the bits of a fixed-point angle, and the index of a qubit.
  LinearExpression real{};  // For float, angle and duration. Its parameters are the program's inputs.
  std::shared_ptr<std::vector<Value>> elements{};

  [[nodiscard]] bool is_array() const { return type == Type::kArray; }
  [[nodiscard]] bool is_real() const { return type == Type::kFloat || type == Type::kAngle; }
  [[nodiscard]] bool is_integer() const { return type >= Type::kBool && type <= Type::kUint; }
  [[nodiscard]] bool is_fixed_point_angle() const {
    return type == Type::kAngle && width != 0 && width <= kIntegerWidth && real.terms.empty();
  }
  [[nodiscard]] bool is_bit_register() const {
    return is_array() && !elements->empty() && elements->front().type == Type::kBit;
  }
};

// Returns the integer or fixed-point angle of `type` that has the lowest `width` bits of `bits`. Throws QasmError if
// the result needs more than 64 bits.
Value wrap_integer(Integer bits, Type type, uint32_t width);

// Returns whether the arguments of a subscript are one index, instead of a range or a set.
bool is_single_index(std::span<const Value> arguments);

std::string_view get_type_name(Type type);

// The inclusive range of OpenQASM.
struct Range {
  int64_t start = 0;
  int64_t step = 1;
  int64_t end = 0;

  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] int64_t get_element(uint64_t index) const;
};

// Creates and converts values within the limits on time and memory. It must outlive them. Methods throw QasmError.
class ValueContext {
 public:
  // With `parameter_values`, inputs may be used where a number is needed.
  ValueContext(uint64_t& step_count, std::optional<std::span<const double>> parameter_values, bool is_older_job)
      : step_count_(&step_count), parameter_values_(parameter_values), is_older_job_(is_older_job) {}
  ValueContext(const ValueContext&) = delete;
  ValueContext& operator=(const ValueContext&) = delete;

  // See ParseOptions::is_older_job and version_2_values.h.
  [[nodiscard]] bool is_older_job() const { return is_older_job_; }

  // Without this, a function of the inputs is neither reduced as an angle nor rounded as a float[16], as in jobs
  // before arithmetic 7.
  void enable_input_conversions(const AngleChecker& angle_checker) { angle_reducer_.emplace(angle_checker); }
  // Returns an angle that depends on inputs as a number of its type, and any other value unchanged.
  Value evaluate_angle(const Value& value);

  void add_steps(uint64_t count);
  // Throws if `count` further steps would exceed the limit.
  void check_steps(uint64_t count) const;
  // Adds the steps for a copy of `expression`, which bound the memory of all copies.
  void add_copy_steps(const LinearExpression& expression);

  // The elements are omitted values.
  Value make_array(int64_t size);
  // A width gives a register for a bit or qubit.
  Value make_prototype(Type type, std::optional<int64_t> width);
  Value make_array_prototype(const Value& element, std::span<const Value> dimensions);
  // Returns `value` with the type of `prototype`. An array is copied.
  Value convert_value(const Value& prototype, const Value& value);
  // Returns a register of bits as an unsigned integer, and any other value unchanged.
  Value pack_bits(const Value& value);
  // Returns an int, uint or fixed-point angle as a register of bits, and any other value unchanged.
  Value unpack_bits(const Value& value);

  // These three require a known value. `role` names it in messages, such as "an index".
  [[nodiscard]] LinearExpression get_real(const Value& value, std::string_view role);
  [[nodiscard]] int64_t get_integer(const Value& value, std::string_view role);
  [[nodiscard]] bool get_condition(const Value& value);
  [[nodiscard]] double get_number(const LinearExpression& expression) const;

  // Returns the indices that a subscript selects among `size` elements. A negative index counts from the end.
  // `arguments` is an index, an array of indices, or the start, step and end of a range.
  std::vector<size_t> select_indices(std::span<const Value> arguments, size_t size);
  size_t get_index(const Value& index, size_t size);
  Value apply_subscript(const Value& value, std::span<const Value> arguments, int64_t dimension = 0);
  Range get_range(std::span<const Value> arguments, std::optional<size_t> array_size);

 private:
  Value convert_scalar(const Value& prototype, const Value& value);
  Value convert_to_angle(uint32_t width, const Value& value);
  Value make_bit_register(const Value& value, int64_t size);

  uint64_t* step_count_;
  std::optional<std::span<const double>> parameter_values_;
  bool is_older_job_;
  std::optional<AngleReducer> angle_reducer_;
  uint64_t element_count_ = 0;  // Of all arrays that exist.
};

}  // namespace paulimesh::qasm
