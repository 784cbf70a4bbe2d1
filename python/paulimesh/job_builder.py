"""Builds job documents from the objects of other libraries."""

import gc
import json
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.command import Command
from paulimesh.errors import InvalidInputError
from paulimesh.observables import convert_observable, count_observable_qubits, get_library_names
from paulimesh.resets import ResetEntry, split_initial_resets

ParameterValues = ArrayLike | Mapping[Any, float] | Sequence[Mapping[Any, float]]
InitialStates = str | Mapping[str, Any] | Sequence[str | Mapping[str, Any]]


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
    initial_states: InitialStates | None = None,
    prepare: Any = None,
    repeat: int = 1,
    output_steps: Iterable[int] | None = None,
    parameters: ParameterValues | None = None,
    truncation: Mapping[str, Any] | None = None,
    **fields: Any,
) -> dict[str, Any]:
    """Return a job for `run` or `submit`, as a dictionary in the job file format.

    Args:
        circuit: A Qiskit `QuantumCircuit` or the text of an OpenQASM program; or a list, in circuit order, of these
            and of the job format's gate and noise entries.
        observable: A Qiskit `SparsePauliOp`, `SparseObservable` or `Pauli`; an OpenFermion or ffsim operator; a Pauli
            string of the job format such as "Z0 Z1"; or a mapping from such strings to coefficients.
        cutoff: The coefficient cutoff, or several for a convergence table. 0 is exact.
        tolerance: In place of `cutoff`, the largest error. The field `accuracy` may set limits as well.
        observables: Several observables by name, in place of `observable`.
        initial_states: Product states. Character k is qubit k, the reverse of a Qiskit label. The default is all zeros.
            A mapping is a mixed or entangled state of the job format.
        prepare: A circuit, in any form of `circuit`, that is applied once to each initial state.
        repeat: The number of repetitions of the circuit. There is a value after each.
        output_steps: The repetitions after which to compute a value, each as a point with its own propagation.
        parameters: One point or a list of points. A point maps parameters or their names to values, or is a vector in
            the order of `QuantumCircuit.parameters`, or of OpenQASM's `input` declarations.
        truncation: The other fields of the job's "truncation", such as "max_weight".
        **fields: Other fields of the job, such as `name`, `gradient`, `qubits` or `resources`.
    """
    converted = convert_blocks(circuit, allows_measurements=True)
    preparation = convert_blocks([] if prepare is None else prepare, allows_measurements=False)
    qubit_count = max(converted.qubit_count, preparation.qubit_count)
    if converted.has_physical_qubits:  # The device may have further qubits, on which no gate acts.
        states = [state for state in list_initial_states(initial_states or []) if isinstance(state, str)]
        operators = [observable] if observables is None else observables.values()
        qubit_count = max(
            [qubit_count, *(len("".join(state.split())) for state in states), *map(count_observable_qubits, operators)]
        )
    qubit_count = fields.get("qubits", qubit_count)
    if not qubit_count:
        raise InvalidInputError("qubits is required if no part of the circuit is a Qiskit or OpenQASM circuit")
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": converted.gates, "repeat": repeat},
        "initial_states": list_initial_states("0" * qubit_count if initial_states is None else initial_states),
        **format_observables(observable, observables, partial(convert_observable, qubit_count=qubit_count)),
    }
    if output_steps is not None:
        job["circuit"]["output_steps"] = list(output_steps)
    if prepare is not None:
        job["prepare"] = {"gates": preparation.gates}
    if parameters is not None:
        names = list(dict.fromkeys(preparation.parameter_names + converted.parameter_names))
        job["parameters"] = convert_parameter_points(parameters, names)
    return job | add_truncation_fields(fields, cutoff, tolerance, truncation)


def list_initial_states(states: InitialStates) -> Sequence[Any]:
    return [states] if isinstance(states, str | Mapping) else states


def format_observables(
    observable: Any, observables: Mapping[str, Any] | None, convert: Callable[[Any], Any]
) -> dict[str, Any]:
    """Return the job's field for one of the two arguments. `convert` returns a list of terms or a quantity."""
    if (observable is None) == (observables is None):
        raise InvalidInputError("exactly one of observable and observables is required")
    if observables is None:
        return {"observable": convert(observable)}
    entries = {name: convert(value) for name, value in observables.items()}
    return {
        "observables": [
            {"name": name, **({"terms": entry} if isinstance(entry, list) else entry)}
            for name, entry in entries.items()
        ]
    }


def add_truncation_fields(
    fields: dict[str, Any],
    cutoff: float | Sequence[float] | None,
    tolerance: float | None,
    truncation: Mapping[str, Any] | None,
) -> dict[str, Any]:
    fields = {"truncation": {**(truncation or {}), **({} if cutoff is None else {"cutoff": cutoff})}, **fields}
    if tolerance is not None:
        fields["accuracy"] = {**fields.get("accuracy", {}), "tolerance": tolerance}
    if (cutoff is None) != ("accuracy" in fields):
        raise InvalidInputError("exactly one of cutoff and tolerance is required")
    return fields


@dataclass
class ConvertedCircuit:
    gates: list[Mapping[str, Any]] = field(default_factory=list)
    qubit_count: int = 0
    parameter_names: list[str] = field(default_factory=list)
    has_physical_qubits: bool = False


def convert_blocks(circuit: Any, *, allows_measurements: bool) -> ConvertedCircuit:
    blocks = circuit if isinstance(circuit, list | tuple) else [circuit]
    converted = ConvertedCircuit()
    for index, block in enumerate(blocks):
        if isinstance(block, Mapping):
            converted.gates.append(block)
        elif isinstance(block, str):
            append_qasm(block, converted)
        else:
            append_qiskit_circuit(
                block, converted, allows_measurements=allows_measurements and index == len(blocks) - 1
            )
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
