"""Decomposes the Qiskit operations that have no definition, such as Cliffords and annotated operations."""

from typing import Any

from qiskit import QuantumCircuit, transpile
from qiskit.circuit import AnnotatedOperation, CircuitInstruction, Gate, PowerModifier
from qiskit.circuit.library import HamiltonianGate, UnitaryGate
from qiskit.exceptions import QiskitError
from qiskit.transpiler import Target

from paulimesh.errors import InvalidInputError

# Standard gates that the engine knows by Qiskit's name. Every other gate is replaced by its definition.
NAMED_GATES = frozenset(
    {"h", "s", "sdg", "t", "tdg", "x", "y", "z", "sx", "sxdg", "rx", "ry", "rz", "p", "u", "u1", "u2", "u3"}
    | {"r", "cx", "cy", "cz", "ch", "cs", "csdg", "csx", "swap", "iswap", "dcx", "ecr", "crx", "cry", "crz", "cp"}
    | {"cu1", "cu3", "cu", "rxx", "ryy", "rzz", "rzx", "ccx", "ccz", "cswap", "rccx"}
)
# A higher integer power of a gate is taken of its matrix.
MAX_REPETITION_COUNT = 1000


def is_standard_gate(operation: Any) -> bool:
    return bool(CircuitInstruction(operation).is_standard_gate())


def is_repetition(modifier: Any) -> bool:
    return float(modifier.power).is_integer() and abs(modifier.power) <= MAX_REPETITION_COUNT


def has_matrix_part(operation: Any) -> bool:
    """Return whether Qiskit would synthesize a part of `operation` from a matrix, which drops small angles."""
    if isinstance(operation, AnnotatedOperation):
        powers = [modifier for modifier in operation.modifiers if isinstance(modifier, PowerModifier)]
        return not all(map(is_repetition, powers)) or has_matrix_part(operation.base_op)
    if isinstance(operation, UnitaryGate | HamiltonianGate):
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


def replace_custom_names(operation: Any) -> Any:
    """Return an equal operation in which only standard gates have their names, by which the transpiler selects."""
    if isinstance(operation, AnnotatedOperation):
        if (definition := split_integer_power(operation)) is None:
            return AnnotatedOperation(replace_custom_names(operation.base_op), operation.modifiers)
    elif (
        is_standard_gate(operation)
        or isinstance(operation, UnitaryGate)
        or (definition := getattr(operation, "definition", None)) is None
    ):
        return operation
    gate = Gate("custom_gate", operation.num_qubits, [])
    parts = definition.copy_empty_like()
    for part in definition:
        parts.append(replace_custom_names(part.operation), part.qubits, part.clbits)
    gate.definition = parts
    return gate


def synthesize_operation(operation: Any, qubits: list[int]) -> QuantumCircuit:
    """Return a circuit of standard gates and of `UnitaryGate`s for `operation`, which acts on `qubits`."""
    message = f'"{operation.name}" on qubits {qubits} is not a unitary gate or a final measurement'
    if operation.num_clbits:
        raise InvalidInputError(message)
    circuit = QuantumCircuit(len(qubits))
    try:
        circuit.append(replace_custom_names(operation), circuit.qubits)
        basis_gates = [*sorted(NAMED_GATES), "unitary"]
        target = Target.from_configuration(basis_gates, len(qubits), custom_name_mapping={"unitary": UnitaryGate})
        circuit = transpile(circuit, target=target, optimization_level=0, qubits_initially_zero=False)
    except QiskitError as error:
        raise InvalidInputError(f"{message}: {error}") from error
    if not all(part.is_standard_gate() or isinstance(part.operation, UnitaryGate) for part in circuit.data):
        raise InvalidInputError(message)
    return circuit
