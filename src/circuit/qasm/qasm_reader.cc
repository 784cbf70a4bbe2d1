#include "circuit/qasm/qasm_reader.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "circuit/model/text.h"
#include "circuit/qasm/interpreter.h"
#include "circuit/qasm/statement_parser.h"

// The rules of OpenQASM beyond those in docs/job-format.md. The header selects version 2.0, 3.0 or 3.1. Without one, a
// text with `qreg` and no statement of version 3 is version 2. A program without any qubit is refused as incomplete. As
// an entry of `circuit.gates`, a program acts on the first qubits; only the first entry may have resets, and only the
// last measurements.
//
// - The named gates, `qelib1.inc` and `stdgates.inc` are predefined, and in version 3 Braket's gates too. The file's
//   own definitions take precedence, and count as one gate up to 256 rotations.
// - Version 2 may also include Quantinuum's `hqslib1.inc` or `hqslib1_dev.inc`, or declare their gates `opaque`: `U1q`,
//   `Rz`, `ZZ`, `RZZ`, `Rxxyyzz`, and `sleep`, `orderN` and `groupN`, which have no effect. With these files `cu3` and
//   `c3sqrtx` need a definition, since theirs differ from Qiskit's, and `Rxxyyzz_zphase` is refused. No other file can
//   be included.
// - `reset` must precede the gates on its qubit. It has no effect if `repeat` is 1, the qubit starts as 0 and the
//   operator is neither kept nor exported. Otherwise it is amplitude damping.
//
// In version 3:
// - Inputs are the job's parameters, such as `"w[2]"` for an array element. With a gradient or several points, angles
//   must be linear in them. Real inputs and gate arguments are doubles, not reduced modulo 2 pi. An integer input must
//   fit its type.
// - An `angle` variable is reduced modulo 2 pi. If it depends on inputs and is halved or controls a rotation, as in
//   `crz`, the circuit is linear only while it stays within one turn over the ranges of the parameters. Such a
//   variable, or a `float`, is rounded only if it has under 32 bits, which is nonlinear.
// - Integers follow C99 with a 64-bit `int`, and wrap on conversion to a sized or unsigned type. Other results beyond
//   64 bits are refused. `/` truncates, so an angle or exponent that depends on a division with a remainder is refused:
//   write `1.0/2` or `int(a/b)`. `angle[n]` is fixed-point. Ranges include their end.
// - Physical qubits `$k` cannot be mixed with declared ones, and the job may have more.
// - Global phases follow the specification: `U` is exp(i theta/2) times Qiskit's `UGate`, and `u2` and `u3` have
//   determinant 1. A `cx` defined as `ctrl @ U(pi, 0, pi)` is still the CNOT. Braket's `U` differs, so a program with
//   Braket's gates or pragmas may not modify `U`.
// - Powers that are fractional or inputs use eigenphases in (-pi, pi]. The gate needs at most 256 constant rotations,
//   which act on one qubit, or commute and have at most 12 independent generators. Each control doubles the rotations.
// - Refused are `complex`, `extern`, `cal`, `defcal`, slices as `mutable` arguments, aliases of unmeasured classical
//   values, device-dependent durations that affect a gate, Braket's pragmas except `result` and `verbatim`, and pragmas
//   or annotations about `noise`, `kraus` or `unitary`. Others are ignored.

namespace paulimesh {
namespace {

using qasm::StatementKind;

enum class InputHandling : uint8_t {
  kRequireValues,
  kSkipDependentStatements,  // From the first statement that needs an input's value, only declarations are executed.
};

// One pass over a program.
class ProgramRun {
 public:
  ProgramRun(const QasmContext& context, uint64_t max_stored_bytes)
      : context_(&context),
        step_count_(context.step_count),
        gates_(max_stored_bytes, context.rotation_count, context.angle_checker, context.omitted_scale_sums) {}

