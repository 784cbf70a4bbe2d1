"""Decomposes the exponential of a `PauliEvolutionGate` to a given accuracy, whatever its `synthesis`.

All exponentials and repetitions together change a value by about the cutoff at most, a tenth of the finest of several,
or a thousandth of the tolerance; `errors` include that. A gate's norm error is at best 1e-11. With
`keep_operator` the repetitions count as 1e6, to allow for `extend`. Non-commuting terms with an unbound time, or over 2
million rotations, are refused.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter, SuzukiTrotter
from scipy.sparse import coo_array

from paulimesh.errors import InvalidInputError, NonlinearParameterError
from paulimesh.observables import expand_projectors

# The letters of a generator, its qubits, and the angle.
Rotation = tuple[str, Sequence[int], Any]

# A Suzuki step of order p and duration d has an error of about constant x weight x d x (rate x d)^p. The weight sums
# all magnitudes, and the rate is the largest sum over the terms that anticommute with one term. The constants are
# rounded up from the largest values for random Hamiltonians (journal/openqasm-and-estimator.md).
ERROR_CONSTANTS = {2: 0.25, 4: 1e-2, 6: 1e-4, 8: 1e-7}
MAX_ROTATION_COUNT = 2_000_000
# The best accuracy of one exponential. Further steps would add as much rounding error as they remove.
MIN_EVOLUTION_TOLERANCE = 1e-11


def has_default_synthesis(gate: PauliEvolutionGate) -> bool:
    """Qiskit stores an omitted `synthesis` as `LieTrotter()`, so the two cannot be distinguished."""
    return type(gate.synthesis) is LieTrotter and vars(gate.synthesis) == vars(LieTrotter())


def decompose_evolution(gate: PauliEvolutionGate, tolerance: float) -> tuple[list[Rotation], bool]:
    """Return rotations in circuit order whose product is exp(-i time operator), and whether they approximate it.

    The error in norm is then about `tolerance`.
    """
    parts = gate.operator if isinstance(gate.operator, list) else [gate.operator]
    total = sum(map(SparseObservable, parts[1:]), SparseObservable(parts[0]))
    operator = SparsePauliOp.from_sparse_observable(expand_projectors(total)).simplify(atol=0, rtol=0)
    anticommutation = build_anticommutation_matrix(operator)
    rates = anticommutation @ np.abs(operator.coeffs)
    rotations = [
        (letters, qubits, gate.time * (2 * coefficient.real))
        for letters, qubits, coefficient in operator[rates == 0].to_sparse_list()
    ]
    if not rates.any():
        return rotations, False
    if getattr(gate.time, "parameters", None):
        raise NonlinearParameterError(
            "the exponential of a PauliEvolutionGate whose terms do not commute needs a bound time. Bind "
            f"{gate.time}, or pass circuit.decompose() for the gate's product formula"
        )
    return [*rotations, *apply_product_formula(operator[rates != 0], float(gate.time), rates.max(), tolerance)], True


def build_anticommutation_matrix(operator: SparsePauliOp) -> Any:
    x_bits, z_bits = (coo_array(bits).astype(np.int64).tocsr() for bits in (operator.paulis.x, operator.paulis.z))
    matrix = x_bits @ z_bits.T + z_bits @ x_bits.T
    matrix.data %= 2
    return matrix


def apply_product_formula(operator: SparsePauliOp, time: float, rate: float, tolerance: float) -> Iterator[Rotation]:
    relative_tolerance = tolerance / max(np.abs(operator.coeffs).sum() * abs(time), tolerance)
    step_counts = {
        order: max(1, math.ceil(rate * abs(time) / min(1.0, (relative_tolerance / constant) ** (1 / order))))
        for order, constant in ERROR_CONSTANTS.items()
    }
    rotation_count, order = min(
        (count * 2 * 5 ** (order // 2 - 1) * len(operator), order) for order, count in step_counts.items()
    )
    if rotation_count > MAX_ROTATION_COUNT:
        raise InvalidInputError(
            f"the exponential of a PauliEvolutionGate needs {rotation_count} rotations for an accuracy of {tolerance}; "
            f"the limit is {MAX_ROTATION_COUNT}. Raise the cutoff, or choose a product formula with the gate's "
            "synthesis and pass circuit.decompose()"
        )
    yield from SuzukiTrotter(order, reps=step_counts[order]).expand(PauliEvolutionGate(operator, time))
