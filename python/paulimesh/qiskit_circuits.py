"""Converts Qiskit circuits to the gate entries of a job file."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from qiskit import QuantumCircuit, transpile
from qiskit.circuit import AnnotatedOperation, ControlFlowOp, Gate
from qiskit.circuit.library import HamiltonianGate, PauliEvolutionGate, UnitaryGate
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator, SparseObservable
from qiskit.synthesis import ProductFormula

from paulimesh.errors import InvalidInputError, NonlinearParameterError
from paulimesh.exact_evolution import decompose_evolution, has_default_synthesis
from paulimesh.observables import IDENTITY, expand_projectors
from paulimesh.qiskit_angles import convert_angle
from paulimesh.resets import ResetEntry
from paulimesh.unitary_synthesis import GateEntry, decompose_unitary

# Standard gates that the engine knows by Qiskit's name. Every other gate is replaced by its definition.
NAMED_GATES = frozenset(
    {"h", "s", "sdg", "t", "tdg", "x", "y", "z", "sx", "sxdg", "rx", "ry", "rz", "p", "u", "u1", "u2", "u3"}
    | {"r", "cx", "cy", "cz", "ch", "cs", "csdg", "csx", "swap", "iswap", "dcx", "ecr", "crx", "cry", "crz", "cp"}
    | {"cu1", "cu3", "cu", "rxx", "ryy", "rzz", "rzx", "ccx", "ccz", "cswap", "rccx"}
)
# A gate with at most this many parts stays one gate, inside which weight limits do not apply.
MAX_SEQUENCE_LENGTH = 128
# The largest gate with modifiers whose matrix is decomposed, because it contains an exact exponential.
MAX_MATRIX_QUBIT_COUNT = 6
IDENTITY_GATES = frozenset({"id", "global_phase"})
IDENTITY_INSTRUCTIONS = frozenset({"barrier", "delay"})


def convert_circuit(
    circuit: QuantumCircuit, *, allows_measurements: bool, evolution_tolerance: float, follows_synthesis: bool = False
) -> list[GateEntry]:
    """Return the gates in circuit order. Qiskit's qubit k is the job's qubit k. Final measurements are dropped.

    A `PauliEvolutionGate` is its exponential to within `evolution_tolerance`. With `follows_synthesis`, a gate whose
    `synthesis` is not the default is that synthesis instead.
    """
    converter = CircuitConverter(allows_measurements, evolution_tolerance, follows_synthesis)
    converter.append_circuit(circuit, range(circuit.num_qubits))
    if circuit.num_parameters:
        # The engine rejects unused parameters. This identity rotation covers those that only affect the global phase.
        scales = {parameter.name: 0.0 for parameter in circuit.parameters}
        converter.entries.append({"pauli": IDENTITY, "angle": {"parameters": scales}})
    return converter.entries


class CircuitConverter:
    def __init__(self, allows_measurements: bool, evolution_tolerance: float, follows_synthesis: bool) -> None:
        self.entries: list[GateEntry] = []
        self._allows_measurements = allows_measurements
        self._evolution_tolerance = evolution_tolerance
        self._follows_synthesis = follows_synthesis
        self._convert_angle = partial(convert_angle, {})
        self._measured_qubits: set[int] = set()
        # A Trotter circuit appends one gate object many times. A value retains its object, so the id stays unique.
        self._expansions: dict[tuple[int, ...], tuple[Any, list[GateEntry]]] = {}

    def append_circuit(self, circuit: QuantumCircuit, qubits: Sequence[int]) -> None:
        get_qubit_index = dict(zip(circuit.qubits, qubits, strict=True)).__getitem__
        for instruction in circuit.data:
            name = instruction.name
            targets = list(map(get_qubit_index, instruction.qubits))
            # A user's gate may have a standard gate's name and another definition.
            is_standard = instruction.is_standard_gate()
            if not is_standard and name in IDENTITY_INSTRUCTIONS and not isinstance(instruction.operation, Gate):
                continue
            if name == "measure" and self._allows_measurements:
                self._measured_qubits.update(targets)
                continue
            if self._measured_qubits and not self._measured_qubits.isdisjoint(targets):
                raise InvalidInputError(f'"{name}" on qubits {targets} follows a measurement, which must be final')
            if name == "reset" and not isinstance(instruction.operation, Gate):
                self.entries.append(ResetEntry(targets[0]))
            elif not is_standard:
                self._append_cached_operation(instruction.operation, targets)
            elif name in NAMED_GATES:
                entry = {"gate": name, "qubits": targets}
                if parameters := instruction.params:
                    entry["angles"] = list(map(self._convert_angle, parameters))
                self.entries.append(entry)
            elif name not in IDENTITY_GATES:
                self._append_operation(instruction.operation, targets)

    def _append_rotation(self, letters: str, qubits: Sequence[int], angle: Any) -> None:
        if letters:  # The identity gives a global phase.
            pauli = " ".join([f"{letter}{qubit}" for letter, qubit in zip(letters, qubits, strict=True)])
            self.entries.append({"pauli": pauli, "angle": self._convert_angle(angle)})

    def _append_cached_operation(self, operation: Any, qubits: list[int]) -> None:
        key = (id(operation), *qubits)
        if key in self._expansions:
            self.entries += self._expansions[key][1]
            return
        start = len(self.entries)
        self._append_operation(operation, qubits)
        self._expansions[key] = (operation, self.entries[start:])

    def _is_exponential(self, operation: Any) -> bool:
        return isinstance(operation, PauliEvolutionGate) and (
            not self._follows_synthesis or has_default_synthesis(operation)
        )

    def _contains_exponential(self, operation: Any) -> bool:
        if isinstance(operation, AnnotatedOperation):
            return self._contains_exponential(operation.base_op)
        if isinstance(operation, PauliEvolutionGate):
            return self._is_exponential(operation)
        definition = getattr(operation, "definition", None) or []
        return any(not part.is_standard_gate() and self._contains_exponential(part.operation) for part in definition)

    def _append_operation(self, operation: Any, qubits: list[int]) -> None:
        if self._is_exponential(operation):
            self._append_rotations(decompose_evolution(operation, self._evolution_tolerance), qubits)
        elif isinstance(operation, PauliEvolutionGate) and is_product_of_rotations(operation.synthesis):
            self._append_rotations(operation.synthesis.expand(operation), qubits)
        elif isinstance(operation, ControlFlowOp):
            self._append_control_flow(operation, qubits)
        else:
            start = len(self.entries)
            self._append_decomposition(operation, qubits)
            parts = [part for entry in self.entries[start:] for part in entry.get("sequence", [entry])]
            if isinstance(operation, Gate) and 1 < len(parts) <= MAX_SEQUENCE_LENGTH:
                self.entries[start:] = [{"sequence": parts}]

    def _append_decomposition(self, operation: Any, qubits: list[int]) -> None:
        if isinstance(operation, UnitaryGate | HamiltonianGate):
            self.entries += decompose_unitary(compute_matrix(operation), qubits)
        elif isinstance(operation, AnnotatedOperation) and self._contains_exponential(operation):
            if len(qubits) > MAX_MATRIX_QUBIT_COUNT:
                raise InvalidInputError(
                    f'"{operation.name}" modifies a gate that contains a PauliEvolutionGate, and has {len(qubits)} '
                    f"qubits; the limit for its exact matrix is {MAX_MATRIX_QUBIT_COUNT}. Decompose that gate first"
                )
            self.entries += decompose_unitary(compute_matrix(operation), qubits)
        elif (definition := getattr(operation, "definition", None)) is not None:
            self.append_circuit(definition, qubits)
        elif isinstance(operation, Gate) and hasattr(operation, "__array__"):
            self.entries += decompose_unitary(compute_matrix(operation), qubits)
        else:
            self.append_circuit(synthesize_operation(operation, qubits), qubits)

    def _append_rotations(self, rotations: Iterable[tuple[str, Sequence[int], Any]], qubits: list[int]) -> None:
        for letters, indices, angle in rotations:
            if not letters.strip("XYZ"):
                self._append_rotation(letters, [qubits[index] for index in indices], angle)
                continue
            # The Pauli strings of one product of projectors commute, so this factorization is exact.
            term = SparseObservable.from_sparse_list([(letters, indices, 1.0)], len(qubits))
            for pauli_letters, pauli_indices, coefficient in expand_projectors(term).to_sparse_list():
                targets = [qubits[index] for index in pauli_indices]
                self._append_rotation(pauli_letters, targets, angle * coefficient.real)

    def _append_control_flow(self, operation: ControlFlowOp, qubits: list[int]) -> None:
        if operation.name == "box":
            self.append_circuit(operation.body, qubits)
        elif operation.name == "for_loop":
            loop_values, loop_parameter, body = operation.params
            for value in loop_values:
                is_used = loop_parameter is not None and loop_parameter in body.parameters
                self.append_circuit(body.assign_parameters({loop_parameter: value}) if is_used else body, qubits)
        else:
            raise InvalidInputError(f'"{operation.name}" on qubits {qubits} depends on a classical condition')


def compute_matrix(operation: Any) -> Any:
    if any(getattr(value, "parameters", None) for value in operation.params):
        raise NonlinearParameterError(f'the matrix of "{operation.name}" depends on parameters; bind them first')
    return Operator(operation).data


def is_product_of_rotations(synthesis: Any) -> bool:
    return isinstance(synthesis, ProductFormula) and synthesis.atomic_evolution is None


def synthesize_operation(operation: Any, qubits: list[int]) -> QuantumCircuit:
    """Return a circuit for an operation that has no definition, such as a Clifford or an annotated operation."""
    message = f'"{operation.name}" on qubits {qubits} is not a unitary gate or a final measurement'
    if operation.name == "measure" or operation.num_clbits:
        raise InvalidInputError(message)
    circuit = QuantumCircuit(len(qubits))
    try:
        circuit.append(operation, circuit.qubits)
        circuit = transpile(circuit, basis_gates=sorted(NAMED_GATES), optimization_level=0, qubits_initially_zero=False)
    except QiskitError as error:
        raise InvalidInputError(f"{message}: {error}") from error
    if not all(instruction.is_standard_gate() for instruction in circuit.data):
        raise InvalidInputError(message)
    return circuit
