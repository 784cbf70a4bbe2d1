"""Converts observables to the terms of a job file."""

import re
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any

import numpy as np

from paulimesh.errors import InvalidInputError
from paulimesh.fermions import Terms, check_hermiticity, list_ffsim_terms, list_openfermion_terms
from paulimesh.mode_order import convert_interleaved_term

IDENTITY = "I"
# An imaginary part is rounding error up to these fractions of the largest coefficient and of its own real part. They
# admit single precision and printed digits. src/circuit/job_file/operator_reader.cc has the same values.
LARGEST_COEFFICIENT_TOLERANCE = 1e-7
REAL_PART_TOLERANCE = 1e-5
# A term with k projectors expands to 2^k Pauli strings.
MAX_EXPANDED_TERM_COUNT = 2**24


def get_library_names(value: object) -> set[str]:
    """Return the top-level packages that define the class of `value` and its bases, without importing any."""
    return {base.__module__.partition(".")[0] for base in type(value).__mro__}


def list_operator_terms(operator: Any, qubit_count: int, mode_order: str | None, has_spin: bool) -> tuple[str, Terms]:
    """Return "pauli" or "fermion", and the job format's strings of that kind with their coefficients.

    With `has_spin`, the job has all modes of spin up before those of spin down, and `mode_order` is the operator's.
    """
    kind, terms = list_library_terms(operator, qubit_count, mode_order, has_spin)
    if kind == "pauli" and mode_order == "interleaved":
        terms = [convert_interleaved_term(pauli, coefficient, qubit_count) for pauli, coefficient in terms]
    return kind, terms


def list_library_terms(operator: Any, qubit_count: int, mode_order: str | None, has_spin: bool) -> tuple[str, Terms]:
    libraries = get_library_names(operator)
    if isinstance(operator, str):
        return "pauli", [(operator, 1.0)]
    if "ffsim" in libraries:
        return "fermion", list_ffsim_terms(operator, qubit_count, has_spin)
    if isinstance(operator, Mapping):
        return "pauli", operator.items()
    if "qiskit" in libraries:
        if operator.num_qubits != qubit_count:
            raise InvalidInputError(
                f"the observable has {operator.num_qubits} qubits, but the circuit has {qubit_count}"
            )
        return "pauli", list_qiskit_terms(operator)
    if "openfermion" in libraries:
        return list_openfermion_terms(operator, qubit_count, mode_order, has_spin)
    raise InvalidInputError(f"unsupported observable type {type(operator).__name__}")


def convert_observable(
    observable: Any, qubit_count: int, mode_order: str | None = None, has_spin: bool = False
) -> list[dict[str, Any]]:
    """Return the job file's terms for any observable type that `build_job` accepts."""
    kind, terms = list_operator_terms(observable, qubit_count, mode_order, has_spin)
    if get_library_names(observable) & {"ffsim", "openfermion", "qiskit"}:  # The engine validates any other string.
        terms = [(text, value) for text, value in terms if value != 0]
    if kind == "pauli":
        return format_hermitian_terms(terms)
    if "openfermion" in get_library_names(observable):
        check_hermiticity(observable)
    entries = [{"fermion": text, "coefficient": [complex(value).real, complex(value).imag]} for text, value in terms]
    return entries or format_hermitian_terms([])


def list_pauli_qubits(pauli: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", pauli)]


def count_observable_qubits(observable: Any) -> int:
    """Return the width of a Qiskit observable, or the least qubit count on which any other can act."""
    if observable is None or "qiskit" in get_library_names(observable):
        return getattr(observable, "num_qubits", 0)
    terms = convert_observable(observable, 0)
    return 1 + max(
        (qubit for term in terms for qubit in list_pauli_qubits(term.get("pauli") or term["fermion"])), default=0
    )


def format_hermitian_terms(terms: Iterable[tuple[str, complex]]) -> list[dict[str, Any]]:
    sums: dict[str, complex] = {}
    for pauli, coefficient in terms:
        sums[pauli] = sums.get(pauli, 0.0) + coefficient
    coefficients = np.array(list(sums.values()), dtype=np.complex128)
    # A large constant must not hide the imaginary part of another term.
    is_identity = np.array([pauli in ("", IDENTITY) for pauli in sums], dtype=bool)
    magnitudes = np.abs(coefficients)
    largest_magnitude = magnitudes[~is_identity].max(initial=0.0)
    tolerances = np.maximum(LARGEST_COEFFICIENT_TOLERANCE * largest_magnitude, REAL_PART_TOLERANCE * magnitudes)
    is_complex = ~(np.abs(coefficients.imag) <= tolerances)
    if is_complex.any():
        pauli = list(sums)[is_complex.argmax()]
        raise InvalidInputError(f'the observable is not Hermitian: "{pauli}" has the coefficient {sums[pauli]}')
    return [
        {"pauli": pauli or IDENTITY, "coefficient": coefficient}
        for pauli, coefficient in zip(sums, coefficients.real.tolist(), strict=True)
    ] or [{"pauli": IDENTITY, "coefficient": 0.0}]


def mark_projectors(observable: Any) -> Any:
    """Return a mask over the factors of a `SparseObservable` or a term. Their two high bits select the eigenstate."""
    return np.asarray(observable.bit_terms) > 0b11


def expand_projectors(observable: Any) -> Any:
    """Return the Qiskit `SparseObservable` with each projector written as a sum of Pauli strings."""
    is_projector = mark_projectors(observable)
    if not is_projector.any():
        return observable
    projector_counts = np.diff(np.concatenate([[0], np.cumsum(is_projector)])[np.asarray(observable.boundaries)])
    term_count = np.exp2(np.minimum(projector_counts, 1000)).sum()
    if term_count > MAX_EXPANDED_TERM_COUNT:
        raise InvalidInputError(
            f"the projectors expand to {term_count:.3g} Pauli strings; the limit is {MAX_EXPANDED_TERM_COUNT}"
        )
    return observable.as_paulis()


def list_qiskit_terms(observable: Any) -> Iterable[tuple[str, complex]]:
    from qiskit.quantum_info import SparseObservable

    try:
        sparse_observable = SparseObservable(observable)
    except TypeError as error:
        raise InvalidInputError(f"unsupported observable of type {type(observable).__name__}: {error}") from error
    if not np.all(sparse_observable.coeffs):
        # Zero products of many projectors are not expanded. Other zero terms may be bonds of a model's Neel state.
        terms = [term for term in sparse_observable if term.coeff or mark_projectors(term).sum() <= 2]
        sparse_observable = SparseObservable.from_terms(terms, sparse_observable.num_qubits)
    paulis = expand_projectors(sparse_observable)
    # Indexed by Qiskit's BitTerm value and the qubit.
    factor_table = np.array(
        [[f"{letter}{qubit}" for qubit in range(paulis.num_qubits)] for letter in "IZXY"], dtype=object
    )
    factors = factor_table[np.asarray(paulis.bit_terms), np.asarray(paulis.indices)].tolist()
    strings = [" ".join(factors[start:end]) for start, end in pairwise(np.asarray(paulis.boundaries).tolist())]
    return zip(strings, np.asarray(paulis.coeffs).tolist(), strict=True)
