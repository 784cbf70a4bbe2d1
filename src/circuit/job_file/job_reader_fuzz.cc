// Fuzzes the job file and OpenQASM parsers: any input gives a well-formed job or InvalidInput.
// tests/input/fuzz_parsers.sh builds and runs it.

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "circuit/job_file/job_reader.h"
#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {
namespace {

void check_condition(bool condition) {
  if (!condition) std::abort();
}

void check_pauli(const SparsePauli& pauli, uint32_t qubit_count) {
  for (size_t index = 0; index < pauli.size(); ++index) {
    check_condition(pauli[index].qubit < qubit_count && pauli[index].pauli != Pauli::kI);
    check_condition(index == 0 || pauli[index - 1].qubit < pauli[index].qubit);
  }
}

void check_gate(const Gate& gate, uint32_t qubit_count, size_t parameter_count) {
  if (const auto* damping = std::get_if<AmplitudeDamping>(&gate)) return check_condition(damping->qubit < qubit_count);
  if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
    for (const PauliChannel::Error& error : channel->errors) check_pauli(error.pauli, qubit_count);
    return;
  }
  for (const Rotation& rotation : std::get<UnitaryGate>(gate).rotations) {
    check_pauli(rotation.generator, qubit_count);
    check_condition(!rotation.generator.empty() && std::isfinite(rotation.constant));
    for (const ParameterTerm& term : rotation.parameter_terms) {
      check_condition(term.parameter < parameter_count && std::isfinite(term.scale));
    }
  }
}

void check_job(const Job& job) {
  for (const std::vector<Gate>& layer : job.circuit.layers) {
    for (const Gate& gate : layer) check_gate(gate, job.qubit_count, job.parameter_names.size());
  }
  for (const Observable& observable : job.observables) {
    for (const ObservableTerm& term : observable.terms) check_pauli(term.pauli, job.qubit_count);
  }
  for (const std::string& state : job.initial_states) check_condition(state.size() == job.qubit_count);
  for (const std::vector<double>& point : job.parameter_points)
    check_condition(point.size() == job.parameter_names.size());
}

void check_input(std::string_view text) {
  try {
    if (text.starts_with('{')) return check_job(parse_job(text, "job.json"));
    QasmContext context{.find_parameter = [](const std::string& name) { return name.size() % 2; }};
    const QasmCircuit circuit = parse_qasm(text, "circuit.qasm", context);
    for (const UnitaryGate& gate : circuit.gates) check_gate(gate, circuit.qubit_count, 2);
  } catch (const InvalidInput& error) {
    // The API returns messages as JSON, and dump() throws for invalid UTF-8.
    check_condition(!nlohmann::json(error.what()).dump().empty());
  }
}

}  // namespace
}  // namespace paulimesh

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  paulimesh::check_input({data, size});
  return 0;
}
