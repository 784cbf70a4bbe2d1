#pragma once

#include "circuit/qasm/value.h"

namespace paulimesh::qasm {

// Evaluates OpenQASM's operators and built-in functions. Methods throw QasmError.
class OperatorEvaluator {
 public:
  explicit OperatorEvaluator(ValueContext& context) : context_(&context) {}

  Value apply_unary_operator(Operator operation, const Value& operand);
  Value apply_binary_operator(Operator operation, const Value& left, const Value& right);

 private:
  double apply_function(Operator function, double argument);
  Value evaluate_unary_operator(Operator operation, const Value& operand);
  Value apply_scalar_operator(Operator operation, const Value& left, const Value& right);
  Value apply_duration_operator(Operator operation, const Value& left, const Value& right);
  Value compare_reals(Operator operation, const Value& left, const Value& right);
  Value apply_real_operator(Operator operation, const Value& left, const Value& right);
  LinearExpression apply_arithmetic(Operator operation, LinearExpression left, const LinearExpression& right);
  Value concatenate_arrays(const Value& left, const Value& right);
  Value get_dimension(const Value& array, const Value& dimension);

  ValueContext* context_;
};

}  // namespace paulimesh::qasm
