"""Exact values of a job whose circuit is a list of Pauli rotations."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

QUBIT_STATES = {"0": [1, 0], "+": [0.5**0.5, 0.5**0.5]}
PAULI_MATRICES = {"X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": [[1, 0], [0, -1]]}


def apply_pauli(state: NDArray[np.complex128], pauli: str) -> NDArray[np.complex128]:
    """`state` has one axis for each qubit."""
    for factor in pauli.split():
        qubit = int(factor[1:])
        state = np.moveaxis(np.tensordot(PAULI_MATRICES[factor[0]], state, (1, qubit)), 0, qubit)
    return state


def compute_exact_values(job: dict[str, Any]) -> list[float]:
    state = np.ones((), dtype=np.complex128)
    for letter in job["initial_states"][0]:
        state = np.multiply.outer(state, QUBIT_STATES[letter])
    values = []
    for _ in range(job["circuit"]["repeat"]):
        for gate in job["circuit"]["gates"]:
            state = np.cos(gate["angle"] / 2) * state - 1j * np.sin(gate["angle"] / 2) * apply_pauli(
                state, gate["pauli"]
            )
        terms = job["observable"]
        values.append(
            sum(term["coefficient"] * np.vdot(state, apply_pauli(state, term["pauli"])).real for term in terms)
        )
    return values
