"""Builds job documents from the objects of other libraries."""

import gc
import json
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.command import Command
from paulimesh.errors import InvalidInputError
from paulimesh.observables import convert_observable, count_observable_qubits, get_library_names
from paulimesh.resets import ResetEntry, split_initial_resets

ParameterValues = ArrayLike | Mapping[Any, float] | Sequence[Mapping[Any, float]]


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Allocating a large job's dictionaries would trigger full collections, which take five times as long."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@pause_garbage_collection()
def build_job(
    circuit: Any,
    observable: Any = None,
    *,
    cutoff: float | Sequence[float] | None = None,
    tolerance: float | None = None,
    observables: Mapping[str, Any] | None = None,
    initial_states: str | Sequence[str] | None = None,
    repeat: int = 1,
    parameters: ParameterValues | None = None,
    truncation: Mapping[str, Any] | None = None,
    **fields: Any,
) -> dict[str, Any]:
    """Return a job for `run` or `submit`, as a dictionary in the job file format.

    Args:
        circuit: A Qiskit `QuantumCircuit` or the text of an OpenQASM program; or a list, in circuit order, of these
            and of the job format's gate and noise entries.
        observable: A Qiskit `SparsePauliOp`, `SparseObservable` or `Pauli`; an OpenFermion operator; a Pauli string of
            the job format such as "Z0 Z1"; or a mapping from such strings to coefficients.
        cutoff: The coefficient cutoff, or several for a convergence table. 0 is exact.
        tolerance: In place of `cutoff`, the largest error. The field `accuracy` may set limits as well.
        observables: Several observables by name, in place of `observable`.
        initial_states: Product states. Character k is qubit k, the reverse of a Qiskit label. The default is all zeros.
        repeat: The number of repetitions of the circuit. There is a value after each.
        parameters: One point or a list of points. A point maps parameters or their names to values, or is a vector in
            the order of `QuantumCircuit.parameters`, or of OpenQASM's `input` declarations.
        truncation: The other fields of the job's "truncation", such as "max_weight".
        **fields: Other fields of the job, such as `name`, `gradient`, `qubits` or `resources`.
    """
    converted = convert_blocks(circuit if isinstance(circuit, list | tuple) else [circuit])
    qubit_count = converted.qubit_count
    if converted.has_physical_qubits:  # The device may have further qubits, on which no gate acts.
        states = [initial_states] if isinstance(initial_states, str) else initial_states or []
        operators = [observable] if observables is None else observables.values()
        qubit_count = max(
            [qubit_count, *(len("".join(state.split())) for state in states), *map(count_observable_qubits, operators)]
        )
    qubit_count = fields.get("qubits", qubit_count)
    if not qubit_count:
        raise InvalidInputError("qubits is required if no part of the circuit is a Qiskit or OpenQASM circuit")
    if (observable is None) == (observables is None):
        raise InvalidInputError("exactly one of observable and observables is required")
    if initial_states is None:
        initial_states = "0" * qubit_count

    job = {
        "qubits": qubit_count,
        "circuit": {"gates": converted.gates, "repeat": repeat},
        "initial_states": [initial_states] if isinstance(initial_states, str) else initial_states,
        "truncation": {**(truncation or {}), **({} if cutoff is None else {"cutoff": cutoff})},
    }
    if tolerance is not None:
        fields["accuracy"] = {**fields.get("accuracy", {}), "tolerance": tolerance}
    if (cutoff is None) != ("accuracy" in fields):
        raise InvalidInputError("exactly one of cutoff and tolerance is required")
    if observables is None:
        job["observable"] = convert_observable(observable, qubit_count)
    else:
        job["observables"] = [
            {"name": name, "terms": convert_observable(terms, qubit_count)} for name, terms in observables.items()
        ]
    if parameters is not None:
        job["parameters"] = convert_parameter_points(parameters, converted.parameter_names)
    return job | fields


@dataclass
class ConvertedCircuit:
    gates: list[Mapping[str, Any]] = field(default_factory=list)
    qubit_count: int = 0
    parameter_names: list[str] = field(default_factory=list)
    has_physical_qubits: bool = False


def convert_blocks(blocks: Sequence[Any]) -> ConvertedCircuit:
    converted = ConvertedCircuit()
    for index, block in enumerate(blocks):
        if isinstance(block, Mapping):
            converted.gates.append(block)
        elif isinstance(block, str):
            append_qasm(block, converted)
        else:
            append_qiskit_circuit(block, converted, allows_measurements=index == len(blocks) - 1)
    converted.parameter_names = list(dict.fromkeys(converted.parameter_names))
    resets, gates = split_initial_resets(converted.gates)
    for gate in gates:
        if isinstance(gate, ResetEntry):
            raise InvalidInputError(f'"reset" on qubits {gate["qubits"]} follows a gate; it must come first')
    converted.gates = [*resets, *gates]
    return converted


def append_qasm(source: str, converted: ConvertedCircuit) -> None:
    description = json.loads(Command(["check-qasm"], source.encode()).read_output(InvalidInputError))
    converted.gates.append({"qasm_source": source})
    converted.qubit_count = max(converted.qubit_count, description["qubits"])
    converted.parameter_names += description["inputs"]
    converted.has_physical_qubits |= not description["declares_qubits"]


def append_qiskit_circuit(circuit: Any, converted: ConvertedCircuit, *, allows_measurements: bool) -> None:
    if "qiskit" not in get_library_names(circuit):
        raise InvalidInputError(f"unsupported circuit type {type(circuit).__name__}")
    from qiskit import QuantumCircuit

    from paulimesh.qiskit_circuits import convert_circuit

    if not isinstance(circuit, QuantumCircuit):
        raise InvalidInputError(f"unsupported circuit type {type(circuit).__name__}; append it to a QuantumCircuit")
    converted.gates += convert_circuit(circuit, allows_measurements=allows_measurements)
    converted.qubit_count = max(converted.qubit_count, circuit.num_qubits)
    converted.parameter_names += [parameter.name for parameter in circuit.parameters]


def convert_parameter_points(points: Any, names: Sequence[str]) -> list[dict[str, float]]:
    if isinstance(points, Mapping):
        points = [points]
    if isinstance(points, Sequence) and points and all(isinstance(point, Mapping) for point in points):
        # The circuit's order comes first, because the job's order is that of its first point.
        named_points = [{getattr(key, "name", key): value for key, value in point.items()} for point in points]
        return [{name: point[name] for name in names if name in point} | point for point in named_points]
    matrix = np.atleast_2d(np.asarray(points, dtype=np.float64))
    if matrix.ndim != 2 or matrix.shape[1] != len(names):
        raise InvalidInputError(
            f"parameters has the shape {np.shape(points)}; expected ({len(names)},) or (point_count, {len(names)})"
        )
    return [dict(zip(names, row, strict=True)) for row in matrix.tolist()]
