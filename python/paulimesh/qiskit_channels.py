"""Converts the noise instructions of Qiskit and Aer to the noise entries of a job file.

An instruction on up to 5 qubits must be a Pauli channel before or after amplitude damping on each qubit, within 1e-8.
That covers depolarizing, Pauli, damping, thermal and reset errors; others are refused. Aer's `PauliError` and
`PauliLindbladError` may have any width.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit.quantum_info import PTM, Kraus, SuperOp

from paulimesh.errors import InvalidInputError
from paulimesh.unitary_synthesis import GateEntry

Matrix = NDArray[np.float64]

# The transfer matrix of a channel has 16^n elements.
MAX_CHANNEL_QUBIT_COUNT = 5
# The largest error of an element of the transfer matrix. Qiskit drops Kraus operators with a weight below this one.
CHANNEL_TOLERANCE = 1e-8
# A smaller probability or damping rate is the rounding error of the transfer matrix.
ROUNDING_ERROR = 1e-14
# The sign by which each of I, X, Y and Z conjugates each other one.
CONJUGATION_SIGNS = np.array([[1, 1, 1, 1], [1, 1, -1, -1], [1, -1, 1, -1], [1, -1, -1, 1]], dtype=np.float64)


@dataclass(frozen=True)
class ChannelFactors:
    """A Pauli channel, and amplitude damping on each qubit."""

    errors: list[tuple[str, float]]  # Qiskit labels and their probabilities.
    gammas: list[float]  # A negative one damps towards the state 1.
    is_damping_first: bool

    def list_entries(self, qubits: Sequence[int]) -> list[GateEntry]:
        damping: list[GateEntry] = []
        for qubit, gamma in zip(qubits, self.gammas, strict=True):
            flip: list[GateEntry] = [{"gate": "x", "qubits": [qubit]}] if gamma < 0 else []
            if gamma:
                damping += [*flip, {"noise": "amplitude_damping", "qubits": [qubit], "gamma": abs(gamma)}, *flip]
        pauli_channel = format_pauli_channel(self.errors, qubits)
        return damping + pauli_channel if self.is_damping_first else pauli_channel + damping


class ChannelConverter:
    def __init__(self) -> None:
        # A noisy circuit has few distinct channels. The key is Aer's error id, or the bytes of the Kraus operators.
        self._factors: dict[tuple[int, str | bytes], ChannelFactors | None] = {}

    def convert_instruction(self, operation: Any, qubits: Sequence[int]) -> list[GateEntry] | None:
        """Return the entries of a noise instruction, or None if `operation` is to be decomposed as any other."""
        # Aer has no public accessor. The instruction's definition is a dense channel without its small probabilities.
        error: Any = getattr(operation, "_quantum_error", None)
        if error is None and not is_kraus_instruction(operation):
            return None
        if hasattr(error, "generators"):
            return convert_lindblad_error(error, qubits)
        if hasattr(error, "paulis"):
            probabilities = error.probabilities.tolist()
            return format_pauli_channel(list(zip(error.paulis.to_labels(), probabilities, strict=True)), qubits)
        if len(qubits) > MAX_CHANNEL_QUBIT_COUNT:
            raise InvalidInputError(
                f'"{operation.name}" acts on {len(qubits)} qubits; the limit is {MAX_CHANNEL_QUBIT_COUNT}, '
                "except for Aer's PauliError and PauliLindbladError"
            )
        key = (len(qubits), np.array(operation.params, np.complex128).tobytes() if error is None else error.id)
        if key not in self._factors:
            channel = Kraus(list(operation.params)) if error is None else SuperOp(error)
            self._factors[key] = factorize_channel(PTM(channel).data.real, len(qubits))
        factors = self._factors[key]
        if factors is None and error is None:
            raise InvalidInputError(
                f'"kraus" on qubits {list(qubits)} is not a Pauli channel that precedes or follows amplitude damping, '
                "as depolarizing, thermal relaxation and reset errors are; append its factors separately, or twirl it"
            )
        # The definition of any other error of Aer is a unitary gate, or a Kraus instruction that is then refused.
        return None if factors is None else factors.list_entries(qubits)


def is_kraus_instruction(operation: Any) -> bool:
    operators = operation.params if operation.name == "kraus" else []
    return bool(operators) and all(np.shape(operator) == (2**operation.num_qubits,) * 2 for operator in operators)


def format_pauli_channel(errors: Sequence[tuple[str, float]], qubits: Sequence[int]) -> list[GateEntry]:
    """Return at most one entry. The last letter of a Qiskit label acts on the first of `qubits`."""
    entries = []
    for label, probability in errors:
        letters = label.lstrip("-i")[::-1]
        pauli = " ".join(f"{letter}{qubit}" for letter, qubit in zip(letters, qubits, strict=True) if letter != "I")
        if pauli and probability:
            entries.append({"pauli": pauli, "probability": probability})
    return [{"noise": "pauli", "errors": entries}] if entries else []


def convert_lindblad_error(error: Any, qubits: Sequence[int]) -> list[GateEntry]:
    """Each generator with the rate r is an independent error with the probability (1 - exp(-2 r)) / 2."""
    entries = []
    for label, rate in zip(error.generators.to_labels(), error.rates.tolist(), strict=True):
        if not rate >= 0:
            raise InvalidInputError(f'the Pauli-Lindblad generator "{label}" has the rate {rate}; expected at least 0')
        entries += format_pauli_channel([(label, -math.expm1(-2 * rate) / 2)], qubits)
    return entries


def compute_tensor_product(factors: Sequence[Matrix]) -> Matrix:
    return reduce(lambda left, right: np.asarray(np.kron(left, right), np.float64), factors)


def build_damping_matrix(gamma: float) -> Matrix:
    """Return the Pauli transfer matrix of amplitude damping, towards the state 1 if `gamma` is negative."""
    survival = 1 - abs(gamma)
    matrix = np.diag([1, math.sqrt(survival), math.sqrt(survival), survival])
    matrix[3, 0] = gamma
    return matrix


def find_damping_rate(transfer_matrix: Matrix, qubit: int, is_damping_first: bool) -> float:
    index = 3 * 4**qubit  # Of Z on `qubit`.
    gamma, z_factor = float(transfer_matrix[index, 0]), float(transfer_matrix[index, index])
    if abs(gamma) < ROUNDING_ERROR:
        return 0.0
    if is_damping_first:  # The Pauli channel multiplies both elements by one factor.
        gamma *= math.copysign(1, z_factor) / (abs(gamma) + abs(z_factor))
    return math.copysign(1, gamma) if abs(gamma) > 1 - ROUNDING_ERROR else gamma


def factorize_channel(transfer_matrix: Matrix, qubit_count: int) -> ChannelFactors | None:
    """Return factors whose product is `transfer_matrix` within CHANNEL_TOLERANCE, or None."""
    signs = compute_tensor_product([CONJUGATION_SIGNS] * qubit_count)
    for is_damping_first in (False, True):
        gammas = [find_damping_rate(transfer_matrix, qubit, is_damping_first) for qubit in range(qubit_count)]
        damping = compute_tensor_product([build_damping_matrix(gamma) for gamma in reversed(gammas)])
        # A Pauli channel is diagonal, so it scales the rows or the columns of `damping`.
        axis = 1 if is_damping_first else 0
        squared_norms = np.sum(damping**2, axis)
        eigenvalues = np.sum(damping * transfer_matrix, axis) / np.where(squared_norms > 0, squared_norms, 1)
        probabilities = signs @ eigenvalues / len(signs)
        probabilities[probabilities < ROUNDING_ERROR] = 0
        probabilities[0] = 0
        probabilities /= max(1, probabilities.sum())
        probabilities[0] = 1 - probabilities.sum()
        product = damping * np.expand_dims(signs @ probabilities, axis)
        if np.abs(product - transfer_matrix).max() <= CHANNEL_TOLERANCE:
            errors = [
                ("".join("IXYZ"[index >> 2 * qubit & 3] for qubit in reversed(range(qubit_count))), probability)
                for index, probability in enumerate(probabilities.tolist())
                if index and probability
            ]
            return ChannelFactors(errors, gammas, is_damping_first)
    return None
