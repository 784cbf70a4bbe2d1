"""Builds job documents from the objects of other libraries."""

import gc
import json
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.command import Command, ParameterRegistry, encode_json
from paulimesh.errors import InvalidInputError
from paulimesh.labelled_data import convert_labelled_rows, get_label_name
from paulimesh.observables import IDENTITY, convert_observable, count_observable_qubits, get_library_names
from paulimesh.resets import ResetEntry, split_initial_resets

ParameterValues = ArrayLike | Mapping[Any, float] | Sequence[Mapping[Any, float]]
InitialStates = str | Mapping[str, Any] | Sequence[str | Mapping[str, Any]]

DEFAULT_TOLERANCE = 1e-3  # The one that a result reports if "accuracy" has only limits.
# The error that exponentials may add to a value, relative to a tolerance, and to the finest of several cutoffs.
# Smaller errors need more and smaller rotations, of which a cutoff truncates more.
EVOLUTION_PRECISION_FRACTION = 1e-3
EVOLUTION_CUTOFF_FRACTION = 0.1
# The limit of `repeat`, to which a job with a kept operator can be extended.
MAX_REPEAT = 1_000_000
MAX_NORM_ERROR = 2.0  # The largest distance of two unitaries.


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Allocating a large job's dictionaries would trigger full collections, which take five times as long."""
    was_enabled = gc.isenabled()
    if was_enabled:  # Otherwise this could follow the `enable` of the thread that has disabled it.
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
    max_terms: float | None = None,
    observables: Mapping[str, Any] | None = None,
    initial_states: InitialStates | None = None,
    prepare: Any = None,
    repeat: int = 1,
    output_steps: Iterable[int] | Literal["all"] | None = None,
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
        max_terms: In place of `cutoff`, a budget of stored terms, for a local run.
        observables: Several observables by name, in place of `observable`.
        initial_states: Product states. Character k is qubit k, the reverse of a Qiskit label. The default is all zeros.
            A mapping is a mixed or entangled state of the job format.
        prepare: A circuit, in any form of `circuit`, that is applied once to each initial state.
        repeat: The number of repetitions of the circuit. There is a value after each.
        output_steps: The repetitions after which to compute a value, or "all". Each is a point with its own
            propagation.
        parameters: One point or a list of points. A point maps parameters or their names to values, or is a vector in
            the order of `QuantumCircuit.parameters`, or of OpenQASM's `input` declarations.
        truncation: The other fields of the job's "truncation", such as "max_weight".
        **fields: Other fields of the job, such as `name`, `gradient`, `qubits` or `resources`.
    """
    registry = ParameterRegistry()
    fields, repeat = convert_to_json(fields), convert_to_json(repeat)
    circuit, prepare = copy_blocks(circuit, registry), None if prepare is None else copy_blocks(prepare, registry)
    step = describe_circuit(circuit)
    preparation = describe_circuit([] if prepare is None else prepare)
    registry.add_parameters(preparation.qiskit_parameters + step.qiskit_parameters)
    qubit_count = max(step.qubit_count, preparation.qubit_count)
    if step.has_physical_qubits:  # The device may have further qubits, on which no gate acts.
        states = [] if initial_states is None else list_initial_states(initial_states)
        states = [state for state in states if isinstance(state, str)]
        operators = [observable] if observables is None else observables.values()
        qubit_count = max(
            [qubit_count, *(len("".join(state.split())) for state in states), *map(count_observable_qubits, operators)]
        )
    qubit_count = fields.get("qubits", qubit_count)
    if not qubit_count:
        raise InvalidInputError("qubits is required if no part of the circuit is a Qiskit or OpenQASM circuit")
    job = {
        "qubits": qubit_count,
        "circuit": {"repeat": repeat},
        "initial_states": list_initial_states("0" * qubit_count if initial_states is None else initial_states),
        **format_observables(observable, observables, partial(convert_observable, qubit_count=qubit_count)),
    }
    settings = add_truncation_fields(fields, cutoff, tolerance, max_terms, truncation)
    evolution_tolerance = choose_evolution_tolerance(job | settings) / (1 if prepare is None else 2)
    keeps_operator = bool((fields.get("checkpoint") or {}).get("keep_operator"))
    step_tolerance = evolution_tolerance / (MAX_REPEAT if keeps_operator else max(1, get_minimum(repeat)))
    job["circuit"] |= convert_blocks(
        circuit, step_tolerance, allows_measurements=get_minimum(repeat) <= 1, lists_measurements=keeps_operator
    )
    if output_steps is not None:
        job["circuit"]["output_steps"] = list_output_steps(output_steps)
    if prepare is not None:
        job["prepare"] = convert_blocks(prepare, evolution_tolerance, allows_measurements=False)
    if parameters is not None:
        job["parameters"] = convert_parameter_points(parameters, order_parameter_names(preparation, step))
    return job | settings


def list_initial_states(states: InitialStates) -> Sequence[Any]:
    return list(convert_to_json([states] if isinstance(states, str | Mapping) else states))


def list_output_steps(output_steps: Iterable[int] | str) -> Any:
    return output_steps if isinstance(output_steps, str) else convert_to_json(list(output_steps))


def convert_to_json(value: Any, registry: ParameterRegistry | None = None) -> Any:
    """Return a deep copy with lists in place of NumPy arrays, and [real, imaginary] in place of complex numbers.

    A job holds only such copies of its arguments, which the caller may modify before the job is submitted.
    """
    return json.loads(encode_json({"value": value}, registry))["value"]


def copy_blocks(circuit: Any, registry: ParameterRegistry) -> list[Any]:
    """Return the blocks of `circuit`, with copies of its gate entries."""
    blocks = list_blocks(circuit)
    entries = iter(convert_to_json([block for block in blocks if isinstance(block, Mapping)], registry))
    return [next(entries) if isinstance(block, Mapping) else block for block in blocks]


def merge_arguments(field_name: str, fields: Mapping[str, Any] | None, **arguments: Any) -> dict[str, Any]:
    """Return a copy of the dictionary `field_name` with the `arguments` that are not None. Conflicts are refused."""
    merged: dict[str, Any] = convert_to_json(dict(fields or {}))
    for name, value in convert_to_json(arguments).items():
        if value is not None and merged.setdefault(name, value) != value:
            raise InvalidInputError(f"{field_name}.{name} is {merged[name]!r}, but an argument sets it to {value!r}")
    return merged


def get_minimum(values: Any) -> float:
    """Invalid settings give 0, and are left for the engine to report."""
    return min((value for value in np.ravel(values).tolist() if isinstance(value, int | float)), default=0.0)


def bound_observable_norm(observable: Any) -> float:
    """Return the 1-norm of a list of terms, which bounds its operator norm, or infinity for a model's quantity."""
    if not isinstance(observable, list):
        return math.inf
    coefficients = [term["coefficient"] for term in observable if term.get("pauli") != IDENTITY]
    return float(sum(abs(complex(*value) if isinstance(value, list) else value) for value in coefficients))


