"""Lists the terms of OpenFermion's and ffsim's operators in the notation of the job format."""

import copy
from collections.abc import Iterable
from typing import Any

import numpy as np

from paulimesh.errors import InvalidInputError

Terms = Iterable[tuple[str, complex]]

MODE_ORDERS = ("interleaved", "blocked")
SPIN_LETTERS = "ud"
# OpenFermion's sums drop coefficients below 1e-8. This exact factor lowers that threshold to 1e-128, and keeps
# the largest coefficient of the job format finite.
CONVERSION_SCALE = 2.0**400
# A larger coefficient of an operator minus its adjoint, relative to the operator's largest one, is not rounding error.
MAX_ADJOINT_DIFFERENCE = 1e-3


def scale_operator(operator: Any) -> Any:
    """Return `operator` times CONVERSION_SCALE. OpenFermion multiplies in place, so the numbers are widened first."""
    from openfermion import DiagonalCoulombHamiltonian, MajoranaOperator, PolynomialTensor

    if isinstance(operator, PolynomialTensor):
        tensors = operator.n_body_tensors.items()
        operator = PolynomialTensor({key: np.asarray(tensor, np.complex128)[()] for key, tensor in tensors})
    elif isinstance(operator, MajoranaOperator):
        operator = MajoranaOperator.from_dict({key: complex(value) for key, value in operator.terms.items()})
    elif isinstance(operator, DiagonalCoulombHamiltonian):
        operator = copy.copy(operator)
        operator.one_body, operator.constant = operator.one_body.astype(np.complex128), complex(operator.constant)
    return operator * CONVERSION_SCALE


def convert_to_fermion_operator(operator: Any) -> Any:
    """Return a fermionic OpenFermion operator of any type as a `FermionOperator`."""
    from openfermion import FermionOperator, get_fermion_operator

    if isinstance(operator, FermionOperator):
        return operator
    try:
        return get_fermion_operator(scale_operator(operator)) / CONVERSION_SCALE
    except TypeError as error:
        raise InvalidInputError(f"unsupported operator of type {type(operator).__name__}: {error}") from error


def check_hermiticity(operator: Any) -> None:
    """Refuse an operator when its job is built. The engine repeats the check with a smaller tolerance."""
    from openfermion import hermitian_conjugated, normal_ordered

    operator = convert_to_fermion_operator(operator)
    operator = operator / (max(map(abs, operator.terms.values()), default=0) or 1)
    difference = normal_ordered(operator - hermitian_conjugated(operator))
    if not all(abs(value) <= MAX_ADJOINT_DIFFERENCE for value in difference.terms.values()):
        raise InvalidInputError("the observable is not Hermitian")


def list_openfermion_terms(
    operator: Any, qubit_count: int, mode_order: str | None, has_spin: bool
) -> tuple[str, Terms]:
    """Fermionic terms name their spins. Pauli terms keep the order of the operator's modes."""
    from openfermion import IsingOperator, MajoranaOperator, QubitOperator, jordan_wigner

    is_qubit_operator = isinstance(operator, QubitOperator | IsingOperator)
    if has_spin and is_qubit_operator and mode_order is None:
        raise InvalidInputError(
            f'a {type(operator).__name__} does not show its order of spins; pass mode_order="interleaved" if it is the '
            'Jordan-Wigner transformation of an OpenFermion model, or "blocked" if it acts on the qubits of the job'
        )
    is_interleaved = has_spin and mode_order != "blocked"
    if is_qubit_operator or (isinstance(operator, MajoranaOperator) and not is_interleaved):
        terms = operator.terms if is_qubit_operator else jordan_wigner(scale_operator(operator)).terms
        scale = 1 if is_qubit_operator else CONVERSION_SCALE
        return "pauli", [
            (" ".join([f"{letter}{qubit}" for qubit, letter in factors]), value / scale)
            for factors, value in terms.items()
        ]

    def format_mode(mode: int) -> str:
        if not has_spin:
            return str(mode)
        site, spin = divmod(mode, 2) if is_interleaved else divmod(mode, qubit_count // 2)[::-1]
        if spin > 1:
            raise InvalidInputError(f"mode {mode} is out of range; the job has {qubit_count} modes")
        return f"{site}{SPIN_LETTERS[spin]}"

    return "fermion", [
        (" ".join([format_mode(mode) + "^" * action for mode, action in factors]), value)
        for factors, value in convert_to_fermion_operator(operator).terms.items()
    ]


def list_ffsim_terms(operator: Any, qubit_count: int, has_spin: bool) -> Terms:
    """ffsim's own Jordan-Wigner transformation has all modes of spin alpha (up) first, as a model does."""
    import ffsim  # type: ignore[import-not-found, unused-ignore]

    # Qubits beyond the operator's own are ancillas. A `FermionOperator` does not state its orbital count.
    orbital_count = qubit_count // 2 if has_spin else getattr(operator, "norb", qubit_count // 2)
    if not isinstance(operator, ffsim.FermionOperator):
        operator = ffsim.fermion_operator(operator)

    def format_mode(spin: bool, orbital: int) -> str:
        if orbital >= orbital_count:
            raise InvalidInputError(
                f"orbital {orbital} is out of range; the job has {orbital_count} with two spins each"
            )
        return f"{orbital}{SPIN_LETTERS[spin]}" if has_spin else str(orbital + spin * orbital_count)

    return [
        (" ".join([format_mode(spin, orbital) + "^" * action for action, spin, orbital in factors]), value)
        for factors, value in operator.items()
        # Most zero integrals are dropped. A zero term on two sites is a bond of a model's Neel state.
        if value != 0 or len({orbital for _, _, orbital in factors}) <= 2
    ]