  void execute_program(std::string_view text, std::string_view source_name, InputHandling input_handling) {
    text = remove_byte_order_mark(text);
    std::optional<qasm::StatementParser> parser;
    qasm::Interpreter interpreter(*context_, step_count_, qubits_, gates_);
    bool is_parsing = true;
    try {
      parser.emplace(text, qasm::detect_version(text), context_->options);
      while (const auto statement = parser->parse_global_statement()) {
        qubits_.add_physical_qubits(parser->get_physical_qubit_count());
        is_parsing = false;
        execute_statement(interpreter, *statement, parser->get_global_slot_count(), input_handling);
        is_parsing = true;
      }
    } catch (const qasm::QasmError& error) {
      const size_t line = error.line != 0 ? error.line : (is_parsing ? parser->get_line() : interpreter.get_line());
      // Comments may have any bytes, so the encoding matters only once the program has proved invalid.
      const bool is_utf8 = simdjson::validate_utf8(text) && text.find('\0') == std::string_view::npos;
      throw InvalidInput(
          fmt::format("{}: line {}: {}{}", source_name, line,
                      is_utf8 ? "" : "the encoding is not UTF-8; save the file as UTF-8: ", error.what()));
    }
  }

  [[nodiscard]] const qasm::GateCollector& get_gates() const { return gates_; }
  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }

  QasmCircuit release_circuit() {
    return {qubits_.get_qubit_count(), qubits_.has_declarations(), qubits_.list_reset_qubits(), gates_.release_gates()};
  }

 private:
  void execute_statement(qasm::Interpreter& interpreter, const qasm::Statement& statement, uint32_t slot_count,
                         InputHandling input_handling) {
    const bool is_declaration = statement.kind == StatementKind::kDeclareQubits || statement.target.is_constant;
    if (lacks_input_values_ && !is_declaration) return;
    try {
      interpreter.execute_global_statement(statement, slot_count);
    } catch (const qasm::InputValueRequired&) {
      if (input_handling == InputHandling::kRequireValues) throw;
      lacks_input_values_ = true;
    } catch (const qasm::QasmError&) {
      // A constant may depend on a statement that was skipped.
      if (!lacks_input_values_ || statement.kind != StatementKind::kDeclare) throw;
    }
  }

  const QasmContext* context_;
  uint64_t step_count_;
  qasm::QubitTable qubits_;
  qasm::GateCollector gates_;
  bool lacks_input_values_ = false;
};

}  // namespace

// A short text can expand to gigabytes. The first pass keeps only a circuit that is small or in proportion to its text,
// so that the memory for any other is allocated after it has proved valid.
QasmCircuit parse_qasm(std::string_view text, std::string_view source_name, QasmContext& context) {
  constexpr uint64_t kMinFirstPassBytes = uint64_t{32} << 20;
  constexpr uint64_t kFirstPassBytesPerTextByte = 32;
  const bool stores_gates = context.options.stores_qasm_gates;
  const uint64_t first_pass_bytes = std::max(kMinFirstPassBytes, kFirstPassBytesPerTextByte * text.size());
  std::optional<ProgramRun> run(std::in_place, context,
                                stores_gates ? std::min(first_pass_bytes, context.max_byte_count) : 0);
  run->execute_program(text, source_name, InputHandling::kRequireValues);
  context.byte_count += run->get_gates().get_byte_count();
  if (context.byte_count > context.max_byte_count) {
    throw InvalidInput(fmt::format("{}: the gates take {} bytes; the limit is {}", source_name, context.byte_count,
                                   context.max_byte_count));
  }
  if (stores_gates && !run->get_gates().has_all_gates()) {
    run.emplace(context, UINT64_MAX).execute_program(text, source_name, InputHandling::kRequireValues);
  }
  context.rotation_count = run->get_gates().get_rotation_count();
  context.step_count = run->get_step_count();
  return run->release_circuit();
}

QasmDescription describe_qasm(std::string_view text, std::string_view source_name) {
  QasmDescription description;
  const QasmContext context{.find_parameter = [&](const std::string& name) {
    description.input_names.push_back(name);
    return static_cast<uint32_t>(description.input_names.size() - 1);
  }};
  ProgramRun run(context, 0);
  run.execute_program(text, source_name, InputHandling::kSkipDependentStatements);
  description.circuit = run.release_circuit();
  return description;
}

}  // namespace paulimesh
