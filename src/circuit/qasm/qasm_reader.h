#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "circuit/model/angle_limit.h"
#include "circuit/model/job.h"
#include "circuit/model/parameter_scales.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// What the OpenQASM programs of one job share.
struct QasmContext {
  ParseOptions options{};
  // Returns the index of the job's parameter for an input.
  std::function<std::optional<uint32_t>(const std::string& name)> find_parameter{};
  // Set if the job needs the circuit at only this point. A program may then be nonlinear in its inputs.
  std::optional<std::span<const double>> parameter_values{};
  AngleChecker* angle_checker = nullptr;         // Also sees the gates that are not stored.
  ScaleSumBounds* omitted_scale_sums = nullptr;  // Receives the gates unless `options` stores them.
  bool allows_measurements = true;               // False if further gates follow the program.
  uint64_t max_byte_count = UINT64_MAX;          // For the gates of all programs.
  // The totals so far, which count against the limits.
  uint64_t byte_count = 0;
  uint64_t rotation_count = 0;
  uint64_t step_count = 0;
};

struct QasmCircuit {
  uint32_t qubit_count = 0;
  // False for a program with physical qubits, whose device may have more than `qubit_count`.
  bool has_declared_qubits = false;
  std::vector<uint32_t> reset_qubits;  // They are reset before all gates.
  std::vector<UnitaryGate> gates;
};

// Parses OpenQASM 2 or 3. Throws InvalidInput with `source_name` and the line.
QasmCircuit parse_qasm(std::string_view text, std::string_view source_name, QasmContext& context);

struct QasmDescription {
  QasmCircuit circuit;                   // Without gates.
  std::vector<std::string> input_names;  // In the order of their declarations.
};

// Validates a program as far as that is possible without the values of its inputs. Throws InvalidInput.
QasmDescription describe_qasm(std::string_view text, std::string_view source_name);

}  // namespace paulimesh
