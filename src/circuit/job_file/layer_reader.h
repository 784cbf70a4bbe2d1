#pragma once

#include <cstdint>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/job.h"
#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {

// Reads `circuit.layers`. Gates that are a global phase are omitted; their layers remain.
std::vector<std::vector<Gate>> read_layers(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters);

// Reads `circuit.gates`, which has the form of one layer and may also contain OpenQASM programs.
std::vector<Gate> read_gates(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters,
                             QasmContext& qasm_context);

// Refuses a program without qubits, which is what a failed export leaves.
void check_qasm_has_qubits(const QasmCircuit& circuit, const JsonField& source, const ParseOptions& options);

// Appends the resets of `circuit`, as complete amplitude damping, and then its gates.
void append_qasm_gates(QasmCircuit circuit, std::vector<Gate>& gates);

}  // namespace paulimesh