def choose_evolution_tolerance(job: Mapping[str, Any]) -> float:
    """Return the error in norm that all exponentials of a job may have together. A value changes by twice as much."""
    if "accuracy" in job:
        value_error = EVOLUTION_PRECISION_FRACTION * get_minimum(job["accuracy"].get("tolerance", DEFAULT_TOLERANCE))
    else:
        cutoffs = job["truncation"].get("cutoff", 0)
        value_error = get_minimum(cutoffs) * (EVOLUTION_CUTOFF_FRACTION if np.size(cutoffs) > 1 else 1)
    observables = job.get("observables", [{"terms": job.get("observable")}])
    norm = max((bound_observable_norm(entry.get("terms")) for entry in observables), default=0.0)
    return value_error / (2 * (norm or 1))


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
            {"name": name, "terms": entry}
            if isinstance(entry, list)
            else merge_arguments(f"observables[{name!r}]", entry, name=name)
            for name, entry in entries.items()
        ]
    }


def add_truncation_fields(
    fields: dict[str, Any],
    cutoff: float | Sequence[float] | None,
    tolerance: float | None,
    max_terms: float | None,
    truncation: Mapping[str, Any] | None,
) -> dict[str, Any]:
    truncation = merge_arguments("truncation", truncation, cutoff=cutoff, max_terms=max_terms)
    fields = {"truncation": truncation, **fields}
    if tolerance is not None:
        fields["accuracy"] = merge_arguments("accuracy", fields.get("accuracy"), tolerance=tolerance)
    if ("cutoff" in truncation) + ("accuracy" in fields) + ("max_terms" in truncation) != 1:
        raise InvalidInputError("exactly one of cutoff and tolerance is required, or max_terms in their place")
    return fields


@dataclass
class CircuitDescription:
    qubit_count: int = 0
    parameter_names: list[str] = field(default_factory=list)
    has_physical_qubits: bool = False
    qiskit_parameters: list[Any] = field(default_factory=list)


def list_blocks(circuit: Any) -> Sequence[Any]:
    return circuit if isinstance(circuit, list | tuple) else [circuit]


