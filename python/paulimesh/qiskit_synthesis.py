"""Decomposes the Qiskit operations that have no definition, such as Cliffords and annotated operations."""

from typing import Any

import numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import AnnotatedOperation, CircuitInstruction, ControlModifier, Gate, PowerModifier
from qiskit.circuit.library import (
    HamiltonianGate,
    PauliEvolutionGate,
    PauliProductRotationGate,
    PermutationGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator, Pauli, Statevector
from qiskit.transpiler import Target

from paulimesh.errors import InvalidInputError, NonlinearParameterError
from paulimesh.unitary_synthesis import decompose_unitary

# Standard gates that the engine knows by Qiskit's name. Every other gate is replaced by its definition.
NAMED_GATES = frozenset(
    {"h", "s", "sdg", "t", "tdg", "x", "y", "z", "sx", "sxdg", "rx", "ry", "rz", "p", "u", "u1", "u2", "u3"}
    | {"r", "cx", "cy", "cz", "ch", "cs", "csdg", "csx", "swap", "iswap", "dcx", "ecr", "crx", "cry", "crz", "cp"}
    | {"cu1", "cu3", "cu", "rxx", "ryy", "rzz", "rzx", "ccx", "ccz", "cswap", "rccx"}
)
# A higher integer power of a gate is taken of its matrix.
MAX_REPETITION_COUNT = 1000
# The widest gate whose definition is compared with its matrix, and the phase below which the two count as equal.
MAX_PHASE_CHECK_QUBIT_COUNT = 10
PHASE_ROUNDING_ERROR = 1e-13


def is_standard_gate(operation: Any) -> bool:
    return bool(CircuitInstruction(operation).is_standard_gate())


def is_repetition(modifier: Any) -> bool:
    return float(modifier.power).is_integer() and abs(modifier.power) <= MAX_REPETITION_COUNT


def has_unbound_parameters(operation: Any) -> bool:
    return any(getattr(value, "parameters", None) for value in getattr(operation, "params", []))


def get_definition(operation: Any) -> QuantumCircuit | None:
    try:
        return getattr(operation, "definition", None)
    except (QiskitError, TypeError) as error:
        if not has_unbound_parameters(operation):
            raise
        raise NonlinearParameterError(f'"{operation.name}" has no decomposition with unbound parameters') from error


def compute_matrix(operation: Any) -> Any:
    if has_unbound_parameters(operation):
        raise NonlinearParameterError(f'the matrix of "{operation.name}" depends on parameters; bind them first')
    return Operator(operation).data


def has_matrix_power(operation: AnnotatedOperation) -> bool:
    return not all(is_repetition(modifier) for modifier in operation.modifiers if isinstance(modifier, PowerModifier))


def is_matrix_gate(operation: Any) -> bool:
    if isinstance(operation, UnitaryGate | HamiltonianGate):
        return True
    if isinstance(operation, PermutationGate):  # It has no definition, but consists of swaps.
        return False
    if not isinstance(operation, Gate) or is_standard_gate(operation):
        return False
    return has_own_matrix(operation) and get_definition(operation) is None


def has_own_matrix(gate: Gate) -> bool:
    return hasattr(gate, "__array__") or type(gate).to_matrix is not Gate.to_matrix


def get_phase_correct_definition(operation: Any) -> QuantumCircuit:
    """Return the definition with the global phase of the gate's matrix, which a control makes observable."""
    if isinstance(operation, PauliProductRotationGate) and not (operation.pauli().x | operation.pauli().z).any():
        return QuantumCircuit(operation.num_qubits, global_phase=-operation.params[0] / 2)
    definition = operation.definition
    if (
        not isinstance(operation, Gate)
        or isinstance(operation, PauliEvolutionGate)  # Its definition is the requested approximation of its matrix.
        or not has_own_matrix(operation)
        or operation.num_qubits > MAX_PHASE_CHECK_QUBIT_COUNT
    ):
        return definition
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    gate = circuit.assign_parameters(np.sqrt(np.arange(circuit.num_parameters) + 0.5)).data[0].operation
    phase = np.angle(np.vdot(Statevector(gate.definition).data, Operator(gate).data[:, 0]))
    if abs(phase) <= PHASE_ROUNDING_ERROR:
        return definition
    if circuit.num_parameters:
        raise NonlinearParameterError(
            f'the definition of "{operation.name}" lacks the global phase of its matrix; bind its parameters first'
        )
    definition = definition.copy()
    definition.global_phase += phase
    return definition


def has_matrix_part(operation: Any) -> bool:
    """Return whether Qiskit would synthesize a part of `operation` from a matrix, which drops small angles."""
    if isinstance(operation, AnnotatedOperation):
        return has_matrix_power(operation) or has_matrix_part(operation.base_op)
    if is_matrix_gate(operation):
        return True
    definition = None if is_standard_gate(operation) else getattr(operation, "definition", None)
    return any(has_matrix_part(part.operation) for part in definition or [])


def split_integer_power(operation: AnnotatedOperation) -> QuantumCircuit | None:
    """Return `operation` as repetitions of a gate if its last modifier is an integer power, or it has none."""
    *modifiers, last_modifier = operation.modifiers or [PowerModifier(1)]
    if not isinstance(last_modifier, PowerModifier) or not is_repetition(last_modifier):
        return None
    gate = AnnotatedOperation(operation.base_op, modifiers) if modifiers else operation.base_op
    if last_modifier.power < 0:
        gate = AnnotatedOperation(operation.base_op, modifiers).inverse()
    circuit = QuantumCircuit(operation.num_qubits)
    for _ in range(abs(int(last_modifier.power))):
        circuit.append(gate, circuit.qubits, copy=False)
    return circuit


def build_exact_circuit(matrix: Any) -> QuantumCircuit:
    """Return standard gates whose product is `matrix`, including its global phase."""
    circuit = QuantumCircuit(len(matrix).bit_length() - 1)
    for entry in decompose_unitary(matrix, list(range(circuit.num_qubits))):
        if "gate" in entry:
            circuit.u(*entry["angles"], entry["qubits"])
            continue
        factors = entry["pauli"].split()
        rotation = PauliEvolutionGate(Pauli("".join(factor[0] for factor in reversed(factors))), entry["angle"] / 2)
        circuit.compose(rotation.definition, [int(factor[1:]) for factor in factors], inplace=True)
    circuit.global_phase += np.angle(np.vdot(Statevector(circuit).data, matrix[:, 0]))
    return circuit


def transpile_operation(operation: Any) -> QuantumCircuit:
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    basis_gates = [*sorted(NAMED_GATES), "unitary"]
    target = Target.from_configuration(basis_gates, circuit.num_qubits, custom_name_mapping={"unitary": UnitaryGate})
    return transpile(circuit, target=target, optimization_level=0, qubits_initially_zero=False)


def replace_custom_names(operation: Any, is_modified: bool = False) -> Any:
    """Return an equal operation in which only standard gates have their names, by which the transpiler selects.

    No matrix remains under a modifier, since the transpiler would approximate it.
    """
    if isinstance(operation, AnnotatedOperation):
        if (definition := split_integer_power(operation)) is None:
            base, modifiers = operation.base_op, operation.modifiers
            controls = [modifier for modifier in modifiers if isinstance(modifier, ControlModifier)]
            if has_matrix_power(operation):  # Controls commute with powers.
                powers = [modifier for modifier in modifiers if not isinstance(modifier, ControlModifier)]
                base, modifiers = UnitaryGate(compute_matrix(AnnotatedOperation(base, powers))), controls
            if not modifiers:
                return replace_custom_names(base, is_modified)
            # The transpiler gets one modifier at a time, since it fails on some nested ones.
            base = replace_custom_names(AnnotatedOperation(base, modifiers[:-1]), is_modified=True)
            definition = transpile_operation(AnnotatedOperation(base, modifiers[-1:]))
    elif is_matrix_gate(operation):
        if not is_modified:
            return UnitaryGate(compute_matrix(operation))
        definition = build_exact_circuit(compute_matrix(operation))
    elif is_standard_gate(operation):
        return operation
    elif (definition := getattr(operation, "definition", None)) is None:
        if isinstance(operation, Gate) and operation.name in get_standard_gate_name_mapping():
            raise InvalidInputError(f'the custom gate "{operation.name}" has neither a definition nor a matrix')
        return operation
    elif is_modified:
        definition = get_phase_correct_definition(operation)
    gate = Gate("custom_gate", operation.num_qubits, [])
    parts = definition.copy_empty_like()
    for part in definition:
        parts.append(replace_custom_names(part.operation, is_modified), part.qubits, part.clbits)
    gate.definition = parts
    return gate


def synthesize_operation(operation: Any, qubits: list[int]) -> QuantumCircuit:
    """Return a circuit of standard gates and of `UnitaryGate`s for `operation`, which acts on `qubits`."""
    message = f'"{operation.name}" on qubits {qubits} is not a unitary gate or a final measurement'
    if operation.num_clbits:
        raise InvalidInputError(message)
    try:
        circuit = transpile_operation(replace_custom_names(operation))
    except QiskitError as error:
        raise InvalidInputError(f"{message}: {error}") from error
    if not all(part.is_standard_gate() or isinstance(part.operation, UnitaryGate) for part in circuit.data):
        raise InvalidInputError(message)
    return circuit
