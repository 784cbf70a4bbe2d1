"""Builds job documents from the objects of other libraries."""

import gc
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.errors import InvalidInputError
from paulimesh.observables import convert_observable, get_library_names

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
    cutoff: float | Sequence[float],
    observables: Mapping[str, Any] | None = None,
    initial_states: str | Sequence[str] | None = None,
    repeat: int = 1,
    parameters: ParameterValues | None = None,
    truncation: Mapping[str, Any] | None = None,
    **fields: Any,
) -> dict[str, Any]:
    """Return a job for `run` or `submit`, as a dictionary in the job file format.

    Args:
        circuit: A Qiskit `QuantumCircuit` or the text of an OpenQASM 3 program; or a list, in circuit order, of these
            and of the job format's gate and noise entries.
        observable: A Qiskit `SparsePauliOp`, `SparseObservable` or `Pauli`; an OpenFermion operator; a Pauli string of
            the job format such as "Z0 Z1"; or a mapping from such strings to coefficients.
        cutoff: The coefficient cutoff, or several for a convergence table. 0 is exact.
        observables: Several observables by name, in place of `observable`.
        initial_states: Product states. Character k is qubit k, the reverse of a Qiskit label. The default is all zeros.
        repeat: The number of repetitions of the circuit. There is a value after each.
        parameters: One point or a list of points. A point maps parameters or their names to values, or is a vector in
            the order of `QuantumCircuit.parameters`.
        truncation: The other fields of the job's "truncation", such as "max_weight".
        **fields: Other fields of the job, such as `name`, `gradient`, `qubits` or `resources`.
    """
    converted = convert_blocks(circuit if isinstance(circuit, list | tuple) else [circuit])
    qubit_count = fields.get("qubits", converted.qubit_count)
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
        "truncation": {**(truncation or {}), "cutoff": cutoff},
    }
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


def convert_blocks(blocks: Sequence[Any]) -> ConvertedCircuit:
    converted = ConvertedCircuit()
    for index, block in enumerate(blocks):
        if isinstance(block, Mapping):
            converted.gates.append(block)
            continue
        if not isinstance(block, str) and "qiskit" not in get_library_names(block):
            raise InvalidInputError(f"unsupported circuit type {type(block).__name__}")
        from paulimesh import qiskit_circuits

        circuit = qiskit_circuits.load_circuit(block)
        converted.gates += qiskit_circuits.convert_circuit(circuit, allows_measurements=index == len(blocks) - 1)
        converted.qubit_count = max(converted.qubit_count, circuit.num_qubits)
        converted.parameter_names += [parameter.name for parameter in circuit.parameters]
    converted.parameter_names = list(dict.fromkeys(converted.parameter_names))
    return converted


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
