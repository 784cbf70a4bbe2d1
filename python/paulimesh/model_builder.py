"""Builds job documents for the time evolution under a model or an operator."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal

import numpy as np

from paulimesh.command import ParameterRegistry, is_qiskit_expression
from paulimesh.errors import InvalidInputError
from paulimesh.fermions import MODE_ORDERS
from paulimesh.job_builder import (
    InitialStates,
    ParameterValues,
    add_truncation_fields,
    choose_evolution_tolerance,
    convert_blocks,
    convert_parameter_points,
    convert_to_json,
    copy_blocks,
    describe_circuit,
    format_observables,
    list_initial_states,
    list_output_steps,
    merge_arguments,
    pause_garbage_collection,
)
from paulimesh.observables import IDENTITY, convert_observable, list_operator_terms


@pause_garbage_collection()
def build_model_job(
    model: Mapping[str, Any],
    observable: Any = None,
    *,
    cutoff: float | Sequence[float] | None = None,
    tolerance: float | None = None,
    max_terms: float | None = None,
    observables: Mapping[str, Any] | None = None,
    initial_states: InitialStates | None = None,
    prepare: Any = None,
    repeat: int | None = None,
    output_steps: Iterable[int] | Literal["all"] | None = None,
    mode_order: str | None = None,
    parameters: ParameterValues | None = None,
    truncation: Mapping[str, Any] | None = None,
    **fields: Any,
) -> dict[str, Any]:
    """Return a job for `run` or `submit`. The arguments that are not listed are those of `build_job`.

    Args:
        model: The job format's "model". Its "terms" may be an operator of any type that `observable` accepts, or a list
            of pairs of an operator and a factor. A factor is a number, the name of a parameter, a Qiskit `Parameter` or
            a linear expression of such, or a sequence with one number for each step. The "type" defaults to
            "hamiltonian".
        observable: As for `build_job`, or a quantity such as `{"quantity": "energy"}`.
        repeat, output_steps: The model's "steps" and "output_steps".
        mode_order: How operators number the modes, if the model has fermions with spin. "interleaved" is OpenFermion's
            order, 2 x site + spin. "blocked" is site + spin x site count, the order of the job's qubits. It applies to
            OpenFermion's operators and to Pauli terms of any type. Without it, OpenFermion's fermionic operators are
            interleaved, its qubit operators are refused, and other Pauli terms are blocked.
    """
    registry = ParameterRegistry()
    fields = convert_to_json(fields)
    has_terms, terms = "terms" in model, model.get("terms")
    model = merge_arguments(
        "model",
        convert_to_json({"type": "hamiltonian", **model} | ({"terms": []} if has_terms else {}), registry),
        steps=repeat,
        output_steps=None if output_steps is None else list_output_steps(output_steps),
    )
    model_type = str(model["type"]).strip().lower()
    has_spin = model_type == "hubbard" or (model_type == "hamiltonian" and "sites" in model)
    if mode_order is not None and (mode_order not in MODE_ORDERS or not has_spin):
        raise InvalidInputError(
            f"mode_order is {mode_order!r}; expected one of {MODE_ORDERS}, for a model of fermions with spin"
        )
    if mode_order == "interleaved" and prepare is not None:
        raise InvalidInputError(
            'mode_order="interleaved" cannot be applied to prepare, whose qubit site + spin x site count is a mode. '
            'Omit mode_order and give fermionic operators, or give all operators with mode_order="blocked"'
        )
    site_count = model.get("qubits") or model.get("sites") or math.prod(model.get("size", [0]))
    if not site_count:
        raise InvalidInputError('the model needs "size", "sites" or "qubits"')
    qubit_count = int(site_count) * (2 if has_spin else 1)

    def convert(operator: Any) -> Any:
        if isinstance(operator, dict) and ("quantity" in operator or "correlator" in operator):
            return convert_to_json(operator)
        return convert_observable(operator, qubit_count, mode_order, has_spin)

    if has_terms:
        model["terms"] = convert_terms(terms, qubit_count, mode_order, has_spin, registry)
    job = {"model": model, **format_observables(observable, observables, convert)}
    if initial_states is not None or not has_spin:
        job["initial_states"] = list_initial_states("0" * qubit_count if initial_states is None else initial_states)
    settings = add_truncation_fields(fields, cutoff, tolerance, max_terms, truncation)
    prepare = None if prepare is None else copy_blocks(prepare, registry)
    preparation = describe_circuit([] if prepare is None else prepare)
    registry.add_parameters(preparation.qiskit_parameters)
    if prepare is not None:
        evolution_tolerance = choose_evolution_tolerance(job | settings)
        job["prepare"] = convert_blocks(prepare, evolution_tolerance, allows_measurements=False)
    if parameters is not None:
        job["parameters"] = convert_parameter_points(parameters, preparation.parameter_names)
    return job | settings


def is_term_entry(part: Any) -> bool:
    return isinstance(part, dict) and "coefficient" in part


def convert_terms(
    terms: Any, qubit_count: int, mode_order: str | None, has_spin: bool, registry: ParameterRegistry
) -> list[Mapping[str, Any]]:
    entries: list[Mapping[str, Any]] = []
    parts = terms if isinstance(terms, list) else [(terms, 1)]
    entry_copies = iter(convert_to_json(list(filter(is_term_entry, parts)), registry))
    for part in parts:
        if is_term_entry(part):
            if "pauli" in part and mode_order == "interleaved":
                raise InvalidInputError(
                    f'mode_order="interleaved" cannot be applied to the entry {part} of the job format; '
                    "give it as a pair of the Pauli string and a factor"
                )
            entries.append(next(entry_copies))
            continue
        operator, factor = part if isinstance(part, tuple) else (part, 1)
        kind, operator_terms = list_operator_terms(operator, qubit_count, mode_order, has_spin)
        if is_qiskit_expression(factor):
            factor = convert_to_json(factor, registry)
        # The term of an operator that is zero keeps the list of terms nonempty, and the factor's parameters used.
        entries += [
            {kind: text, "coefficient": multiply_coefficient(complex(value), factor)} for text, value in operator_terms
        ] or [{"pauli": IDENTITY, "coefficient": multiply_coefficient(0j, factor)}]
    return entries


def multiply_coefficient(value: complex, factor: Any) -> Any:
    """Return the job format's coefficient for `value` times a factor of `build_model_job`."""
    if isinstance(factor, str):
        product = np.asarray(value)
        parts: list[Any] = [{"parameter": factor, "scale": scale} for scale in (value.real, value.imag)]
    elif isinstance(factor, Mapping) and "parameters" in factor:
        product = np.asarray(value)
        parts = [
            {
                "parameters": {name: part * scale for name, scale in factor["parameters"].items()},
                "offset": part * factor.get("offset", 0),
            }
            for part in (value.real, value.imag)
        ]
    else:
        product = np.asarray(value * np.asarray(factor))
        parts = [{"values": part.tolist()} if product.ndim else part.item() for part in (product.real, product.imag)]
    return parts if product.imag.any() else parts[0]
