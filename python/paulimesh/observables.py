"""Converts observables to the terms of a job file."""

import re
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any

import numpy as np

from paulimesh.errors import InvalidInputError

IDENTITY = "I"
# An imaginary part up to this fraction of the largest coefficient is rounding error.
HERMITICITY_TOLERANCE = 1e-12
# A term with k projectors expands to 2^k Pauli strings.
MAX_EXPANDED_TERM_COUNT = 2**24
# OpenFermion's sums drop coefficients below 1e-8. This exact factor lowers that threshold to 1e-14.
JORDAN_WIGNER_SCALE = 2.0**20


def get_library_names(value: object) -> set[str]:
    """Return the top-level packages that define the class of `value` and its bases, without importing any."""
    return {base.__module__.partition(".")[0] for base in type(value).__mro__}


def convert_observable(observable: Any, qubit_count: int) -> list[dict[str, Any]]:
    """Return the job file's terms for any observable type that `build_job` accepts."""
    libraries = get_library_names(observable)
    terms: Iterable[tuple[str, complex]]
    if isinstance(observable, str):
        terms = [(observable, 1.0)]
    elif isinstance(observable, Mapping):
        terms = observable.items()
    elif "qiskit" in libraries:
        if observable.num_qubits != qubit_count:
            raise InvalidInputError(
                f"the observable has {observable.num_qubits} qubits, but the circuit has {qubit_count}"
            )
        terms = list_qiskit_terms(observable)
    elif "openfermion" in libraries:
        terms = list_openfermion_terms(observable)
    else:
        raise InvalidInputError(f"unsupported observable type {type(observable).__name__}")
    return format_hermitian_terms(terms)


def list_pauli_qubits(pauli: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"\d+", pauli)]


def count_observable_qubits(observable: Any) -> int:
    """Return the width of a Qiskit observable, or the least qubit count on which any other can act."""
    if observable is None or "qiskit" in get_library_names(observable):
        return getattr(observable, "num_qubits", 0)
    terms = convert_observable(observable, 0)
    return 1 + max((qubit for term in terms for qubit in list_pauli_qubits(term["pauli"])), default=0)


def format_hermitian_terms(terms: Iterable[tuple[str, complex]]) -> list[dict[str, Any]]:
    sums: dict[str, complex] = {}
    for pauli, coefficient in terms:
        sums[pauli] = sums.get(pauli, 0.0) + coefficient
    coefficients = np.array(list(sums.values()), dtype=np.complex128)
    # A large constant must not hide the imaginary part of another term.
    is_identity = np.array([pauli in ("", IDENTITY) for pauli in sums], dtype=bool)
    magnitudes = np.abs(coefficients)
    scales = np.maximum(magnitudes, magnitudes[~is_identity].max(initial=0.0))
    is_complex = ~(np.abs(coefficients.imag) <= HERMITICITY_TOLERANCE * scales)
    if is_complex.any():
        pauli = list(sums)[is_complex.argmax()]
        raise InvalidInputError(f'the observable is not Hermitian: "{pauli}" has the coefficient {sums[pauli]}')
    return [
        {"pauli": pauli or IDENTITY, "coefficient": coefficient}
        for pauli, coefficient in zip(sums, coefficients.real.tolist(), strict=True)
    ] or [{"pauli": IDENTITY, "coefficient": 0.0}]


def expand_projectors(observable: Any) -> Any:
    """Return the Qiskit `SparseObservable` with each projector written as a sum of Pauli strings."""
    is_projector = np.asarray(observable.bit_terms) > 0b11  # The two high bits select the eigenstate.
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
    paulis = expand_projectors(sparse_observable)
    # Indexed by Qiskit's BitTerm value and the qubit.
    factor_table = np.array(
        [[f"{letter}{qubit}" for qubit in range(paulis.num_qubits)] for letter in "IZXY"], dtype=object
    )
    factors = factor_table[np.asarray(paulis.bit_terms), np.asarray(paulis.indices)].tolist()
    strings = [" ".join(factors[start:end]) for start, end in pairwise(np.asarray(paulis.boundaries).tolist())]
    return zip(strings, np.asarray(paulis.coeffs).tolist(), strict=True)


def list_openfermion_terms(operator: Any) -> Iterable[tuple[str, complex]]:
    from openfermion import (
        DiagonalCoulombHamiltonian,
        IsingOperator,
        PolynomialTensor,
        QubitOperator,
        get_fermion_operator,
        jordan_wigner,
    )

    scale = 1.0
    if not isinstance(operator, QubitOperator | IsingOperator):
        scale = JORDAN_WIGNER_SCALE
        try:
            operator = operator * scale
            # For these types, jordan_wigner reads only half of each matrix, as if the operator were Hermitian.
            if isinstance(operator, PolynomialTensor | DiagonalCoulombHamiltonian):
                operator = get_fermion_operator(operator)
            operator = jordan_wigner(operator)
        except TypeError as error:
            raise InvalidInputError(f"unsupported observable of type {type(operator).__name__}: {error}") from error
    return [
        (" ".join([f"{letter}{qubit}" for qubit, letter in factors]), coefficient / scale)
        for factors, coefficient in operator.terms.items()
    ]
