"""Exact values of jobs of rotations and single-qubit noise, from a state vector or a density matrix."""

from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

ComplexArray = NDArray[np.complex128]

PAULI_MATRICES = {"X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": [[1, 0], [0, -1]]}
STATE_VECTORS = {"0": [1, 0], "1": [0, 1], "+": [1, 1], "-": [1, -1], "r": [1, 1j], "l": [1, -1j]}
DIFFERENCE_STEP = 1e-5


def apply_matrix(tensor: ComplexArray, matrix: Any, axis: int) -> ComplexArray:
    blocks = tensor.reshape(2**axis, 2, -1)
    output = np.zeros_like(blocks)
    for (row, column), entry in np.ndenumerate(matrix):
        if entry != 0:
            output[:, row] += entry * blocks[:, column]
    return output.ravel()


@cache
def compile_pauli(pauli: str, first_axis: int, axis_count: int) -> tuple[tuple[int, ...], ComplexArray]:
    """Return the axes that `pauli` reverses, and the phases with which it then multiplies by broadcasting."""
    axes = {first_axis + int(factor[1:]): factor[0] for factor in pauli.split()}
    phases = np.ones([1] * axis_count, dtype=np.complex128)
    for axis, letter in axes.items():
        phases = phases * np.sum(np.array(PAULI_MATRICES[letter]), axis=1).reshape([2] + [1] * (axis_count - axis - 1))
    return tuple(axis for axis, letter in axes.items() if letter != "Z"), phases.conj() if first_axis else phases


def apply_pauli(tensor: ComplexArray, pauli: str, first_axis: int = 0) -> ComplexArray:
    """Apply `pauli`; to the column indices of a density matrix, which start at `first_axis`, as its conjugate."""
    axis_count = tensor.size.bit_length() - 1
    reversed_axes, phases = compile_pauli(pauli, first_axis, axis_count)
    return (phases * np.flip(tensor.reshape([2] * axis_count), reversed_axes)).ravel()


def list_kraus_operators(channel: dict[str, Any]) -> list[Any]:
    if channel["noise"] == "amplitude_damping":
        return [np.diag([1, (1 - channel["gamma"]) ** 0.5]), np.array([[0, channel["gamma"] ** 0.5], [0, 0]])]
    weight = channel["probability"] / 4
    return [(1 - 3 * weight) ** 0.5 * np.eye(2), *(weight**0.5 * np.array(pauli) for pauli in PAULI_MATRICES.values())]


def compute_values(job: dict[str, Any], parameters: dict[str, float]) -> list[float]:
    qubit_count = job["qubits"]
    gates = job["circuit"].get("gates") or [gate for layer in job["circuit"]["layers"] for gate in layer]
    is_noisy = any("noise" in gate for gate in gates)
    state = np.ones(1, dtype=np.complex128)
    for character in job["initial_states"][0]:
        state = np.outer(state, np.array(STATE_VECTORS[character])).ravel()
    state /= np.linalg.norm(state)
    if is_noisy:
        state = np.outer(state, state.conj()).ravel()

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
