"""Exact values of jobs with `layers` of rotations and single-qubit noise, from a state vector or a density matrix."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

ComplexArray = NDArray[np.complex128]

PAULI_MATRICES = {"X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": [[1, 0], [0, -1]]}
STATE_VECTORS = {"0": [1, 0], "1": [0, 1], "+": [0.5**0.5, 0.5**0.5], "-": [0.5**0.5, -(0.5**0.5)]}
DIFFERENCE_STEP = 1e-5


def apply_matrix(tensor: ComplexArray, matrix: Any, axis: int) -> ComplexArray:
    blocks = tensor.reshape(2**axis, 2, -1)
    output = np.zeros_like(blocks)
    for (row, column), entry in np.ndenumerate(matrix):
        if entry != 0:
            output[:, row] += entry * blocks[:, column]
    return output.ravel()


def apply_pauli(tensor: ComplexArray, pauli: str, first_axis: int = 0) -> ComplexArray:
    """Apply `pauli`; to the column indices of a density matrix, which start at `first_axis`, as its conjugate."""
    for factor in pauli.split():
        matrix = np.array(PAULI_MATRICES[factor[0]])
        tensor = apply_matrix(tensor, matrix.conj() if first_axis else matrix, first_axis + int(factor[1:]))
    return tensor


def list_kraus_operators(channel: dict[str, Any]) -> list[Any]:
    if channel["noise"] == "amplitude_damping":
        return [np.diag([1, (1 - channel["gamma"]) ** 0.5]), np.array([[0, channel["gamma"] ** 0.5], [0, 0]])]
    weight = channel["probability"] / 4
    return [(1 - 3 * weight) ** 0.5 * np.eye(2), *(weight**0.5 * np.array(pauli) for pauli in PAULI_MATRICES.values())]


def compute_values(job: dict[str, Any], parameters: dict[str, float]) -> list[float]:
    qubit_count = job["qubits"]
    gates = [gate for layer in job["circuit"]["layers"] for gate in layer]
    is_noisy = any("noise" in gate for gate in gates)
    state = np.ones(1, dtype=np.complex128)
    for character in job["initial_states"][0] * (2 if is_noisy else 1):
        state = np.outer(state, STATE_VECTORS[character]).ravel()

    def measure_pauli(pauli: str) -> float:
        product = apply_pauli(state, pauli)
        return float((np.trace(product.reshape(2**qubit_count, -1)) if is_noisy else np.vdot(state, product)).real)

    values = []
    for _ in range(job["circuit"]["repeat"]):
        for gate in gates:
            if "noise" in gate:
                (qubit,) = gate["qubits"]
                branches = [
                    apply_matrix(apply_matrix(state, operator, qubit), operator.conj(), qubit_count + qubit)
                    for operator in list_kraus_operators(gate)
                ]
                state = np.sum(branches, axis=0)
                continue
            angle = parameters[gate["parameter"]] if "parameter" in gate else gate["angle"]
            cosine, sine = np.cos(angle / 2), np.sin(angle / 2)
            state = cosine * state - 1j * sine * apply_pauli(state, gate["pauli"])
            if is_noisy:
                state = cosine * state + 1j * sine * apply_pauli(state, gate["pauli"], qubit_count)
        values.append(sum(term["coefficient"] * measure_pauli(term["pauli"]) for term in job["observable"]))
    return values


def solve_circuit(job: dict[str, Any]) -> dict[str, list[float]]:
    point = job.get("parameters", [{}])[0]
    solution = {"values": compute_values(job, point)}
    if job.get("gradient"):

        def compute_shifted(name: str, sign: int) -> float:
            return compute_values(job, point | {name: point[name] + sign * DIFFERENCE_STEP})[-1]

        solution["gradient"] = [
            (compute_shifted(name, 1) - compute_shifted(name, -1)) / (2 * DIFFERENCE_STEP) for name in point
        ]
    return solution
