#pragma once

#include <algorithm>
#include <numeric>
#include <string_view>
#include <vector>

#include "circuit/model/named_gates.h"
#include "compiler/compiler.h"

// Circuits and program statistics that the compiler's tests share.
namespace paulimesh {

using Layers = std::vector<std::vector<Gate>>;

inline Gate make_pauli_gate(SparsePauli generator, double angle) {
  std::ranges::sort(generator);
  return UnitaryGate{{{std::move(generator), angle, {}}}};
}

inline Gate make_named_gate(std::string_view name, const std::vector<uint32_t>& qubits,
                            const std::vector<LinearExpression>& angles = {}) {
  UnitaryGate gate;
  find_named_gate(name)->append_rotations(qubits, angles, gate);
  return gate;
}

// Returns an exact job that measures Z on qubit 0.
inline Job make_circuit_job(uint32_t qubit_count, Layers layers, uint64_t repeat = 1) {
  Job job;
  job.qubit_count = qubit_count;
  job.circuit = {std::move(layers), repeat, true};
  job.observables = {{"", {{{{0, Pauli::kZ}}, 1}}}};
  job.initial_states = {std::string(qubit_count, '0')};
  job.truncations.resize(1);
  job.parameter_points.resize(1);
  return job;
}

// Lists all repetitions of the job's circuit without layers, as OpenQASM does.
inline Job flatten_job(Job job) {
  std::vector<Gate> gates;
  for (uint64_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
    for (const auto& layer : job.circuit.layers) gates.insert(gates.end(), layer.begin(), layer.end());
  }
  job.circuit = {{std::move(gates)}, 1, false};
  return job;
}

template <typename Kind>
std::vector<const Kind*> list_operations(const GrowthStep& step) {
  std::vector<const Kind*> matches;
  for (const Operation& operation : *step.operations) {
    if (const auto* match = std::get_if<Kind>(&operation)) matches.push_back(match);
  }
  return matches;
}

template <typename Kind>
std::vector<size_t> count_step_operations(const Program& program) {
  std::vector<size_t> counts;
  counts.reserve(program.steps.size());
  for (const GrowthStep& step : program.steps) counts.push_back(list_operations<Kind>(step).size());
  return counts;
}

inline size_t get_max_generator_length(const Program& program) {
  size_t length = 0;
  for (const GrowthStep& step : program.steps) {
    for (const Round* round : list_operations<Round>(step)) {
      for (const CompiledGate& gate : round->gates) length = std::max(length, gate.generator.size());
    }
  }
  return length;
}

}  // namespace paulimesh