def describe_circuit(circuit: Any) -> CircuitDescription:
    descriptions = [describe_block(block) for block in list_blocks(circuit) if not isinstance(block, Mapping)]
    return CircuitDescription(
        max((description.qubit_count for description in descriptions), default=0),
        order_parameter_names(*descriptions),
        any(description.has_physical_qubits for description in descriptions),
        [parameter for description in descriptions for parameter in description.qiskit_parameters],
    )


def order_parameter_names(*descriptions: CircuitDescription) -> list[str]:
    """Return the order of `parameters` of the composed circuit. With OpenQASM inputs, return that of first use."""
    names = list(dict.fromkeys(name for description in descriptions for name in description.parameter_names))
    parameters = {item.name: item for description in descriptions for item in description.qiskit_parameters}
    if not names or len(parameters) < len(names):
        # If one part has all inputs, its declarations are the documented order.
        return next(
            (item.parameter_names for item in descriptions[::-1] if len(item.parameter_names) == len(names)), names
        )
    from qiskit import QuantumCircuit

    circuit = QuantumCircuit(1)
    for parameter in parameters.values():
        circuit.rx(parameter, 0)
    return [parameter.name for parameter in circuit.parameters]


def describe_block(block: Any) -> CircuitDescription:
    if isinstance(block, str):
        program = json.loads(Command(["check-qasm"], block.encode()).read_output(InvalidInputError))
        return CircuitDescription(program["qubits"], program["inputs"], not program["declares_qubits"])
    if "qiskit" not in get_library_names(block):
        raise InvalidInputError(f"unsupported circuit type {type(block).__name__}")
    from qiskit import QuantumCircuit

    if not isinstance(block, QuantumCircuit):
        raise InvalidInputError(f"unsupported circuit type {type(block).__name__}; append it to a QuantumCircuit")
    return CircuitDescription(block.num_qubits, [item.name for item in block.parameters], False, list(block.parameters))


def convert_blocks(
    circuit: Any, evolution_tolerance: float, *, allows_measurements: bool, lists_measurements: bool = False
) -> dict[str, Any]:
    """Return the fields "gates" and, unless it is 0, "norm_error" of a circuit that `describe_circuit` has accepted."""
    blocks = list_blocks(circuit)
    circuit_count = sum(not isinstance(block, Mapping | str) for block in blocks)
    entries: list[Mapping[str, Any]] = []
    norm_error = 0.0
    for index, block in enumerate(blocks):
        if isinstance(block, Mapping | str):
            entries.append({"qasm_source": block} if isinstance(block, str) else block)
            continue
        from paulimesh.qiskit_circuits import convert_circuit

        block_entries, block_error = convert_circuit(
            block,
            allows_measurements=allows_measurements and index == len(blocks) - 1,
            evolution_tolerance=evolution_tolerance / circuit_count,
            follows_synthesis=True,
            lists_measurements=lists_measurements,
        )
        entries += block_entries
        norm_error += block_error
    resets, gates = split_initial_resets(entries)
    for gate in gates:
        if isinstance(gate, ResetEntry):
            raise InvalidInputError(f'"reset" on qubits {gate["qubits"]} follows a gate; it must come first')
    return {"gates": [*resets, *gates]} | ({"norm_error": min(norm_error, MAX_NORM_ERROR)} if norm_error else {})


def convert_named_point(point: Mapping[Any, Any], names: Sequence[str]) -> dict[str, Any]:
    values = {get_label_name(key): value for key, value in point.items()}
    if len(values) < len(point):
        name = Counter(map(get_label_name, point)).most_common(1)[0][0]
        raise InvalidInputError(f'parameters has several values for the name "{name}", which identifies one parameter')
    # The circuit's order comes first, because the job's order is that of its first point.
    return {name: values[name] for name in names if name in values} | values


def convert_parameter_points(points: Any, names: Sequence[str]) -> list[dict[str, float]]:
    points = convert_labelled_rows(points, names)
    if isinstance(points, Mapping):
        points = [points]
    if isinstance(points, Sequence) and points and all(isinstance(point, Mapping) for point in points):
        return list(convert_to_json([convert_named_point(point, names) for point in points]))
    matrix = np.atleast_2d(np.asarray(points, dtype=np.float64))
    if matrix.ndim != 2 or matrix.shape[1] != len(names):
        raise InvalidInputError(
            f"parameters has the shape {np.shape(points)}; expected ({len(names)},) or (point_count, {len(names)})"
        )
    return [dict(zip(names, row, strict=True)) for row in matrix.tolist()]
