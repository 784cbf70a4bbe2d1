#pragma once

#include <cstdint>

#include "circuit/qasm/value.h"

namespace paulimesh::qasm {

// Evaluates OpenQASM's operators and built-in functions. Methods throw QasmError.
class OperatorEvaluator {
 public:
  OperatorEvaluator(ValueContext& context, uint32_t arithmetic_version)
      : context_(&context), uses_c_library_(arithmetic_version < 2) {}

  Value apply_unary_operator(Operator operation, const Value& operand);
  Value apply_binary_operator(Operator operation, const Value& left, const Value& right);

 private:
  double apply_function(Operator function, double argument);
  Value apply_integer_operator(Operator operation, const Value& left, const Value& right);
  Value apply_real_operator(Operator operation, const Value& left, const Value& right);
  LinearExpression apply_arithmetic(Operator operation, LinearExpression left, const LinearExpression& right);
  Value concatenate_arrays(const Value& left, const Value& right);
  Value get_dimension(const Value& array, const Value& dimension);

  ValueContext* context_;
  bool uses_c_library_;
};

}  // namespace paulimesh::qasm
