#pragma once

#include "circuit/qasm/value.h"

// Operators on known integers and fixed-point angles. Functions throw QasmError.
namespace paulimesh::qasm {

// + - * / % and ** with an exponent that is not negative. As in C99 with an int of 64 bits, narrower operands are
// promoted, and the result wraps only if an operand is a uint[64].
Value apply_integer_arithmetic(Operator operation, const Value& left, const Value& right);

// Returns the value of `operand` after the usual arithmetic conversions with `other`.
Integer promote_integer(const Value& operand, const Value& other);

// Returns nothing unless the operation is one that OpenQASM defines on the bits of fixed-point angles.
std::optional<Value> apply_angle_arithmetic(Operator operation, const Value& left, const Value& right);

// & | ^, shifts and rotations. The result has the width of the operands.
Value apply_bit_operator(Operator operation, const Value& left, const Value& right);
Value invert_bits(const Value& operand);
Value count_set_bits(const Value& operand);

}  // namespace paulimesh::qasm
