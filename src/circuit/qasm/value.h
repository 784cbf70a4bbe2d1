#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "circuit/model/linear_expression.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

// The program needs a number where it has a linear function of its inputs.
class InputValueRequired : public QasmError {
 public:
  using QasmError::QasmError;
};

// A value that is not known propagates through operators, and is an error where it would affect the circuit.
enum class Knowledge : uint8_t { kKnown, kUninitialized, kMeasured };

struct Value {
  Type type = Type::kNone;
  Knowledge knowledge = Knowledge::kKnown;
  uint32_t width = 0;       // In bits; 0 if the type states none.
  int64_t integer = 0;      // For bool, bit, int and uint, and the index of a qubit.
  LinearExpression real{};  // For float and angle. Its parameters are the program's inputs.
  std::shared_ptr<std::vector<Value>> elements{};

  [[nodiscard]] bool is_array() const { return type == Type::kArray; }
  [[nodiscard]] bool is_real() const { return type == Type::kFloat || type == Type::kAngle; }
  [[nodiscard]] bool is_integer() const { return type >= Type::kBool && type <= Type::kUint; }
};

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
  ValueContext(uint64_t& step_count, std::optional<std::span<const double>> parameter_values)
      : step_count_(&step_count), parameter_values_(parameter_values) {}
  ValueContext(const ValueContext&) = delete;
  ValueContext& operator=(const ValueContext&) = delete;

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

  // These three require a known value. `role` names it in messages, such as "an index".
  [[nodiscard]] LinearExpression get_real(const Value& value, std::string_view role);
  [[nodiscard]] int64_t get_integer(const Value& value, std::string_view role);
  [[nodiscard]] bool get_condition(const Value& value);
  [[nodiscard]] double get_number(const LinearExpression& expression) const;

  // Returns the indices that a subscript selects among `size` elements. A negative index counts from the end.
  // `arguments` is an index, an array of indices, or the start, step and end of a range.
  std::vector<size_t> select_indices(std::span<const Value> arguments, size_t size);
  size_t get_index(const Value& index, size_t size);
  Value apply_subscript(const Value& value, std::span<const Value> arguments);
  Range get_range(std::span<const Value> arguments, std::optional<size_t> array_size);

 private:
  Value convert_scalar(const Value& prototype, const Value& value);
  Value unpack_bits(const Value& value, int64_t size);

  uint64_t* step_count_;
  std::optional<std::span<const double>> parameter_values_;
  uint64_t element_count_ = 0;  // Of all arrays that exist.
};

}  // namespace paulimesh::qasm
