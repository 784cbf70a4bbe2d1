"""Exact decomposition of unitary matrices. Qiskit's own synthesis drops small rotations."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from qiskit.synthesis import OneQubitEulerDecomposer, TwoQubitWeylDecomposition
from scipy.linalg import cossin, hadamard, polar, schur

GateEntry = dict[str, Any]

# The decompositions need a matrix that is unitary to within this, and `UnitaryGate` accepts far less accurate ones.
UNITARITY_TOLERANCE = 1e-14


def decompose_unitary(matrix: Any, qubits: list[int]) -> Iterator[GateEntry]:
    """Yield gates in circuit order. Bit k of a matrix index belongs to `qubits[k]`."""
    if not qubits:  # A global phase.
        return
    if np.abs(matrix @ matrix.conj().T - np.eye(len(matrix))).max() > UNITARITY_TOLERANCE:
        matrix = polar(matrix)[0]
    if len(qubits) == 1:
        yield {"gate": "u", "qubits": qubits, "angles": OneQubitEulerDecomposer("U").angles(matrix)}
    elif len(qubits) == 2:
        weyl = TwoQubitWeylDecomposition(matrix, fidelity=None)
        yield from decompose_unitary(weyl.K2r, qubits[:1])
        yield from decompose_unitary(weyl.K2l, qubits[1:])
        for letter, coordinate in (("X", weyl.a), ("Y", weyl.b), ("Z", weyl.c)):
            yield {"pauli": f"{letter}{qubits[0]} {letter}{qubits[1]}", "angle": -2 * coordinate}
        yield from decompose_unitary(weyl.K1r, qubits[:1])
        yield from decompose_unitary(weyl.K1l, qubits[1:])
    else:  # The quantum Shannon decomposition.
        block_size = len(matrix) // 2
        left_blocks, half_angles, right_blocks = cossin(matrix, p=block_size, q=block_size, separate=True)
        yield from decompose_block_diagonal(right_blocks, qubits)
        yield from decompose_multiplexed_rotation("Y", 2 * half_angles, qubits)
        yield from decompose_block_diagonal(left_blocks, qubits)


def decompose_block_diagonal(blocks: Any, qubits: list[int]) -> Iterator[GateEntry]:
    """The last qubit selects one of two `blocks`, which are written as V D W and V D^-1 W with a diagonal D."""
    diagonal_matrix, eigenvectors = schur(blocks[0] @ blocks[1].conj().T, output="complex")
    phases = np.angle(np.diag(diagonal_matrix))
    yield from decompose_unitary(np.diag(np.exp(0.5j * phases)) @ eigenvectors.conj().T @ blocks[1], qubits[:-1])
    yield from decompose_multiplexed_rotation("Z", -phases, qubits)
    yield from decompose_unitary(eigenvectors, qubits[:-1])


def decompose_multiplexed_rotation(letter: str, angles: Any, qubits: list[int]) -> Iterator[GateEntry]:
    """Rotate the last qubit about `letter` by `angles[k]`, where k is the basis state of the other qubits."""
    for mask, angle in enumerate((hadamard(len(angles)) @ angles / len(angles)).tolist()):
        factors = [f"Z{qubit}" for index, qubit in enumerate(qubits[:-1]) if mask >> index & 1]
        yield {"pauli": " ".join([*factors, f"{letter}{qubits[-1]}"]), "angle": angle}
