#pragma once

#include <array>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "circuit/model/named_gates.h"

// The parsed form of OpenQASM 2 and 3. Names are resolved, and refer to the source text.
namespace paulimesh::qasm {

enum class Version : uint8_t { k2, k3 };

// An invalid program. The reader adds the file name, and the line of the statement unless `line` is set.
class QasmError : public std::runtime_error {
 public:
  explicit QasmError(const std::string& message, size_t error_line = 0)
      : std::runtime_error(message), line(error_line) {}

  size_t line;
};

// kNone is an omitted part of a range, or the result of a subroutine without one. A register is an array.
enum class Type : uint8_t { kNone, kBool, kBit, kInt, kUint, kFloat, kAngle, kDuration, kQubit, kArray };

enum class Operator : uint8_t {
  // Unary.
  kNegate,
  kLogicalNot,
  kBitNot,
  kSin,
  kCos,
  kTan,
  kAsin,
  kAcos,
  kAtan,
  kExp,
  kLog,
  kSqrt,
  kAbs,
  kFloor,
  kCeiling,
  kPopcount,
  // Binary.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kRemainder,
  kPower,
  kShiftLeft,
  kShiftRight,
  kRotateLeft,
  kRotateRight,
  kBitAnd,
  kBitOr,
  kBitXor,
  kLogicalAnd,
  kLogicalOr,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kEqual,
  kNotEqual,
  kConcatenate,
  kSizeof,
};

// The operations of a stack machine. A prototype is an uninitialized value that stands for its type.
enum class Opcode : uint8_t {
  kInteger,         // Pushes `integer` as a value of `type`.
  kFloat,           // Pushes `real`.
  kNanoseconds,     // Pushes `real` as a duration; NaN if only a device can determine it.
  kSamples,         // The same in units of dt.
  kGlobal,          // Pushes the variable in slot `integer`.
  kLocal,           // The same for the current gate or subroutine.
  kCopy,            // Pushes the value that is `integer` positions before the last one.
  kPhysicalQubit,   // Pushes qubit `integer`.
  kOperator,        // Applies `operation` to one or two values.
  kShortCircuit,    // Skips `integer` instructions if the last value decides the logical `operation`.
  kIndex,           // Array, and an index or an array of indices. It applies to dimension `integer`.
  kSlice,           // The same with start, step and end.
  kMakeArray,       // `integer` elements.
  kPrototype,       // Pushes a prototype of `type`; pops its width if `integer` is 1.
  kArrayPrototype,  // The prototype of an element, and `integer` dimensions.
  kConvert,         // Prototype and value.
  kCall,            // The arguments of `subroutine`.
  kMeasure,         // Qubits.
};

struct Definition;

struct Instruction {
  Opcode opcode = Opcode::kInteger;
  Type type = Type::kNone;
  Operator operation = Operator::kNegate;
  union {
    int64_t integer = 0;
    double real;
    const Definition* subroutine;
  };
};

// Expressions in postfix order. Each leaves one value on the stack.
using Code = std::vector<Instruction>;

struct Variable {
  uint32_t slot = 0;
  bool is_local = false;
  bool is_constant = false;  // A constant or an input, which definitions may use.
};

enum class Modifier : uint8_t { kControl, kNegativeControl, kPower };

// The comments list the values that a statement's `code` computes.
enum class StatementKind : uint8_t {
  kEvaluate,       // Any values, which are discarded.
  kGateCall,       // An argument for each modifier, the angles, and the operands.
  kIdle,           // The operands of a barrier or delay.
  kReset,          // The operand.
  kDeclareQubits,  // The size, or nothing for one qubit.
  kDeclareInput,   // A prototype.
  kDeclare,        // The value of `target`.
  kAlias,          // The same.
  kCheckMutable,   // An argument that the subroutine may change.
  kAssign,         // The arguments of `subscripts`, and the value.
  kBlock,
  kIf,      // The condition. `body` has a block for true and possibly one for false.
  kSwitch,  // The value. `body` has the cases.
  kCase,    // The labels; none for the default.
  kWhile,   // The condition.
  kFor,     // A prototype of `target`, and either an array or start, step and end.
  kBreak,
  kContinue,
  kReturn,  // The value, if any.
  kEnd,
};

struct Statement {
  StatementKind kind = StatementKind::kBlock;
  size_t line = 0;
  Code code{};
  std::string_view name{};  // Of a declaration.
  Variable target{};
  Code subscripts{};  // kIndex or kSlice.
  const Definition* gate = nullptr;
  std::vector<Modifier> modifiers{};
  std::vector<Statement> body{};
};

// A gate or subroutine. Its arguments occupy the first local slots.
struct Definition {
  enum class Kind : uint8_t { kGate, kNamedGate, kGlobalPhase, kOpaqueGate, kSubroutine };

  Kind kind = Kind::kGate;
  std::string_view name;
  uint32_t argument_count = 0;  // The angles of a gate, or all arguments of a subroutine.
  uint32_t qubit_count = 0;
  uint32_t slot_count = 0;
  std::vector<Statement> body{};
  const NamedGate* named_gate = nullptr;
  bool is_braket_gate = false;
  // The gate has the global phase exp(i sum(scale x angle)) in addition to that of `named_gate`.
  std::array<double, 3> phase_scales{};
  // Lower bounds on the cost of one call, for a quick refusal. They saturate just above their limits.
  uint64_t min_rotation_count = 0;
  uint64_t min_step_count = 0;
  uint32_t depth = 0;
};

}  // namespace paulimesh::qasm
