#pragma once

#include "circuit/qasm/value.h"

// The classical arithmetic of the releases up to arithmetic 2, where it differs from the specification. The terms that
// they stored are relative to the circuit that it gives. Functions throw QasmError.
namespace paulimesh::qasm {

// Converts a known number to the type of `prototype`, which is an int, uint, float or angle.
Value convert_version_2_number(ValueContext& context, const Value& prototype, const Value& value);

// Applies an arithmetic or bitwise operator to two known integers, which were all signed.
Value apply_version_2_integer_operator(ValueContext& context, Operator operation, const Value& left,
                                       const Value& right);

// Returns `result`, the float that `operation` gives for `left` and `right`, with the type that it had.
Value convert_version_2_result(ValueContext& context, Operator operation, const Value& left, const Value& right,
                               const Value& result);

}  // namespace paulimesh::qasm
