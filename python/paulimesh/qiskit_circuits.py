"""Converts Qiskit circuits to the gate entries of a job file."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, Barrier, ControlFlowOp, Delay, Gate, Measure, Reset
from qiskit.circuit.library import HamiltonianGate, PauliEvolutionGate, PermutationGate, UnitaryGate
from qiskit.quantum_info import SparseObservable
from qiskit.synthesis import ProductFormula, QDrift, synth_permutation_basic

from paulimesh.errors import InvalidInputError
from paulimesh.exact_evolution import MIN_EVOLUTION_TOLERANCE, decompose_evolution, has_default_synthesis
from paulimesh.observables import IDENTITY, expand_projectors
from paulimesh.qiskit_angles import convert_angle
from paulimesh.qiskit_channels import ChannelConverter
from paulimesh.qiskit_synthesis import (
    NAMED_GATES,
    compute_matrix,
    get_definition,
    has_matrix_part,
    is_matrix_gate,
    split_integer_power,
    synthesize_operation,
)
from paulimesh.resets import ResetEntry
from paulimesh.unitary_synthesis import GateEntry, decompose_unitary

# A gate with at most this many parts stays one gate, inside which weight limits do not apply.
MAX_SEQUENCE_LENGTH = 128
# The largest gate with modifiers whose matrix is decomposed, because it contains a matrix or an exact exponential.
MAX_MATRIX_QUBIT_COUNT = 6
IDENTITY_GATES = frozenset({"id", "global_phase"})


def convert_circuit(
    circuit: QuantumCircuit,
    *,
    allows_measurements: bool,
    evolution_tolerance: float,
    follows_synthesis: bool = False,
    lists_measurements: bool = False,
) -> tuple[list[GateEntry], float]:
    """Return the gates in circuit order, and their error in norm. Final measurements are dropped.

    Qiskit's qubit k is the job's qubit k. Each `PauliEvolutionGate` is its exponential, and together they are accurate
    to `evolution_tolerance`, unless rounding prevents that. With `follows_synthesis`, a gate whose `synthesis` is not
    the default is that synthesis instead. With `lists_measurements`, a last entry has the measurements, so that the
    engine refuses to extend the job by further repetitions.
    """
    gate_tolerance = max(evolution_tolerance, MIN_EVOLUTION_TOLERANCE)
    converter = CircuitConverter(allows_measurements, gate_tolerance, follows_synthesis)
    converter.append_circuit(circuit, range(circuit.num_qubits))
    if converter.approximation_count > 1 and gate_tolerance > MIN_EVOLUTION_TOLERANCE:
        gate_tolerance = max(evolution_tolerance / converter.approximation_count, MIN_EVOLUTION_TOLERANCE)
        converter = CircuitConverter(allows_measurements, gate_tolerance, follows_synthesis)
        converter.append_circuit(circuit, range(circuit.num_qubits))
    if circuit.num_parameters:
        # The engine rejects unused parameters. This identity rotation covers those that only affect the global phase.
        scales = {parameter.name: 0.0 for parameter in circuit.parameters}
        converter.entries.append({"pauli": IDENTITY, "angle": {"parameters": scales}})
    if lists_measurements and converter.measured_qubits:
        statements = "".join(f" measure q[{qubit}];" for qubit in sorted(converter.measured_qubits))
        converter.entries.append({"qasm_source": f"OPENQASM 3.0; qubit[{circuit.num_qubits}] q;{statements}"})
    return converter.entries, converter.approximation_count * gate_tolerance


class CircuitConverter:
    def __init__(self, allows_measurements: bool, evolution_tolerance: float, follows_synthesis: bool) -> None:
        self.entries: list[GateEntry] = []
        self.approximation_count = 0  # Of the exponentials that have become product formulas.
        self._allows_measurements = allows_measurements
        self._evolution_tolerance = evolution_tolerance
        self._follows_synthesis = follows_synthesis
        self._convert_angle = partial(convert_angle, {})
        self._channels = ChannelConverter()
        self.measured_qubits: set[int] = set()
        # A Trotter circuit appends one gate object many times. A value retains its object, so the id stays unique.
        self._expansions: dict[tuple[int, ...], tuple[Any, list[GateEntry], int]] = {}

    def append_circuit(self, circuit: QuantumCircuit, qubits: Sequence[int]) -> None:
        get_qubit_index = dict(zip(circuit.qubits, qubits, strict=True)).__getitem__
        for instruction in circuit.data:
            name = instruction.name
            targets = list(map(get_qubit_index, instruction.qubits))
            # A user's gate or subcircuit may have the name of a standard gate or directive, and another definition.
            operation = None if instruction.is_standard_gate() else instruction.operation
            if isinstance(operation, Barrier | Delay):
                continue
            if isinstance(operation, Measure) and self._allows_measurements:
                self.measured_qubits.update(targets)
                continue
            if self.measured_qubits and not self.measured_qubits.isdisjoint(targets):
                raise InvalidInputError(f'"{name}" on qubits {targets} follows a measurement, which must be final')
            if isinstance(operation, Reset):
                self.entries.append(ResetEntry(targets[0]))
            elif operation is not None:
                self._append_cached_operation(operation, targets)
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
            self.approximation_count += self._expansions[key][2]
            return
        start, initial_count = len(self.entries), self.approximation_count
        self._append_operation(operation, qubits)
        self._expansions[key] = (operation, self.entries[start:], self.approximation_count - initial_count)

    def _is_exponential(self, operation: Any) -> bool:
        return isinstance(operation, PauliEvolutionGate) and (
            not self._follows_synthesis or has_default_synthesis(operation)
        )

    def _contains_exponential(self, operation: Any) -> bool:
        if isinstance(operation, AnnotatedOperation):
            return self._contains_exponential(operation.base_op)
        if isinstance(operation, PauliEvolutionGate):
            return self._is_exponential(operation)
        definition = None if isinstance(operation, UnitaryGate | HamiltonianGate) else get_definition(operation)
        parts = [part.operation for part in definition or [] if not part.is_standard_gate()]
        return any(map(self._contains_exponential, parts))

    def _append_operation(self, operation: Any, qubits: list[int]) -> None:
        if self._is_exponential(operation):
            rotations, is_approximate = decompose_evolution(operation, self._evolution_tolerance)
            self._append_rotations(rotations, qubits)
            self.approximation_count += is_approximate
        elif isinstance(operation, PauliEvolutionGate) and is_product_of_rotations(operation.synthesis):
            self._append_rotations(operation.synthesis.expand(operation), qubits)
        elif isinstance(operation, ControlFlowOp):
            self._append_control_flow(operation, qubits)
        elif (noise_entries := self._channels.convert_instruction(operation, qubits)) is not None:
            self.entries += noise_entries
        else:
            start = len(self.entries)
            self._append_decomposition(operation, qubits)
            parts = [part for entry in self.entries[start:] for part in entry.get("sequence", [entry])]
            if isinstance(operation, Gate) and 1 < len(parts) <= MAX_SEQUENCE_LENGTH:
                self.entries[start:] = [{"sequence": parts}]

    def _append_decomposition(self, operation: Any, qubits: list[int]) -> None:
        if is_matrix_gate(operation):
            self.entries += decompose_unitary(compute_matrix(operation), qubits)
        elif isinstance(operation, PermutationGate):
            self.append_circuit(synth_permutation_basic(operation.pattern), qubits)
        elif isinstance(operation, AnnotatedOperation):
            self._append_annotated_operation(operation, qubits)
        elif (definition := get_definition(operation)) is not None:
            self.append_circuit(definition, qubits)
        else:
            self.append_circuit(synthesize_operation(operation, qubits), qubits)

    def _append_annotated_operation(self, operation: AnnotatedOperation, qubits: list[int]) -> None:
        has_exponential = self._contains_exponential(operation)
        if len(qubits) <= MAX_MATRIX_QUBIT_COUNT and (has_exponential or has_matrix_part(operation)):
            self.entries += decompose_unitary(compute_matrix(operation), qubits)
        elif (repetitions := split_integer_power(operation)) is not None:
            self.append_circuit(repetitions, qubits)
        elif has_exponential:
            raise InvalidInputError(
                f'"{operation.name}" modifies a gate that contains a PauliEvolutionGate, and has {len(qubits)} '
                f"qubits; the limit for its exact matrix is {MAX_MATRIX_QUBIT_COUNT}. Decompose that gate first"
            )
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


def is_product_of_rotations(synthesis: Any) -> bool:
    """`QDrift` draws another sample at each expansion, so its gate's `definition` holds the one that Qiskit uses."""
    is_deterministic = isinstance(synthesis, ProductFormula) and not isinstance(synthesis, QDrift)
    return is_deterministic and synthesis.atomic_evolution is None
